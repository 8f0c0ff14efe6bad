# A follower with a stalled disk blocked splits and its own removal

Found by an independent tester (a model), area `core`.

With one follower's file system frozen, a split got 504, and so did a replace of 26 MB, which needs splits. `node remove` of that node could time out too. Pausing the same follower did no harm.

**Cause.** A split waits until every live voter is in sync, and a move until every live voter has the last split, to spare them snapshots. A node with a stalled disk answers heartbeats, so it stayed live for ever.

**Fix.** Both wait only for a member that advances. One that is behind and has stored no entry for 5 s, or 60 s while it needs a snapshot, is treated like one that is down.
Neither wait is needed for safety. `isLive` is unchanged, because snapshots must still be offered to such a member.

**Cost.** A follower that was only very slow now needs a snapshot of each half.

**Test.** `StalledDiskTest.rangeSplitsAndLeavesAStalledFollower`.
