# Overlapping saves starved a drop

Found by an independent tester (a model), area `histories`.

While eight clients saved `ANY(visited:*)`, a retention rule dropped nothing for 101 s. A client's drop, save or replace of a source starved likewise.

**Cause.** A blocked operation left no record, so new readers of its tags were admitted between its polls.

**Fix.** The first range's leader queues blocked operations in memory (`TagLockQueue`), and answers a later conflicting `Begin` as blocked without logging it. A waiter takes precedence
only once the operations that were open at its arrival have ended. Otherwise a save that waits for a replace of an hour would block everything that it conflicts with.

**Rejected.** A queue in the replicated registry. Replicas of two releases would decide the same entry differently, during an upgrade and when they replay an old log.

**Failed attempt.** The first version also ordered the writers of one tag. With 48 clients that saved the same tag, 33 saves succeeded in 15 s instead of 162: the locks stayed idle for waiters that polled
slowly or had timed out. Operations with equal targets now compete as before (145 saves against 142).

**Cost.** An operation can wait for one that only waits itself, and for 0.5 s (up to 5 s behind a slow link) after that one has given up. With 24 writers and 24 readers of one tag, 264 saves succeeded in 10 s instead of 679,
and none failed instead of 48 (one run each, on a busy machine). A new leader starts with an empty queue.

**Test.** `TagLockOrderTest.overlappingSavesDoNotStarveADropOfTheirSource`.
