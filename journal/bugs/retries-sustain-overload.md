# Retries sustained an overload of updates (partly fixed)

Superseded by [the admission of updates](../update-admission.md) and [the inquiry for late parts](../late-is-not-dead.md), which fix what remained.

**Found by** a developer (a model) in [the soak test on six cores](../recorded-stalls.md#the-soak), and reproduced by another in simulated time and on real processes.

**How it showed.** After a peak, the cluster did not return to a load that it had carried before. In the reproductions, the bandwidth of the links stands in for the spare cores.
Three nodes take 10 updates per second, about a third of their capacity. The figures are the acknowledged updates of 100, long after the fault.

| Fault | Before the fix | After it |
|---|---|---|
| Simulated: the disks stall for 5 s, and no client retries (8 seeds) | 0 to 23 | 100 |
| Simulated: they stall for 20 s, and clients retry for 30 s (8 seeds) | 0 to 35 | 33 |
| Real: the links have a fifth of their bandwidth for 10 s, and no client retries (one run) | 0 | 100 |

**Cause.** An entry node resends an unanswered part to the same leader after 1 s and 3 s, since the message may be lost. The leader appended each copy to its log, and only the application of the entry recognized the duplicate.
Once commits took 3 s, every update was replicated three times, which kept them slow. The retries of clients multiply that again.

**Fix.** `PendingUpdates` holds the updates that a node has proposed and that have no outcome yet. A copy with the same producer, sequence and interval waits for that outcome, and gets no entry.
The outcome is true for both: the copy itself never applies, and would have applied nothing after a successful original.

**Cost.** Waiting copies are in no memory budget, so an update keeps at most one per 512 bytes of its batch. Further copies, and those of smaller updates, are appended as before.
A copy whose original is on a leader that has just lost its majority gets `unknown` with it, instead of an immediate refusal.

**Tests.** `RetryOverloadScenarioTest.updatesRecoverFromAShortStall` failed without the fix. `PendingUpdatesTest` covers the cases in which a copy must be proposed.

## What remains

`RetryOverloadScenarioTest.updatesRecoverFromALongStallAlthoughClientsRetry` is expected to fail. A third of its updates succeed, which is the share that enters at the leader.
Six attempts with three copies each are more than the link to the leader carries, and a copy that outlasts its request's timeout in the queue is still delivered. The soak test was not repeated on six cores.

| Considered, not built | Why not |
|---|---|
| Ask the leader whether it has a part before resending it | A new message, which nodes of 69a9d54 do not answer |
| Drop queued parts whose timeout has passed | The transport's queues know no deadlines, and a direct proposal carries none |
| Append a duplicate with an empty batch | If the original is refused when it applies, the empty copy would record its sequence, and the update would be lost |
| Answer the retry of an applied update without an entry | It needs its own proof that the original meets the acknowledgement rule |
