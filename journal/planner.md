# One planner for every expression

[pass-costs.md](pass-costs.md) continues from here: it filters lists against the candidates, and makes `AT_LEAST(50, t*)` faster again.

## Problem and roofline

The [earlier evaluator](resident-evaluator.md) had a fast path for one intersection of small unions. Patterns, thresholds and unions of over 40 tags became steps that
filled temporary bitsets before any filter ran, in a pass of their own. On the [analyst workload](analyst-benchmark.md) that was 95% of the counts.

The target allows 10 to 13 ms of CPU per new count of 62.5 million users, or 10 to 13 µs per tile. Counters in the kernels gave the work of a mean count, per tile, in passes of 32:

| Stored sets, as a share of the tags | None | 5% | 15% | 50% |
|---|---|---|---|---|
| Bitsets read, scratch ones included | 20.5 | 11.9 | 10.2 | 9.9 |
| List values scattered or tested | 5,140 | 3,390 | 3,140 | 2,890 |
| Probes | 152 | 66 | 51 | 41 |
| Tags opened | 1.8 | 1.2 | 1.1 | 1.1 |

A profile gave 280 ns per bitset, 0.48 ns per scattered value, 9.5 ns per cache line of a list, and 10 to 24 ns per probe. Those alone make about 7 µs at 5%.

## Method

A virtual AMD EPYC with AVX-512, on two reserved cores while the other 30 were overloaded. **The same code took 13 to 21 µs per tile within an hour**, so compare only within a row or table.
Variants ran in one JVM, each in its own class loader, on the same new counts in turn, and had to agree. Times are thread CPU time, with parsing. The data is 8.4 million analyst users in ranges of 2^21, or 1.9 GB.

## Decision

| Question | Options | Choice |
|---|---|---|
| The unit of work | One operand after another over the whole range is the simplest, but 1,000 counts/s would then read 110 GB/s | Each plan has a turn at a span of tiles, as before |
| What a plan is | Steps over registers cannot see each other's selectivity | A tree, whose nodes can all be scanned or probed. Only an intersection chooses |
| Bounds on memory and on a slice | Windows of tiles reopen tags, and needed two more mechanisms for cold ones | *Folding*: a node with over 512 operands is evaluated into one bitset of the range. A stored set is built by the same code |
| Equal subexpressions | A 128-bit fingerprint could collide | Structural equality behind a cached hash. A node is computed once per span if that is cheaper than its parents' scans |
| The cardinality of a bitset | Storage does not keep it | A guess from its first 1,024 bits. The real count after each stage corrects it |
| When to switch to probes | Whenever probing the rest is cheaper than scanning it. That switched after one filter of 1.7%, at three times the estimated cost | Also compare with switching after each of the next factors |

## Each change by itself

Microseconds per count and tile.

| | Narrow | Visits | Event | Threshold of visits | Of an event | Wide | Very wide | Mix | In passes of 32 | Of 128 |
|---|---|---|---|---|---|---|---|---|---|---|
| Before, on the overloaded cores | 18.9 | 41.8 | 38.8 | 71.5 | 53.7 | 37.1 | 157 | 32.9 | 41.8 | 34.6 |
| The planner, in the same run | 15.8 | 40.4 | 38.0 | 59.4 | 52.3 | 37.6 | 186 | 30.5 | 27.3 | 22.1 |
| Another run: the planner | 10.9 | 31.4 | 27.1 | 37.6 | 37.3 | 25.5 | 130 | 21.8 | | |
| With [stored sets](stored-sets.md) | 7.1 | 9.9 | 18.8 | 19.7 | 36.6 | 19.9 | 113 | 13.9 | | |
| A third run: with stored sets | 10.7 | 14.3 | 29.0 | 30.4 | 53.5 | 30.9 | 180 | 21.0 | 20.3 | |
| Marks beside the rows, interpolation search, an unrolled test of lists; not timed apart | 9.7 | 13.6 | 25.1 | 30.1 | 43.1 | 28.0 | 196 | 19.3 | 19.3 | |

So without any repetition, the planner gains 1.1 times on single counts and 1.5 times in passes, and stored sets another 1.6 times on single counts and 1.3 times in passes of 16.
A probe used to mark a row in its sign bit. The next operand then had to wait for that store, and so for the previous cache miss.

