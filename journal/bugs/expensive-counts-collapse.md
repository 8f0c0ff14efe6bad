# Expensive counts collapsed the throughput

Recorded in [read-protocol.md](../read-protocol.md#admission), and not measured after admission was rewritten. A developer (a model) found it again in the simulator.

**Method.** `testkit/simulate --load 9 --scenarios STEADY`, changed to 60 s, 2 updates/s, and 7 or 80 ms per count and range instead of 60 µs. One seed, and a timeout of 5 s. The table has answers per second.

| Capacity | Offered | Before | After |
|---|---|---|---|
| about 65 | 50 | 50 | 50 |
| | 70 | 27 | 56 |
| | 100 | 15 | 53 |
| | 240 | 56 | 58 |
| about 5.7, with 300 ms per count when idle | 5 | 4.6 | 4.6 |
| | 12 | 1.1 | 3.9 |
| | 30 | 0.4 | 2.9 |

**Cause.** Every node starts 64 counts before it queues any. At these rates fewer arrive within one timeout, so admission never acted, and nearly every count timed out after most of its work. A timeout also counted as a completion, which raised the limit.

**Fix.** Once a count has run for 2 s and timed out, its window holds only the completions of one second, and timeouts no longer count as such. That lasts until the limit has kept nobody waiting for a second. Every client may still run one count.

**Attempts.** A limit of two seconds of completions, in which short-running timeouts still counted, gave 48 at 100 offered, and 112 of 300 in the test. Keeping the limit for 5 s gained little.
A limit by the age of active counts was not built: it would also act on slow counts that succeed.

**A bug that it exposed.** Simulator seed 197 then found a query that outlived its timeout. A queue expired only its first waiters, so one with a short timeout could wait behind one with a long timeout. It now expires all.

**Cost.** After such a timeout, counts of the same ID interval wait and may get 429 where they would have run at once. Counts that take over a second by themselves run one per client and node until their queue has drained.
At five times the capacity, half of the throughput is still lost. Nothing was measured on real processes.

**Test.** `ExpensiveCountAdmissionTest`. Without the fix, 12 of a possible 300 counts were answered.
