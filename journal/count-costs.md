# What a count costs around the evaluator

## Problem

On `local`, commit ee0f9c41 saturated 4 to 19% below release 0.3.0. Its count workers used only 15 to 18 of 32 vCPUs, and a count took them 9.4 to 10 ms at any rate, against 5.6 ms on one thread.
I expected a limit on concurrency: the admission window, the apply lock, the pacer, or the 10 ms of a pass.

## Method

Variants were switched every 8 to 12 s in one running cluster, by a temporary patch. **No answer of these runs was checked.**

| Name | Cluster | Limit |
|---|---|---|
| Full size | `local` with TLS on an idle machine of 32 vCPUs: two trials of three starts each. The second also had a faster evaluator and write path | The host withheld up to 21% of the time in the first trial |
| Three nodes | 14.7 or 16.8 million users, on 8 vCPUs | Other work shared the memory, so only CPU time is comparable |
| Nine small nodes | 8.4 million users in 95 ranges, on 16 vCPUs | Shows the fixed costs |

## Why saturation does not scale

**The machine is full.** At full size, 28 of the 32 vCPUs were busy: workers 17, event loops 2.6, HTTP 1.9, the load generator 2, and the rest updates, compilers and the collector. The vCPUs are probably 16 cores with two threads each.
A thread beside a busy sibling would then run at about 0.6 of its speed, which turns 5.6 ms into 9.3. The guest does not see its topology, so that was not verified.

**A large pass saves little.** Three nodes needed 1.46 ms per count in passes of 132, 1.40 to 1.43 in passes of about 60, and 2.5 to 2.65 in passes of 2. So all of the gain comes by a few dozen counts, which every variant reaches under overload.

| Saturated at full size, second trial | Counts/s answered of 5,000 | Counts per pass |
|---|---|---|
| The first overload after a start | 2,011, 2,539, 2,406 | 49 to 59 |
| **Later ones** | 2,554, 3,024, 2,871 | 37 to 43 |
| An admission window of 300 ms instead of 150 | 3,147, 2,906 | 44, 50 |
| That, a pacer wait of 50 ms, and passes of 40 ms | 2,373, 2,667, 2,816, 2,867 | 40 to 50 |
| The same through one root | 2,633, 3,088 | 45, 54 |
| 500, 80 and 50 ms | 2,899 | 60 |

The first overload also had an update p99 of 1.6 to 2.4 s, and the generator took 3.3 to 3.6 cores instead of 2. It opens its 3,000 TLS connections then, which is the likely cause.

In the first trial, the earlier choice of evaluators with passes of 10 ms answered 2,031 and 2,237, and homes with 30 ms 1,597 to 2,055, of which all but the lowest were first overloads. Without the pacer it was 2,134, and with four batches in flight 2,132.
**So no change of scheduling measurably raised the saturated rate.** The rise between the trials came from the evaluator and the write path, or from the host.

## Who evaluates at 1,000 counts/s

One member leads all ranges of a group, so three nodes need 80% of their workers while six idle. *Homes* give each range a fixed replica instead, evenly spread.

| Full size, second trial | p50, ms | p99, ms | Cores: all; workers; event loops |
|---|---|---|---|
| **Leaders, and followers where they finish sooner** | 11, 12 | 35, 37 | 17.3 to 17.9; 9.3 to 9.9; 3.6 to 3.9 |
| Homes | 11 to 16 | 29, 30, 31, 37, 39, 40, 48, 51 | 21.1 to 22.9; about 11.6; 4.7 |
| Homes, which a range leaves only for 20 ms | 12 to 15 | 31, 40, 43, 52 | 20.9 to 22.3 |
| Homes, and one root that runs all rounds | 13 to 16 | 29, 33, 40, 41, 43 | 17.6 to 19.7; 10.6 to 11.9; 2.8 to 3.2 |

I had expected homes to halve the p99, as three nodes suggested with 27 and 43 ms against 44. They cost four cores instead: nine nodes rather than three compile each count, wake their workers for it, and send values.
The counts above 22 ms spent 9 to 14 ms in `evaluation` and 4 to 6 in `freshness`, in every variant. Which stalls those are was not found.

Homes still matter to analysts, whose stored sets exist per replica: before, 60% of their evaluations were on followers, and each node kept sets for all ranges. On a small analyst cluster 2 to 5% of the evaluations now leave their home.
So homes apply from 2.5 ms of work per round and node, a fifth of which is then overhead (78109e24). By calculation, `local` has 1.5 to 2 ms at 1,000 counts/s, and `analyst-local` 5 ms or more.
A load near that threshold alternates: in the simulator its most used replica had only 66% of a range's counts.

## Not adopted

| Attempt | Result |
|---|---|
| A root in a small cluster | Saves 1.7 cores of the event loops. On the simulator's slower network it saves 30% of the CPU time, but raises the p99 from 37 to 47 ms, and after the loss of a zone from 50 to 67. It also makes every count depend on one loop |
| Followers start their frames together, every 4 ms | No fewer cores; with 8 ms the p50 rose from 13 to 20 ms |
| A pacer wait of 50 ms | The workers idle inside the admission window: beside another client, an overloading one got 3,740 counts/s instead of 5,000 in the simulator |
| Homes behind aggregators | On 36 simulated nodes, the p99 beside slow nodes rose from 98 to 124 ms, and nothing else changed |
| `-XX:MaxTenuringThreshold=1` | Young collections mostly mark and move survivors, at a threshold of 4. With 1 they took 0.75 to 0.9 cores at saturation instead of 1 to 1.9, on different starts; its effect on imports is unknown |
| One sum per node instead of a result per range | Not built. Of 2.9 cores of the event loops on nine small nodes, 1.3 were system calls, TLS and polling, 0.4 the codec, and about 0.3 the checks and sums that it would shorten. The read rules judge each range |
| Refusing a count before it is parsed | Parsing is only a tenth of the HTTP threads' time in an overload. It was [built later](root-admission.md#the-cost-of-a-refusal), since it also saves the hops through the event loop |

