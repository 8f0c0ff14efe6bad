# A burst of 300 counts

## Problem

On `local`, 300 simultaneous counts on top of 1,000 per second had a p99 of 226 to 292 ms, against a goal of 150. Their
evaluation is 2 to 2.5 CPU-seconds, so the 22 to 26 cores that are free of other work could end it in about 100 ms.

## Method

Bursts every 1.5 s on one warm cluster, with the settings changed at run time between them. `perf record -a` gave each thread's
CPU per 10 ms, and the coordinators logged each arrival and batch. The host was shared with other guests: the p50 of ordinary
counts, which no setting affected, moved between 4 and 11 ms from one quarter of an hour to the next. So only rows of one
run compare.

## Causes

| Cause | Evidence |
|---|---|
| The first eight requests took the eight batch slots, and the other 25 of a node waited for one of them | 95% of a burst arrives within 20 ms, but its main batch left after 27 to 113 ms |
| Later counts joined the burst's passes | Without a limit on slots, a batch sent at 0 ms ended together with one sent at 115 ms |
| The first batches had a median of a few milliseconds, so the nodes that the burst had reached looked late | Disabling hedges was faster in both runs below |
| A pass of 300 plans is one task of 45 ms, and a node has eight or nine for four threads | With no limit on a task, the first and the last answer of a burst came at the same time |

## Options

Median over three to eight bursts of their p99, in ms, with the range. Run 2 and the row with 32 plans evaluated at a lower thread
priority.

| Run | Slots | Threads | Plans per task | Hedges | Later counts | p99 |
|---|---|---|---|---|---|---|
| 1, before | 8 | 4 | 128 | yes | join | 259 (186 to 274) |
| 1, each plan prefetches its own lists, as in all rows below | 8 | 4 | 128 | yes | join | 195 (183 to 209) |
| 1 | 8 | 4 | 128 | no | join | 173 (160 to 204) |
| 1 | 8 | 4 | 32 | no | join | 221 (202 to 281) |
| 2 | 8 | 4 | 128 | no | join | 198 (155 to 215) |
| 2 | 2 | 8 | 128 | no | join | 157 (134 to 177) |
| 2 | 2 | 8 | 128 | yes | join | 190 (148 to 236) |
| 3 | 2 | 8 | 512 | no | join | 157 (145 to 172) |
| 3 | 2 | 8 | 512 | no | held from 20 ms on | 140 (133 to 156) |
| 3 | 2 | 4 | 512 | no | held from 20 ms on | 138 (121 to 164) |
| 4 | 2 | 4 | 128 | no | held from 20 ms on | 172 (153 to 204) |
| 4 | 2 | 4 | 64 | no | held from 20 ms on | 150 (137 to 176) |
| 5, with TLS | 8 | 4 | 64 | not in a burst | held from 24 ms on | 172 (146 to 181) |
| 5, **chosen** | 8 | 4 | 64 | not in a burst | held from 48 ms on | 158 (129 to 183) |
| 5 | 8 | 8 | 64 | not in a burst | held from 48 ms on | 170 (133 to 340) |

Two slots would slow down a client that uses one node. So `BurstGate` leaves the steady state alone. When a node's unfinished
queries jump, it sends a batch every 4 ms whatever the slots, then holds later queries until the burst has drained, for at most
200 ms. Meanwhile only a silent node is hedged. The held counts lose nothing, since they would have waited at the replicas.

No gain: a lower priority or `SCHED_BATCH` or `SCHED_IDLE` for the evaluating threads, binding them to disjoint sets of cores,
and diverting ranges by backlog.

## Result

With bursts every 10 s and a faster evaluator (49c76b0), six bursts had a p99 of 162 ms, and 158 ms with TLS. Nine of the twelve
ended within 151 ms. The client's liveness check now waits at least 40 ms, since a false suspicion would send a node's share of the
burst twice; that came from reading the code. A sixth run of settings was discarded: the host took 5% of the CPU time, and ordinary
counts had a p50 of 52 ms.

