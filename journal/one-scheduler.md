# One scheduler

## Problem

Each kind of interference had a mechanism of its own, and none knew who had sent the work. One client at twice saturation made 29% of another's
counts fail. A pacer slowed exports and imports, but not wide queries, backups or snapshots.

| Removed | Replaced by |
|---|---|
| `AdmissionControl`, one window for all clients | `ClientQueues`, one per client, whose excess waits at the entry node |
| `BulkPacer`, with its random delays and the bulk threads' polling of the count queue | `CpuBudget`, which all bulk work and maintenance obey |
| Two `QueryScheduler`s with an account per request | `Scheduler`, with turns per client and then per request |
| `WorkerPinning` | Nothing |

`BurstGate` was [replaced later](bursts.md#fourth-round-without-the-gate), and so was the [window per client](overload.md).

## Two designs

| | Shared cores (28ed87a) | **A budget by count load** (82eb8ea) |
|---|---|---|
| Cores | At most one slice per core, to the class furthest below its share | Each class has its own threads, and the kernel prefers counts |
| Bulk work | What is left after three times the CPU time of counts, at least 15% | `1 / (1 + 3 * load)^2` of the cores, at least 3% |

All figures are from `testkit/faults bench --secure` on `local`, on virtual machines of 32 vCPUs that ran nothing else. **The steady load alone took 22 to 24
of those cores**, so a few more saturate them. Each cell is one run, and gives the count p99 in ms. No answer was wrong.

| Beside | Before | Shared cores | Before, second machine | Budget |
|---|---|---|---|---|
| Nothing, the first 25 s after the load | 2,545† | 289 | 1,486 failed† | 192 |
| Nothing, later | | | 128, 65 | 86, 110 |
| 300 first exports; their median time | 425; 25 s | 3,681; 11 s | 825; 25 s | 1,050; 23 s |
| An import; its time | 56; 32 s | 449; 24 s | 93; 32 s | 509; 28 s |
| Expensive queries | 4,991 | 2,753 | 4,410 | 557, and one other query timed out |
| A backup | | 1,626 failed | | |
| Work after a timeout, ms | 510 | 510 | 510 | 50 |

† The host withheld the vCPUs for 107 and 179 s during these runs, against 4 s during the others.

The CPU time of counts is the wrong signal: it does not rise when the collector, the compiler or a neighbour takes the cores, and their queue does. A guaranteed
15% was more than these machines had left. A low-priority slice also kept a core's turn while the kernel ran something else. The second design changed all
three, which were not measured apart. It needs no virtual time per class and no expiry of slices.

## What the measurements changed

- **A debt blocked everyone.** One long slice of an expensive query overdraws the budget, which is my explanation of the query that timed out. A client that has
  used less than 20 ms in the last second is now exempt, and the saved-up balance shrank from 20 ms of all cores to 20 ms of the current limit.
- **Imports were charged for one replica**, and are now charged for three.
- **The 510 ms were the client's.** It kept a hedged attempt's connection open for 500 ms after the call had failed.
- **Deficit round robin gave a client with one task a third of the time instead of half**, because it earned no credit while that task ran.
- **The overload scenario probably measured its own TLS handshakes too.** With 8,000 counts/s offered through a second Java client, 1,848 and 2,086 counts of the first
  failed, against 3,818 and 4,303 before. Both clients share four I/O threads, and the load generator took 3.3 cores. The second client now has its own threads,
  offers 4,400 counts/s, and no longer backs off after a 429.

## After those changes

Commit 930ab15, one run on a host that withheld the vCPUs for 146 s. **Its answers were not checked**, because the run reached its time limit first.

| Scenario, in order | Count p99, ms | Remarks |
|---|---|---|
| The first 25 s after the load; later | 1,092; 45 | |
| Bursts of 300 | 529 | |
| 300 first exports | 661 | Median time 24 s |
| An import | 189 | 34 s |
| Overload | 4,465 | No count of the first client failed. The load generator took 5.7 cores |
| A backup | 347 counts failed | 114 s. The update p50 was 1.7 s |
| Cold start | 1,062 | Ready after 25 s: 8 s of warm-up, then 9 s to load the replicas |
| Expensive queries, 20 s after that start | 432 | 422 without them. No other query failed |

**The backup was the worst case, and the budget did not reach its cost.** On six nodes with 2^24 users, the backup threads took 1.1 to 1.6 cores, but the
`write` threads rose from 0.8 to 3.9 cores for the first seconds. The probable cause is that updates copy the blocks of the pinned versions.

A rolling restart had a p99 of 1,659 ms on the first design, with no failure. A restarting node's warm-up competes for the same saturated machine.

## What the budget did not reach

These runs are at quarter scale: `testkit/faults bench --secure --nodes 4 --users 16777216 --updates-per-second 125000` on virtual machines of 8 vCPUs, with
the CPU time of each thread per second, GC and deoptimization logs, and async-profiler. **The hosts withheld up to 2.5 vCPUs for whole scenarios**, which alone
moved the steady p99 between 8 and 280 ms. The warm-up, the evaluator and batching changed during the same commits. Figures are count p99s in ms, one per run.

Most bad p99s came from one to three seconds, with two cores idle on average.

| Cause | Replaced mechanism | Replacement | Before | After |
|---|---|---|---|---|
| ZGC collected at 76 to 93% of the heap, so a checkpoint or an import stalled the event loop for up to 315 ms | The whole heap as ZGC's target | A soft limit of 65% (743a68b) | 13 allocation stalls in one run's scenarios | None in any run |
| Exports took the counts' connections and I/O threads in the Java client | One pool | A second pool with its own threads (743a68b) | Exports 1,069, 1,179 | 84 to 999 |
| Any pause made the client open a TLS connection per delayed count, at a core for handshakes and another for compiling them | A new connection per waiting request | A request takes any connection, and a few handshakes run off the I/O threads (1e718d8)† | Exports 507 to 705; first burst 730 | 117 to 233; 176 to 284 |
| 300 exports opened their connections within 2 s | | 25 a second (0898076) | Exports 117 to 233 | 15, 23, 41 |
| Bulk reads spread to followers, which have no count slices and so had no limit | A limit by count slices alone | Also by the counts that a node coordinates or attests (aec64f7)† | Expensive queries 507, 626 | 95, 553 |
| Each started evaluation holds a version, which updates copy | Two started tasks per worker | Two per core of the limit (0898076) | 95, 553 | 32, 123, 187 |
| The event loop took the page faults of new regions | Mapping on demand | Up to 32 MiB mapped by a worker (0db0cee) | 0.8 s on the loops in 19 s of a backup | The profiles show them on the worker |
| Bulk reads allocated each tag several times, and a backup built the mask of hidden rows for each tag | A buffer per step | A reused buffer, one mask per file, and imported chunks copied whole (30c9e1a) | 1.3 to 3.9 GB/s | Not measured |
| Updates copied the bitsets that a backup held, and it synced each file once | Holding all blocks | It reads saved bitsets from the files, and syncs every batch (5145a83) | | Not measured apart |
| A renumbering replayed all changes since its start while updates waited | One replay | Three passes in the background first (88699b0) | Update p99 beside splits 226 to 451 | 78 to 539 |
| A first listing sorted the new tag names on the count workers | Sorting on demand only | Also in the background (44b32d2) | 30 to 53 ms in `worker_queue`, probably from this | No visible change of the p99 |

† Measured together, and together with limiting the load generator to two compiler threads, as `orthant bench` does. The scenario's 300 exports share one Java
client, so the client's changes also spread their arrival at the nodes over about 10 s. Exports from 300 processes were not measured.

Full-size `local` at dd58733, three runs, with no failed request and no wrong answer. The load ends after 20 s, so each time includes an idle tail.

| Beside | 930ab15 | dd58733 | Time; in 9f7d320 |
|---|---|---|---|
| Nothing | 45 | 28 to 50 | |
| 300 first exports | 661 | 108, 57, 75 | 26 s |
| An import | 189 | 45, 48, 68 | 30 s; 31 s |
| A backup | 347 counts failed | 122, 76, 64 | 31 s; 35 s |
| Expensive queries | 432 | 227, 168, 170 | |

### Under a load that does not end

The idle tail hid how slow bulk work had become. At quarter scale with a longer load, a backup took 104 s, an import 43 to 49 s and eight moves 44 to 48 s,
against 21, 20 and 15 s in one run of 9f7d320. Leaders were always at the minimum share, because a single count queues a slice for each of their ranges.
Spreading the backup over all replicas (3b9b948) gave 63 and 68 s. The load now counts at most two slices per core, and the limit beside counts is a tenth
instead of a sixteenth (8c72915). An export's start and an evaluation of over 100 ms are charged twice as much as before.

| Beside | **A tenth (44b32d2)** | Time, s | A sixteenth | Time, s |
|---|---|---|---|---|
| Nothing | 14, 41‡, 10 | | 29‡, 29, 16 | |
| Expensive queries | 119, 50, 34 | | 40‡, 40, 180 | |
| 300 first exports | 33, 847‡, 36 | 25 to 26 | 43‡, 69‡, 60 | 26 to 28 |
| 100 deletions a second | 29, 117‡, 15 | | 41‡, 230‡, 23 | |
| A backup | 49‡, 70‡, 24 | 40, 40, 27 | 38‡, 23, 204‡ | 41 to 42 |
| An import | 44, 64, 33 | 26 to 31 | 67, 34, 111 | 34 to 37 |
| Nothing | 13, 20, 11 | | 22, 36‡, 41 | |
| Splits | 34, 87‡, 42 | 9 | 41, 38‡, 183 | 9 to 10 |
| Moves | 19, 142‡, 22 | 37, 41, 29 | 25, 29, 42 | 38 to 39 |

‡ The host withheld at least one vCPU on average. The load ended 37 s into the backup, 32 s into the import and 34 s into the moves. No request failed, and no
answer was wrong. The two latencies do not differ beyond the noise, so the faster setting stays.

### Tried and not kept

| Attempt | Result |
|---|---|
| `-XX:PerMethodTrapLimit=0` | Traps in the first 5 s of exports fell from 783 to 48, and the compilers' CPU beside expensive queries from 0.9 to 0.3 cores. The p99 there was 105 to 306, and the steady load took about 5 to 17% more CPU |
| `SCHED_IDLE` for bulk, maintenance and compiler threads | Expensive queries 114 and 538; no gain beyond the noise |
| Short kernel time slices for the event loops, and `SCHED_BATCH` for bulk, collector and compiler threads | Expensive queries 259 and 1,145 |
| Connections to waiting requests in order of arrival | A request for the ranges timed out behind the exports. The earliest deadline now goes first (341a901) |
| A backup that reads every tag of over 16 KiB from the files | Finding them read each block's header, and the p99 of the first second was 123 and 180. With bitsets only, 55 and 59 |

Pinning each range only when its turn comes was not built: any save during a backup would then fail it.

## Overload in the simulator

`testkit/simulate --load N --scenarios OVERLOADING_CLIENT`: 1,000 counts/s beside another client's 16,000, for the first 5 s, with one seed.

| Nodes | First client: failed, p50, p99 in ms | Second client: refused |
|---|---|---|
| 9 | 0, 149, 590 | 80% |
| 36 | 0, 189, 931 | 67% |

A queue counts as overloaded only after 1 s, so that a burst or a failover is never refused. Until then it has 64 queries per node in progress, which does not
scale to hundreds of nodes.

## Limits

- The budget reacts to this node's counts only, and an import is charged by an estimate at the node that receives it.
- **Three times the steady p99 is not reached beside a node's first expensive queries.** A later round on the same nodes had 1.5 to 2.4 times. The first one keeps the
  compilers at 0.5 cores, and during the scenario's saves a count that a follower evaluates waits about 40 ms in `freshness`.
- Eight moves beside counts take 1.9 to 2.7 times as long as in 9f7d320.
- Scrubbing, loading a replica and the staging of a save are not sliced. The trial evaluations of all saves, and all backups, count as one client.
- Writes are fair only in HTTP memory and parsing. Frames that several clients share are charged to the first.
