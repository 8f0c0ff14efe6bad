# Many waiting drops of 1,000 names stalled unrelated updates

The case that is still open below was [fixed later](../tag-intervals.md#known-issues).

**Found by** an independent tester (a model), area `server fixes`. The case with a shared name beside an open replace is a regression of ef683ab1; the others are older.

**How it showed.** With 200 waiting drops of 1,000 names, updates took up to 5 s, and some failed with 503 or 504.

**Cause.** For each poll, `TagLockQueue.overtakesWaiter` compared the names of every earlier waiter with those of the polling operation and of the open operations, and summed the waiter's size.
In a profile without an open replace, it had 747 of the 1,328 samples of event loop tasks.

**Fix.** The rule of precedence is the same. A waiter stores its size, its oldest blocking operation among the earlier ones, and the result of each comparison with an earlier waiter. That comparison comes last.

**Tests.** In `PendingTagRecordsTest`, `pollsAtTheLimitDoNotCompareWaiters`, `pollsBehindAnEarlierOperationDoNotCompareWaiters` and `waitersWithPrecedenceAreComparedOnce` fail without the fix. They count allocated bytes.
A ratio against 20 waiters was tried first, but the cluster's background work dominated that baseline.
On real processes, the slowest update took 30 ms with a shared name and 27 ms with disjoint names. Without an open replace, it took 118 ms and 209 ms.

**Cost.** At most 32,640 map entries on the leader of the first range, an estimated 1.3 MB.

**Still open.** An operation beyond the queue's 256 waiters or 4 MiB stores no results. Each of its polls compares it with the waiters that have precedence, up to the first conflict.
Many waiters keep their precedence while 64 operations are open, or while a later operation blocks them. `pollsBeyondTheQueueCapacityDoNotCompareWaiters` is expected to fail. No fix was tried, and the effect on real processes was not measured.
