# A recovery during a restore hung a node for good

Found by an independent tester (a model), area `operator`.

The node logged `Restarting as a node of the recovered cluster`, and never opened its ports again. If it coordinated the recovery, the others stayed paused.

**Cause.** The reopening stops the event loop, interrupts the backup threads and waits for them. One was in `CompletableFuture.join`, which ignores interrupts, on a write whose completion and timeout both needed that loop.

**Fix.** The three waits of such a task end at an interrupt: for a write, for placement, and for the erasure files. The tester's script then passed 13 recoveries.

**Cost.** None.

**Test.** `BackupWorkerTest.interruptEndsTheWaitForAWrite`.
