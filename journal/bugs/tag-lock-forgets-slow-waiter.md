# Overlapping saves starved a drop behind a slow link

**Found by** an independent tester (a model), area `console-and-read-fixes`.

**How it showed.** A drop through a node with 250 ms of delay each way timed out after 40 s, while thousands of saves of its tag overtook it.

**Cause.** `TagLockQueue` removed a waiter 500 ms after its last poll, which allowed for the pause between polls but not for their round trips. Each poll thus entered the queue as a new waiter.

**Fix.** A waiter keeps its position for 5 s. It blocks others for three times its longest interval between polls, and at least 500 ms.

**Rejected.** A longer fixed timeout: every waiter that gives up would block others for that long. Refreshing small waiters on each `Expire`: that step does not identify its
sender, so the operations behind a waiter that has given up would keep it in the queue.

**Costs.** A slow waiter that gives up blocks conflicting operations for up to 5 s. Polls more than 5 s apart still lose the position.

**Test.** `TagLockOrderTest.overlappingSavesDoNotStarveADropThatPollsSlowly`.