## Second round: the slowest node

The same code then measured 200 ms with TLS, on a busier host. There a C loop that sets bits ran at 1.5 values per ns on most vCPUs and at
2.6 on a few, so other guests probably had the sibling hardware threads. This round logged the wall and CPU time of each task, and drew
which thread ran on which vCPU.

| Cause | Evidence |
|---|---|
| The kernel left a node's four threads on one vCPU | That node got 1.0 cores for 100 ms, at the end beside seven idle vCPUs. The fastest nodes had finished after 80 ms |
| The gate opened while nine queries of a coordinator were unfinished | Those nine are its p99, and the released queries competed with them |
| Tasks of up to 64 plans left threads idle at the end, and shared no more than a pass of 12 | 95 µs of CPU per plan and range with 64, and 97 with 12 |
| The load generator's JIT compilers took three to five cores during a burst | Its threads in the same drawing. The warm-up had only one burst |

Median of the bursts' p99, in ms, over 9 to 12 bursts per row, one each second. Only rows of one run compare.

| Run | Setting | p99 |
|---|---|---|
| 7 | As before | 187 |
| 7 | Later counts held from 32 ms on, until fewer than two queries are unfinished | 156 |
| 7 | The same, with tasks of 12 plans; the first answer comes after 38 ms instead of 61 | 167 |
| 8 | Both | 160 |
| 8 | **Each thread pinned to a vCPU**, the nodes interleaved; the p50 between bursts rose from 7.2 to 7.9 ms | 145 |
| 8 | Each node's threads bound to four adjacent vCPUs | 170 |
| 9 | Pinned only during a backlog, with **4**, 7 and 14 threads | 153, 177, 179 |
| 10 | Later counts held from **32**, 64 and 200 ms on | 164, 168, 214 |

So `WorkerPinning` pins a thread once a task has waited 4 ms, and until the queue is empty. The load generator has two compiler threads, and
bursts now also occur every 10 s of the warm-up. Those two changes of the benchmark were not measured by themselves.

Two mistakes cost time:

- My first test of pinning showed a loss. It numbered the 36 threads node by node, so the first and the last node shared all four of their
  vCPUs. The other seven nodes had finished evenly, which the median of the p99 hid.
- With a burst each second, the gate's average rose until it never triggered, and two runs measured no gate at all. Later runs capped the average.

No gain: niceness 0 for the event loop, 10 for the evaluating threads, 19 for background work or -10 for HTTP; tasks of 6 plans.

### Whole runs

With TLS on Zen 5, six bursts each, in this order. The host's load varied, so they do not compare; none met the goal.

| Code | p50 of other counts | Burst p99 |
|---|---|---|
| 339e1f0, before this round | 4.8 | 200 |
| Gate, tasks, pinning and the benchmark's two changes | 5.2 | 156 |
| 171eaed, with the cache's new eviction | 6.2 | 211 |
| cc7dc83 | 5.8 | 168 |
| 75aa896 | 7.0 | 181 |
| The same with the load generator at niceness -10, since a tenth of a burst arrives after the gate has closed | 7.5 | 213 |

Alternating runs on Zen 3, which is near saturation even between bursts, **showed no gain in the burst p99**:

| Series | Commit | Burst p50 | Burst p99 | Update p99 |
|---|---|---|---|---|
| 1 | 339e1f0 | 304, 290, 294 | 565, 411, 549 | 111, 105, 130 |
| 1 | 171eaed | 185, 220, 255 | 556, 445, 609 | 280, 210, 360 |
| 2 | 339e1f0; the first run on a contended host | 448, 334, 211 | 704, 490, 367 | 168, 105, 91 |
| 2 | cc7dc83 | 228, 285, 347 | 391, 577, 516 | 110, 132, 135 |

