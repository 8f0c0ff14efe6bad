# Where the time of a count goes on 200 machines

## The question, written before the run

On the 200 machines of the `full` profile, with TLS and tokens, how far is a count from the hardware's limit, and is the rest computation, a long tail, or
waiting? One machine cannot answer that: it has neither 200 machines of unequal speed nor a network, and 26 nodes that share its cores fail for lack of CPU.
The smallest cluster that answers it is the `full` profile: 200 machines of 2 cores, and 8 of 8 cores for the load.

## The table

Release 0.3.0, one run, with 400 million users, 60,000 tags, 802 ranges, TLS, tokens and 500,000 updates/s. Times are in milliseconds.
*Typical* is the mean of the counts between the 45th and the 55th percentile, and *slowest* that of the slowest 1%. No request failed in these columns.

| | 1,000 counts/s: typical | Slowest | 3,000 counts/s: typical | Slowest | A zone cut off, 1,000/s: typical | Slowest |
|---|---|---|---|---|---|---|
| **Latency at the client, p50 and p99** | **46** | **120** | 1,776 † | 2,860 † | 85 | 927 |
| **The limit** | **17** | not measured | 17 | | 17 | |
| Four hops without the product, p50 and p99 | 28 to 31 | 89 to 124 | | | | |
| Latency in the entry node | 43 | 131 | 99 | 222 | 83 | 787 |
| *When the machines had finished* | | | | | | |
| Half of them | 23 | 43 | 37 | 54 | 24 | 86 |
| 90% | 29 | 63 | 55 | 88 | 38 | 160 |
| The last | 42 | 117 | 97 | 220 | 75 | 633 |
| **The long tail, as a share of the count** | **32%** | **46%** | **43%** | **60%** | **50%** | **75%** |
| *Phases of the path that finished last* | | | | | | |
| HTTP, token, parsing, response | 1.0 | 2.1 | 1.1 | 1.5 | 1.4 | 5.8 |
| Waiting for a batch, at three levels | 8.5 | 10.2 | 9.8 | 11.3 | 9.5 | 22.5 |
| Round trip to the root | 4.3 | 12.1 | 5.2 | 8.0 | 4.2 | 10.2 |
| Round trip to the cell's aggregator | 5.4 | 20.2 | 7.5 | 10.1 | 8.0 | 9.4 |
| Round trip to the replica | 9.7 | 16.1 | 9.2 | 26.2 | 19.7 | 24.2 |
| Waiting before a hedge or a retry | 3.3 | 21.3 | 13.2 | 31.8 | 11.9 | 445.2 |
| Waiting until the replica is fresh | 2.2 | 4.9 | 2.4 | 3.0 | 2.1 | 1.8 |
| Waiting for a worker, and to send the reply | 2.3 | 8.3 | 8.3 | 29.9 | 5.8 | 16.1 |
| Evaluation of the batch | 6.8 | 35.3 | 41.9 | 99.8 | 20.6 | 251.3 |

| *Share of the mean machine's two cores* | 1,000 counts/s | 3,000 counts/s | A zone cut off |
|---|---|---|---|
| Computing: evaluation | 10% | 26% | 11% |
| Computing: collector, compiler, log and other threads | 5% | 5% | 8% |
| Sending: the event loop, which also runs TLS and applies the updates | 7% | 8% | 8% |
| Sending: outside the process, mainly the network tunnel | 9% | 9% | 9% |
| Idle while a disk request is open | 2% | 2% | 1% |
| Waiting for the host to run the virtual core | 4% | 4% | 5% |
| **Idle, waiting for a message** | **64%** | **46%** | **58%** |
| *Why the last ones were last: the ten machines that were last most often, against the mean machine* | | | |
| Share of the counts in which one of them was last | 46% | 50% | 58% |
| **Cores that the host withheld** | **0.45 against 0.08** | **0.32 against 0.09** | **0.62 against 0.11** |
| Time for a fixed scan, as a multiple of the median machine's | 1.3 | 1.2 | 1.1 |
| Ranges in the last reply, against the mean reply | 4.3 against 5.6 | 3.2 against 4.2 | 4.9 against 6.3 |
| Counts whose last cell needed a hedge or a retry: typical, slowest | 22%, 67% | 68%, 100% | 72%, 100% |

† Not the cluster's time: 300 connections carry only 2,800 counts/s at 100 ms each, so counts queued in the load generator.

## What it says

- **The machines mostly wait.** A typical count takes 2.7 times the limit while two thirds of the cores are idle. Evaluation is a sixth of its path.
  Three nested round trips take 19 ms, and waiting for batches 8.5 ms. Half of the machines have finished only after 23 ms, which is already above the limit.
  So the typical count needs fewer levels, or less pacing, and not a faster evaluator.
- **The slowest counts are a tail problem.** The last tenth of the machines takes half of the time. The last machine has *less* work than the others, and its processor is only a little slower:
  its host withholds the core. The hedge then starts late, after 21 ms, and the batch takes five times as long as usual.
