# The CPU time of one pair

## Problem

One node should apply 5 million pairs/s on 8 cores, and `local` should take 1.5 cores for its updates. A pair cost 1.45 µs on one node, at 3 million pairs/s over 25 million users:

| Threads | ns per pair | Largest part |
|---|---|---|
| Apply | 640 | 150 in the prefetcher, and about 200 in cache misses that it did not cover |
| JSON | 270 | Jackson's tokenizer |
| Event loop | 140 | Cutting the batch |
| Checkpoints | 130 | Flat: objects and callbacks for each tag |
| HTTP and TLS, collector, log | 90, 100, 50 | |

## The roofline was wrong

The earlier roofline of 0.14 µs came from a prototype on an idle machine. A loop in C over 1 GiB of huge pages, on this virtual machine beside other work, gives:

| Loads | ns |
|---|---|
| One that depends on the previous one | 348 |
| One of 32 independent ones | 35 |
| Each further line next to such a one | 16 to 18 |

An edit of a list touches about eight lines: the entry, the slot, the header, two bounds and the values that move. A name takes three more. So memory alone costs 150 to 250 ns per pair here,
and one miss that overlaps with no other costs as much as ten that do. Java has no prefetch instruction, so a load cannot overlap with the computing either.

## Method

The host's other guests took up to 40% of the time of a vCPU, and one build's times varied by a third from minute to minute. A first comparison of consecutive runs showed a gain of 25%, and the next one none.
So `StorageBenchmark` ran for both builds at the same moment on two cores. The figures of nodes are CPU time from runs at different moments, and are rougher.

## Changes

| Change | Before | After |
|---|---|---|
| The prefetcher loads every line that an edit reads or moves. One search instead of two, and no branches in it. No reference counts of pages without a fork. Names hashed by words. Gaps as below | | |
| ... reference stream, runs of 64; 1,024; 16,384; 65,536 pairs, ns | 729; 636; 585; 474 | 597; 549; 478; 435 |
| ... analyst stream, three rounds, ns | 651, 696, 686 | 562, 594, 601 |
| Plain updates are scanned from the bytes of the body, cores at 3 million pairs/s | 0.82, 0.81 | 0.34, 0.33 |
| A delta file encodes a tag's edits in one pass and skips sorted ones, s for 2 million edits | 0.22, 0.20, 0.19 | 0.22, 0.16, 0.15 |
| A gapped list keeps its tiles in order, and needs no limits: bytes per pair after 8 million updates | 2.398 | 2.381 |

The parts of the first row were too small for the noise to be measured one by one.

**The scanner** is a second parser, which is a cost. It reports no errors and takes only one shape of update; Jackson reads every other element, and the whole body again after any refusal. A seeded test compares the two on mutated bodies.
Jackson cannot skip input, so the scanner cuts the array out, and Jackson parses the rest.

**A collapse under backlog.** When the node fell behind, its event loop went from 140 to 310 ns per pair. A write reserves heap for the names that it might create, at 38 bytes per byte of its batch. That used up the budget with about 300,000 pairs
in flight, and from then on the loop looked up every name. Now the coarse bound may take an eighth of the budget, and the next one counts each name once, which admits nine times as many pairs. This follows from the profile and the code; it was not timed again by itself.

## One node

With the node and the generator on 8 cores each, and 7 to 11% of the time withheld by the host, two runs acknowledged 4.27 and 4.77, and then 5.04, 4.80 and 4.54 million pairs/s, of 5 or 6 million offered. All final tag sizes were right.
The node used 5.3 to 6.6 cores, or 1.25 to 1.3 µs per pair. **So 5 million was reached in one window, and is not held.**

The stage `apply` had most of the latency, so I suspected the serial phase of the hottest range, and added a split for any range above a million pairs/s. No range split in the second run, and the rule was removed: the two hottest ranges have only a quarter of the pairs each,
which is a fifth of what their serial phase can take. Why it did not fire at 1.2 million was not examined.

## Allocation

On twelve machines with 402 ranges the collector took 15 of 57 cores at 5.3 million pairs/s. An allocation profile of three nodes with 64 ranges showed about 1,100 bytes per submitted pair, much of it for each batch of a few pairs.
An object per update, arrays of a fixed size per batch, a copy of each run's edits and the growth of the request's batch were about 200 of those, and have been removed or reduced. The gain was not measured.
`-XX:ZTenuringThreshold=1` gave the collector 0.23 and 0.29 cores at 2.5 million pairs/s on one node. That is the 0.1 µs per pair of the default in other runs, so it was not adopted.

## Growth

One node, on a machine so busy that only the sizes are useful. Each tag has one member in each range.

| Tags | Ranges | Native memory, MiB | Bytes per tag and range | Names, MiB |
|---|---|---|---|---|
| 60,000 | 8 | 24 | 52 | 6 |
| 60,000 | 64 | 182 | 50 | 6 |
| 600,000 | 8 | 160 | 35 | 56 |
| 600,000 | 64 | 1,207 | 33 | 56 |

A slot and one unit of rows are 32 bytes; the rest is probably the edit stream and spare capacity of the replayed log. At ten times the update rate, a pair costs no more: applying took 0.65 to 0.72 µs per pair and replica at 500,000 pairs/s on three nodes, and 0.52 to 0.58 at 5 million on one.

## Not built

| Idea | Why not |
|---|---|
| Buffer the edits of a tag until a count reads it | A tag of the tail gets less than one edit per second even in the hottest range, and counts read the other tags all the time |
| Followers apply late, in long runs | It gains a fifth, and only while no counts run |
| Names inside their hash buckets | One line instead of three would save about 60 ns. It needs 40 more bytes of heap per name, which lowers the limit on tags by a third |
| Gaps at both ends of a tile | Half the move, about 20 ns per pair |

## Wrong guesses

- That the gaps explain most of the 0.17 bytes per pair that a range gains with its first 2 million updates. Halving their cost saved 0.016. The edit stream alone is 0.06.
- That nine nodes on eight cores show the cost of `local`. After a minute their compilers still took 1.5 to 2.5 cores, and the rest ran slow code.
