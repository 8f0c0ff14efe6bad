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

## What is left

In one traced burst, the kernel kept a node's four runnable threads on two or three vCPUs for 100 ms while five others were
idle, and that node ended 60 ms after the fastest. This belongs to nine nodes on one virtual machine. The other part is the
evaluation itself, which costs twice as much with all vCPUs busy as on one thread.