I attribute the slow updates of the first series to threads that stayed pinned. Since cc7dc83 a worker is not pinned while more than 15% of
its tasks are late. That commit also has the log's second fsync.

## Third round: large tasks

The method is that of the second round, with a burst every 1.5 s beside 900 counts/s, and eight bursts per row. The host was busier still.

| Cause | Evidence | Change |
|---|---|---|
| Sharing a pass cost more than it saved | [shared-passes.md](shared-passes.md) | Tasks of up to 160 plans |
| One late probe made coordinators avoid a node for the 30 ms in which a burst is sent | Two nodes evaluated 546 and 736 plans, and the others 3,500 to 5,900 | In a burst, only after 60 ms without an answer |
| An event loop at niceness -10 starved the worker that was pinned to its vCPU | A task with 19 ms of CPU time took 119 ms | Niceness -3 on more than four CPUs, and no pinning on fewer |
| The first large tasks had not waited 4 ms, so they were not pinned | Four workers of one node shared about one vCPU for 70 ms | A task of 16 plans or more is pinned |
| `EvaluatorBalancer` moved 4% of the work to followers | 123 µs per plan instead of 113 | With four workers or more, it starts at 60% utilization |

| Run | Setting | Median p99 | Range |
|---|---|---|---|
| 11 | Tasks of 12 plans | 259 | 176 to 393 |
| 11 | Of 160 | 239 | 154 to 308 |
| 11 | And suspected nodes keep their ranges | 155 | 141 to 282 |
| 11 | And only leaders evaluate | 162 | 140 to 190 |
| 11 | And checkpoints pause, and entry nodes hold updates | 161 | 138 to 215 |
| 11 | The same with tasks of 12 plans | 165 | 156 to 275 |
| 12 | Event loop at niceness -10, **-3** and 0 | 167, 148, 145 | |
| 12 | Without pinning, at -10 and 0 | 188, 167 | |
| 13 | **All changes** | 154 | 116 to 288 |

Holding back the write path was the idea that the second round had left. It gained about 4% at best and would delay updates, so it was not kept. Neither were a
log that pauses 30 ms with followers that apply late, seven workers per node, tasks of 100 plans, or unpinning a worker right after moving it.

Without bursts, these did not lower the latency: pinning all workers or the event loops for good, short scheduler slices (`sched_setattr`), `SCHED_IDLE` for
background work, and applying entries on workers. Generational Shenandoah on huge pages used as much CPU as ZGC.

### Alternating runs

On Zen 3 with TLS, three runs each of commits 83ff006 and f07a89d. The later changes of the tag cache are not included.

| Counts/s | | Before | After |
|---|---|---|---|
| 300 | Burst p99 | 283, 393, 219 | 190, 213, 187 |
| 600 | Burst p99 | 523, 565, 412 | 180, 172, 186 |
| 600 | Update p99 | 205, 240, 207 | 69, 76, 73 |
| 1,000 | Burst p99 | 389, 409, 467 | 274, 258, 179 |
| 3,000 | Counts/s answered | 1,467, 1,367, 1,413 | 1,795, 1,741, 1,748 |
| 3,000 | Update p99 | 130, 193, 138 | **229, 224, 280** |

Updates are slower in an overload, probably because of the event loop's lower priority. The first run before and the last after had a contended host.

Without bursts, at 800 counts/s, commits 83ff006 and d14b1ab had a count p50 of 14, 14 and 13 against 17, 14 and 12 ms. Their p99 was 91, 84 and 60 against
60, 56 and 54. The host contended more with the older commit's runs, so this shows no more than that the steady state did not get worse.

### Whole runs on Zen 5

With TLS, six bursts each, in this order. The C loop ran at 1.3 to 1.4 values per ns after each, so the host was never quiet. None met the goal.

