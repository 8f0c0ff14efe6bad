# Scheduling counts by cost

## Problem

A pattern or a tag range made a count bulk work, even `ANY(age:25 TO age:34)`. It got a round of its own, shared no pass, and ran on a tenth of the cores.
95% of the [analyst workload's](analyst-benchmark.md) counts have one, so the nodes failed requests with two thirds of the machine idle.

## Who decides

| Option | Verdict |
|---|---|
| The entry node, by the number of operands | A pattern is one operand, and may stand for a million tags |
| The entry node, from its own dictionary | It may hold no replica, or ranges of another size. An underestimate delays a whole batch without bound |
| Each count in its own task, ended when it overruns | The work so far is lost, and no pass is shared |
| **The evaluator, which defers what is too expensive for its frame** | It knows the tags, and whether the count needs a scan at all. An expensive count pays one round trip per class |

The entry node still classes by the length of the text and the number of results, which cost the same on any data. An evaluator estimates a job once per frame, and again only
for a range with more tiles. Ranges that had evaluated the job before another deferred it have [stored their results](repeated-counts.md), so that work is not lost.
A deferred count also leaves the admission window that all clients share.

There are three classes, because two fail either way. As bulk work, the 1% of very wide counts would need half of the tenth of the cores that exports also share. As interactive work,
a hundred thresholds over all tags would take half of the cores from every other client, at the priority of the event loop.

## Larger passes

Frames joined a pass only while it waited for a worker, so passes grew only once the cores were saturated. The target allows 70% of them.

| Option | Verdict |
|---|---|
| Larger batches at the entry nodes | With N entry nodes, a pass has 1/N of the counts for the same wait |
| A wait that follows the mean utilization | Needs a time constant, and delays small passes as much as large ones |
| **A token bucket of CPU time on the evaluating node** (`PassPacer`) | No wait below a share of the cores. Above, the wait follows the cost of the passes, up to a limit |

Simulated with a share of 50% and a limit of 40 ms, with 31 ranges, two cores per node, 300 µs per pass and 60 µs per count and range. The *main share* is that of a range's counts on its most used replica, on which stored sets depend.

| Nodes | Counts/s | Counts per pass | Main share | p50, p99, ms | Cores |
|---|---|---|---|---|---|
| 3 | 100 | 1.4 | 0.74 | 15, 28 | 0.9 |
| 3 | 500 | 3.0 | 0.68 | 18, 32 | 2.6 |
| 3 | 1,500 | 42; 13 without the pacer | 0.92 | 64, 100 | 3.2 |
| 3 | 2,200 | 90 | 0.95 | 92, 136 | 4.4 |
| 3, one of them 5 times slower | 1,500 | 54 | 0.86 | 108, 168 | 4.3 |
| 9 | 4,000 | 22 | 0.71 | 37, 66 | 10.0 |

I had expected the pacer's waits to look like backlogs to `NodeScores`, and to scatter the ranges. They do not, so the choice of evaluators is unchanged.

**With delegates the pacer only costs.** On 36 simulated nodes with some slow ones, seeds 1 and 2 had a p99 of 229 and 107 ms with it, and 120 and 132 without; another commit had 272.
An aggregator has merged its cell's counts already, so only clusters without delegates pace.

One thread with stored sets takes 1.84, 1.51 and 1.44 ms per analyst count of 8.4 million users in passes of 1, 32 and 128. With all cores on the memory it was not measured.

## Range size

Every count pays for each range. The default limit was 160 MiB, or 2^19 analyst users; it now follows the node's memory up to 640 MiB. A first limit of 512 MiB still gave 2^20 users,
because an import fills 70% of it and rounds down to a power of two. **That default was reverted;** see [range-size.md](range-size.md).

## Result

`analyst-local` at full size, on an idle machine of 32 cores with heaps of 2 GiB and 36 ranges. Commit 5043695f added cost classes, the pacer, stored sets and repeated counts together, and alternated three times
with its parent. Each run began right after a restart, so the compiler still took 3 cores. No answer was wrong.

| Offered | The parent answers | 5043695f answers | Workers' cores | Per answered count |
|---|---|---|---|---|
| 1,000 counts/s without repeats | 191 to 209 | 780 to 799 | 17 to 17.7 | 22 ms |
| 3,000 with 80% repeats, the first 20 s | 218 to 234 | 1,045 to 1,148 | | |
| The next 20 s | | 1,505 to 1,575 | 18 to 19.4 | 12 ms |

So scheduling and stored sets gain a factor of 4, and repeats a further 2 while an overload still refuses half of them. The parts of the first were not measured apart. **Both rates were missed.**

The reference workload has neither patterns nor repeats. At a quarter of `local`, on three nodes that shared 8 cores with the load generator, 1,000 counts/s had a p50 of 10 ms and a p99 of 26 and 29 in two windows of one unchecked run.
Storing their results, which no count uses, and estimating their cost took under 0.1 of the workers' 1.9 cores. The event loops took 0.6 cores, mostly in system calls, so replies still carry one result per range.

## Mistakes

- **Large ranges and long passes ruined the reference workload.** On `local`, commit 3bc01cda saturated at 839 to 1,320 counts/s against the release's 1,891 to 2,249, with 18 to 30 ranges instead of 69.
  The workers used only 12 to 16 cores, and applying took 2.3 to 4.7 instead of 1.1. My explanation, from reading: frames joined one pass until it was estimated at 40 ms, and the apply lock
  starts no second pass while an update waits. So a range got about one core, and its updates copied after their wait of 20 ms. Passes now take frames up to 10 ms, and the pacer waits
  from 60% of the cores on, for up to 20 ms. I had tested with four ranges per node and three cores, which hides this.
- **Plans were compiled once per range.** A frame above 256 KiB of plans dropped them whenever none of its tasks ran, which had been rare. On three cores per node, that and the
  lookups of the new plans' names took about a third of the workers' time. A frame now keeps its plans to its end, within a sixteenth of the heap.
- **Fewer rounds did not end an overload.** 24 cold simulated nodes with a quarter of a core each collapsed at 100 counts/s (`testkit/simulate overload --nodes 24 --window 4 20:100:0`).
  Spacing new rounds while none ends changed nothing, and was not committed. Probes took 46% of the CPU time of messages, since every late peer got 40 a second. With gaps of half the
  peer's round trip they take 30%, and the first 12 s answered 72 counts/s instead of 35, with 25 failures instead of 509. The p99 is still 5 s until the code is compiled.
