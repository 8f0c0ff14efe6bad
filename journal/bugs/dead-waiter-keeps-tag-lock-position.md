# A request that had given up blocked other tag operations

**Found by** an independent tester (a model), from reading `TagLockQueue`. It then showed in simulated time.

**How it showed.** A drop of 2,000 names waited for a replace, and gave up. While any other request waited for that replace, saves that conflicted only with the drop stayed blocked.

**Cause.** A large waiter polls the state of the operation that blocks it, since repeating its `Begin` would log its names again. That poll did not name its sender, so it refreshed every large waiter behind the operation.

**Fix.** The poll carries the waiter's attempt ID in its renewal count, with the sign bit set. Any negative count already meant "change nothing", so no format changes, and a leader of commit 69a9d54 reads it as before.

**Rejected.** Refreshing only while the blocking operation is open. A replace can be open for hours.

**Cost.** None.

**Test.** `TagLockOrderTest.pollsOfAnotherOperationDoNotKeepAWaiterThatHasGivenUp` failed before the fix.
