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

**The backup is the worst remaining case, and the budget does not reach its cost.** On six nodes with 2^24 users, the backup threads took 1.1 to 1.6 cores, but the
`write` threads rose from 0.8 to 3.9 cores for the first seconds. The probable cause is that updates copy the blocks of the pinned versions.

A rolling restart had a p99 of 1,659 ms on the first design, with no failure. A restarting node's warm-up competes for the same saturated machine.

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
- Digests, scrubbing and the staging of a save are not sliced. The trial evaluations of all saves, and all backups, count as one client.
- Writes are fair only in HTTP memory and parsing. Frames that several clients share are charged to the first.