- **Batches turn throughput into latency.** At 3,000 counts/s an aggregator's batch has 67 counts instead of 10, and each waits for all of them: 42 ms of evaluation, on machines that are half idle.
- **One cell decides.** At 3,000 counts/s one of the 14 cells was last in 39% of the counts. Work moves only among the three replicas of a range, and never between cells.
- **A lost zone costs detection time.** The slowest counts spend 445 ms before the attempt that succeeds.

## Beyond these loads

| Load | Result | Where the time went |
|---|---|---|
| The first 10 s after the load, at the full rate | Count p99 659 ms; 117 ms in the next 10 s | The compiler took 0.32 cores per machine and 0.53 on delegates, more than evaluation. The slowest counts spent 411 ms before a hedge |
| A pause of the busiest node for 2 s | Count p99 117 ms; update p99 1,081 ms | Updates wait for the election |
| 6,000 counts/s, 3,000 connections | 4,505 answered per second, 569 ms each in the entry node. 2% found no connection for 5 s. The next window at 1,000/s had a p99 of 120 ms | 322 ms of waiting for batches. Half of the machines had finished after 76 ms, and the last after 547. Ten machines were last in 91% of the counts and used 1.7 of their 2 cores, while the mean machine was a quarter idle |
| 3 million updates/s beside 1,000 counts/s | **Collapse:** 68% of the counts and 79% of the updates failed, many with "no leader with a majority". 0.63 million updates/s were acknowledged | Packets rose 3.5 times, the event loops from 0.14 to 0.42 cores and the compiler to 0.22, while 94 ranges split. A quarter of the cores stayed idle |

A typical update at 1,000 counts/s takes 59 ms in its entry node: 26 for replication, 15 for two round trips, 8 waiting for batches, 4 for applying and acknowledging, and 6 for the rest.

## The limit

| Part | How it is counted | Result |
|---|---|---|
| Reading the operands | 346 MB per count, or 1.7 MB per machine. One core scanned 21 GB/s on the median machine, and 9 GB/s on the slowest | 0.2 ms |
| Client to entry node | An empty round trip on the idle cluster took 3 ms at p50, 6 at p90 and 14 at p99 | 3 ms |
| Entry node to a majority of each range, at least 134 machines | The median of the slowest of 134 independent round trips is their percentile 99.5, so at least their p99 | 14 ms |

The limit assumes one level of fan-out, free messages and no duplicate requests. Asking all three replicas and taking the first two would lower it.
On a network with a round trip of 0.2 ms it would be about 1 ms, and evaluation would matter more than it does here.
One core per machine could read the operands of about 12,000 counts/s without sharing a pass; the cluster answered 4,500.

"Four hops without the product" is a skeleton with the same tree, real sockets and the same memory reads, but no bitmaps, consensus, updates, HTTP or TLS. It ran on the same machines just before.
Without its memory reads it took 29 and 93 ms. So the product adds about 17 ms to this tree's typical count, and the tree 12 ms to the limit.

## Method

- 200 virtual machines of 2 AMD EPYC cores and 8 GiB in three zones, with 2 GiB heaps and the settings for small machines of docs/deployment.md. Their network is tunnelled in software on their own cores,
  and their scan speeds differed by a factor of 3.6. The load took 85 s. The run took 108 core-hours.
- ```sh
  orthant bench run --counts-per-second 1000 --warm-up 0 --duration 20,20,60     # right after the load; the table has the last window
  orthant bench run --counts-per-second 3000,1000 --warm-up 0 --duration 30,60   # a pause, and a cut of one zone for 10 s
  orthant bench run --counts-per-second 6000,1000,1000 --updates-per-second 5e5,5e5,3e6 --connections 3000 --warm-up 0 --duration 20,15,20
  ```
- The nodes had a temporary patch that logs the [stages](stage-timers.md) of every request, and the arrival of each reply for a sixteenth of the counts, chosen by a hash of the expression.
  A machine's finish time is the count's time in the entry node, minus the time for which the root and the aggregator went on waiting after that machine's reply. So no clocks are compared.
  That traced 3,546, 4,928 and 860 counts for the three columns; their slowest 1% are only 36, 50 and 9 counts. The zone's column covers the 15 s from the cut.
- CPU shares are from `/proc` every 5 s, over the whole window. Counts overlap, so these cannot be limited to the time before a count's 90% mark; for one count, the phases give that split.
- All 249,862 answers of the first two commands, and the size of every tag after each, were checked; none was wrong. The answers of the third were not checked.

## Wrong guesses

- I expected the last machines to be the slow processors or the delegates. The slowest tenth of the processors was last in only 14% of the counts, and the 14 delegates, 7% of the machines, in 3%.
- I expected a sudden start to collapse, as it does on 1,000 nodes, and as 26 cold nodes on one busy machine did in the rehearsal at only 50 counts/s. With two cores per node and a finished warm-up it did not. An overload of updates did.
- The patch also logged each reply's own service time, but in the wrong unit, so only the last reply's phases are known.
