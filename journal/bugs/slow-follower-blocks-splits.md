# A follower on a slow link blocked splits and large replaces

Found by an independent tester (a model), area `replication-fixes2`.

**How it showed.** With 7 MB/s of updates and 5 MB/s to one follower, splits got 504 for as long as the load ran, and so did a replace of 48 MiB, which needs one. The other two replicas were in sync.

**Cause.** A split waits for each voter that advances, to spare it snapshots, and so does the start of a move. stalled-follower-blocks-splits.md exempted a member that stores nothing. One that stores entries and falls further behind was awaited without a bound.

**Fix.** The leader counts the time for which a live member is not in sync. After 15 s, or 60 s while the member needs a snapshot, neither a split nor a move waits for it. Neither wait is needed for safety.
Time in sync lowers the count instead of resetting it, so that a member which is in sync only for moments cannot renew the wait.

**Rejected.** Waiting only while the lag shrinks has no bound either: a link that is barely faster than the updates takes hours.

**Cost.** A member that would have caught up later may need a snapshot of each half. A new leader counts from zero.

**Test.** `SlowFollowerTest` failed without the fix. On real processes the tester's split now took 6 s and the replace 12 s, one run each.
