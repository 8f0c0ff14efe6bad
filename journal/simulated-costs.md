# CPU costs and delays in the simulator

## Problem

CPU time was free in the simulator, and a message took at most 0.55 ms. So no queue could form, and every change to batching, hedging or the choice of
an evaluator needed dozens of machines.

## Options

| Option | Verdict |
|---|---|
| Charge each task its real CPU time | Not built. A seed would no longer determine the run, and the simulated ranges are nearly empty |
| Longer random delays for workers | The simulator had these. They do not depend on the load, so they cannot show a feedback loop |
| Fixed costs, queued on two cores | Chosen |

A task still runs atomically. Its own clock advances by its charges, so the node measures the cost of an evaluation as a real one does, and its messages leave that much later.
The product has one hook for this, `Workers.simulatePass`.

## Sources

| Value | Source |
|---|---|
| 50 µs per message and side | A request and its reply cost the sender about 100 µs ([fan-out.md](fan-out.md)) |
| 10 ns per byte | The codec takes 3 µs for 308 bytes ([node-runtime.md](node-runtime.md)) |
| 150 µs per pass, 60 µs per count | Evaluation on four ranges took 0.30 cores at 1,000 counts/s, and 0.78 at 3,000 ([scale-runs.md](scale-runs.md)) |
| The delays | Fitted to round trips of 2, 6 and 13 ms at p50, p90 and p99 on 200 machines |
| 2 µs per task | A guess |

My first model charged 120 µs per count, since I assumed 400 ranges where the machines had 802. It saturated below 4,000 counts/s.

## Against 200 machines

1,000 counts/s beside 100 update requests per second, with the coordinator and placement of commit 16b685f, and one seed.

| | Count p50, p99, ms | Update p50, p99, ms | Cores |
|---|---|---|---|
| Machines, commit 6bb1067 | 58, 148 | 98, 315 | 119, of which 12 when idle |
| Simulator | 41, 62 | 61, 112 | 81 |

The simulator serves 4,000 counts/s with a p99 of 77 ms, where the machines saturated near 3,000. It lacks their periodic stalls, collections and compilation, which
make the tail. It also lacks the bytes of a repair, so it cannot reproduce a repair storm.