On the reference mix, the first version took 1.03, 1.03 and 1.13 times as long as the old code in passes of 1, 16 and 128. The final one took 0.58, 0.53 and 0.47 ms per count of 2^23 users,
and the old code 0.60, 0.55 and 0.45 in another JVM. Stored sets change that by at most 2%.

**One query became slower.** `AT_LEAST(50, t*)` over all 60,000 reference tags takes 1.4 to 1.7 times as long, since the byte counters are gone. They needed 64 KiB per tile of a window, and thousands of increments per tile in one group.

## No gain

| Attempt | Result |
|---|---|
| Spans of 4, 8 and 16 tiles instead of 2, in passes of 32 and 128 | 0.95 to 1.07 |
| Not prefetching the lists of a span | 1.17 to 1.26 |
| Probes estimated at 0.6 and 1.8 times their cost | 0.95 to 1.14 |
| Loading the first value of each search ahead | 0.83 and 1.05 for updated counts in two runs, 1.03 for scans. Kept, since it replaces loading whole lists |
| Uniting bitsets only if they do not fit the fused loop; sharing no node; half as much probing | 0.98 to 1.05 on the reference mix |

## Wrong guesses

- **That small audiences make filters decisive.** The median audience has 0.05% of the users, but the filters before the widest factor leave a few percent. A bitset has 128 cache lines per tile, so
  probing saves bytes only below about 0.1%. Testing a list's value against the candidates costs as much as scattering it. Filters gained on narrow counts and thresholds, and nothing on wide unions.
- That large passes would be much cheaper on one thread. They are not, beyond 16 counts: a pass reads over a hundred distinct bitsets, and a span of those exceeds the L2 cache.

## Ordering rows by an attribute

A throwaway prototype permuted the users of each range before loading it: two ranges of 2^21, without updates, with stored sets of 5%.

| Rows ordered by | Nothing | Age | Age, spans of one tile | Gender, age | Country, age | Days visited |
|---|---|---|---|---|---|---|
| Single counts, µs per tile | 21.5 | 14.9 | 16.5 | 15.7 | 14.9 | 23.5 |
| In passes of 32 | 18.0 | 14.5 | 14.4 | 14.0 | 12.9 | 16.2 |
| Without stored sets, single; in passes | 34.1; 22.5 | | 21.8; 15.7 | | | |
| Bytes of the tags | 1 | 0.98 | 0.98 | 0.98 | 0.97 | 1.00 |

The last four layouts used spans of one tile. **The gain is 1.25 to 1.45 times, where I had expected three.** A quarter of the counts have no age band, bands lie where most users are, a range has only 32 tiles,
and the cost of opening tags stays. The planner needed no change, since it skips a span without candidates.

It is not built. Dense IDs would need a stored permutation of about 8 bytes per user, which is 0.08 per pair and more than the memory target has left. Each update would pay a lookup, new and changed users would be out of order
until a renumbering, and somebody would have to choose the attribute.

## Against the peers

[performance.md](../docs/performance.md#evaluation-on-one-thread) has the tables, and with them the shapes that miss twice the best peer. The measured limits:

- **A window of visits** takes 1.1 times as long as only loading its operands, and loading takes 0.6 of CRoaring's time. Twice its speed needs fewer bytes, which only stored sets give.
- **Wide unions** must load their lists and then scatter them. Java has no prefetch instruction, so the two [do not overlap](flat-scans.md#no-gain). Loading alone takes 0.3 to 0.4 of CRoaring's time.
- **Three sparse tags** take 2.6 times CRoaring's time for loading alone. Each range costs three dependent misses per tag, in a directory of a million tags, while a peer holds only the queried tags in one piece.

## In the cluster

`analyst-local` at its full size on an idle machine of 32 cores, with 1,000 new counts/s offered from a restart, answered 780 to 799 with this planner, stored sets and the new scheduling of counts, in three runs. The workers took 22 ms
per count. That includes the first 15 s, in which the JIT took three cores, and it is 1.7 times one thread's time, with 26 cores busy. How the size of a pass or a span changes that was not measured.
