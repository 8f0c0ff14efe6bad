# Overlapping saves starved a drop

Found by an independent tester (a model), area `histories`.

While eight clients saved `ANY(visited:*)`, a retention rule dropped nothing for 101 s. A client's drop, save or replace of a source starved likewise.

**Cause.** A blocked operation left no record, so new readers of its tags were admitted between its polls.

**Fix.** The first range's leader queues blocked operations in memory (`TagLockQueue`), and answers a later conflicting `Begin` as blocked without logging it. A waiter takes precedence
only once the operations that were open at its arrival have ended. Otherwise a save that waits for a replace of an hour would block everything that it conflicts with.

**Rejected.** A queue in the replicated registry. Replicas of two releases would decide the same entry differently, during an upgrade and when they replay an old log.

**Cost.** An operation can wait for one that only waits itself, and for 0.5 s after that one has given up. A new leader starts with an empty queue.

**Test.** `TagLockOrderTest.overlappingSavesDoNotStarveADropOfTheirSource`.