| Code | Warm-up, s | p50 of other counts | Burst p50 | Burst p99 |
|---|---|---|---|---|
| 83ff006, before this round | 45 | 37 | 172 | 433 |
| f07a89d; just afterwards, the host took 10% of the CPU time | 45 | 77 | 205 | 311 |
| And tasks of at most 40 ms | 45 | 13 | 138 | 264 |
| d5467ee, with the larger tag cache | 60 | 14 | 140 | 234 |
| d14b1ab | 60 | 12 | 120 | 180 |

A review found that a burst also went to a node whose workers were known to be slow: 154 to 208 ms in the simulator, instead of 7 to 12. A node that loses
hedges in a row is now avoided in bursts too.

### What was left

On the busy host, a burst and the 70 other counts that the gate lets through take 3.0 CPU-seconds. Evaluation gets 25.5 vCPUs, which makes 118 ms. The slowest
node ends about 25 ms after the mean, because it has eight ranges instead of seven, or slower vCPUs. It cannot use the vCPUs of the nodes that have finished.

## Fourth round: without the gate

Commit 930ab15 had a burst p99 of 529 ms on `local`, against the release's 180 on another machine. This round used the quarter of `local` of
[overload.md](overload.md#method).

**It was no regression.** In three alternating runs on one machine, with four bursts each, the median p99 was 131 ms (99 to 237) for the release and 121 (84 to 320) for the
code with the gate. The slowest bursts of this round, up to 1.7 s, came while the host withheld one or two of the eight vCPUs. The goal of half the release's time is missed: 300 counts
take about 0.4 CPU-seconds, which is 70 ms on the cores that updates and HTTP leave.

### Options

A burst every 2 s, with the rule switched between bursts. *Depth k* starts a batch when it exceeds `1/k` of the queries in flight. Cells give the median p99 in ms of 6 to 26
bursts, and in brackets that of the gate in the same run.

| Rule | Commit | 3 nodes | 6 nodes |
|---|---|---|---|
| Depth 2, 4, 8 | 0be9ec4 | 120, 111, 112 (93) | 165, 165, 174 (147) |
| A pause of half or a quarter of the oldest batch's age | 0be9ec4 | 111, 113 (94) | 158, 162 (129) |
| The quarter, and queries that arrive 32 ms after the oldest batch are held | 0be9ec4 | 101 (103) | 154 (124) |
| Depth 2 and 4, but earlier queries wait at most 4 ms | d44e99a | 91, 101 (87) | 144, 131 (117) |
| Depth 2, with the 32 ms counted from the start of the backlog | 58a5405 | 90 (83) | 146 (132), 142 (120) |
| **The same, and a burst spreads over all voters and suspends hedging** | 58a5405 | 83 (83) | 148 (132), 118 (120) |

In the first four rows a rule always had the same positions in a scenario, which may bias it. The last two rotated.

I had expected one clause to suffice. It was 12 to 29% slower than the gate: the last queries of a burst wait for a batch that never fills. With a pause instead, later counts probably join its
passes. So `Batcher` keeps the gate's 32 ms, 4 ms and 200 ms, and loses its moving average, its periodic timer and the batch slots (d2f7fff).

In that commit any backlog of ten suspended hedging, which raised the simulated p99 beside slow nodes from 96 to 141 ms. Since c33f9c7 it takes 24 queries within 32 ms.

### Result

With a burst every 5 s on three machines, the median p99 of 27 bursts was 95 ms, against 94 with the gate, and 95 with 64 ms instead of 32. The first two bursts after a start took
about 165 ms. The gain is under steady load, here on nine simulated nodes, with changes of the evaluators' choice in between:

| Scenario | Count p99 before, after | Messages per second before, after |
|---|---|---|
| 1,000 counts/s | 37, 38 | 14,338, 13,245 |
| 4,000 counts/s | 68, 61 | 28,335, 23,275 |
| Slow nodes | 96, 72 | 24,180, 18,792 |
| Bursts | 77, 68 | 3,544, 3,603 |

The pacing of roots and aggregators stays, since it was tuned on 200 machines and this round had none.