## Small changes

These come from profiles. None was timed by itself.

| Change | Cost before |
|---|---|
| A count of about 30 named tags or fewer gets no cost estimate | 3% of the workers' time at saturation |
| A tile inside one gap takes four operations on the tiling's trees instead of eleven, and accepted evaluations are not judged again | 5% of the event loops' time |
| A root pauses for one message per 8 ranges instead of 16 | A range costs a round about 11 µs. With 402 ranges on 12 machines the root's loop used 0.7 to 0.8 cores, and the two round trips through it took 55 ms |

## An overload

Three nodes on 8 vCPUs, and the load generator on 8 others. One run, with consecutive windows of 10 s:

| Offered counts/s | 3,500 | 4,500 | 8,000 | 1,000 | 20,000 | 1,000 |
|---|---|---|---|---|---|---|
| Answered per second | 3,455 | 3,564 | 3,369 | all | 2,692 | all |
| p99, ms | 294 | | | 16 | | 14 |
| Cores of the HTTP threads | 0.7 | 1.0 | 1.1 | 0.4 | 1.8 | 0.4 |

The excess got 429. So 2.2 times the capacity keeps 95% of the goodput, and 5.6 times keeps 76%, since refusals take the workers' cores. An earlier overload of the same run, with 1.2 cores still compiling, kept 69%.
On nine simulated nodes, 2 and 5 times the capacity keep 83 to 94%. An admitted count spends about 0.35 s in its node; the seconds that a client sees are its own retries after `Retry-After`.

## Checked answers

After the last change, three nodes answered 47,268 counts at 500 to 4,000 per second, on leaders and on homes. None was wrong, and neither was the size of any tag.

## An earlier profile, with rooflines

These figures predate the planner, pages and runs of 0.4.0. Three nodes and the load generator share 8 vCPUs of the same processor:

```sh
bin/orthant bench local --data-dir /tmp/bench --heap 2g --secure --nodes 3 --users 33554432 --import-threads 4 \
    --connections 3000 --updates-per-second 125000 --duration 25,25 --counts-per-second 500,3500
```

Three runs saturated at 2,196, 2,168 and 2,328 counts/s. Release 0.1.0, alternating with them, reached 1,696, 1,445 and 1,382.
The table gives the median cores in async-profiler's samples.

| Work | At 500 counts/s | Roofline | Saturated | Roofline |
|---|---|---|---|---|
| Evaluating counts | 1.45 | 0.9 | 4.52 | 1.3 |
| Compiling counts, scheduling, building replies | 0.24 | | 0.42 | |
| Applying updates | 0.32 | 0.05 | 0.44 | 0.05 |
| Event loops: Raft, fan-out, TLS between nodes | 0.62 | | 0.46 | |
| HTTP with TLS | 0.23 | | 0.50 | |
| Parsing updates, log, checkpoints | 0.18 | | 0.13 | |
| JIT compiler | 0.23 | | 0.13 | |
| Garbage collector | 0.10 | | 0.18 | |
| Load generator | 0.4 | | 0.7 | |
| Idle or not sampled | 4.2 | | 0.5 | |

- **A count** must load its operands, here 29 MB, at the 17 GB/s of one core. In a shared pass of 64 counts, its part is 10 MB. This roofline
  leaves out all computing, and eight busy cores get only 54 to 71 GB/s together.
- **Saturated evaluation** is about 50% loops over bitsets, 16% setting the bits of sparse tags, and 10% loading those tags.
- **An update** takes 0.85 µs per pair and replica. The roofline is 0.14 µs, from a prototype that edits tags without resolving names or logging edits.

## An earlier comparison with the release

The command is that of [the current table](../docs/performance.md#counts-and-updates), on another machine with more stolen time.

| Three alternating runs on an AMD EPYC | Release 0.3.0 | Commit 7408db19 |
|---|---|---|
| First load, s | 68, 56, 56 | 61, 61, 57 |
| Count p99 in the first 10 s after that load | 812, 446, 530 | 339, 498, 268 |
| Update p99 in those 10 s | 727, 436, 497 | 302, 434, 246 |
| Count p99 in the second 10 s | 123, 100, 106 | 140, 50, 26 |
| Count p50 in the 15 s at 1,000/s | 19, 17, 16 | 13, 10, 9 |
| Count p99 | 138, 121, 91 | **65**, 27, **23** |
| Update p99 | 195, 155, 108 | 65, 53, 50 |
| Cores used by the nodes | 20.7, 19.3, 18.5 | 17.8, 16.5, 15.6 |
| Cores for updates alone | 4.5, 5.0, 4.5 | **2.5, 2.5, 2.5** |
| Counts/s answered of 5,000, first 6 s | 1,794, 2,031, 2,071 | 1,980, 2,215, 2,406 |
| Second 6 s | 1,978, 2,173, 2,168 | **2,075, 2,413, 2,849** |
| Time that the vCPUs waited for the host, s | 111, 37, 38 | 134, 186, 11 |

The p99 of 65 ms in the first run did not recur in three runs of b922f599 on a quieter host, which had 28 to 29 ms. Stolen time is the likely cause, but the third run of 7408db19, with the least of it, was also faster than any of b922f599.
