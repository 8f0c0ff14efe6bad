# One node's hung mount blocked a backup, verification or restore for ever

Found by an independent tester (a model), area `operator`.

With only n3's mount hung, none of the three got a response, and no log named n3. During a restore every range stayed closed.

**Cause.** `BackupWorker` answered `RUNNING` while its thread was blocked in the kernel, and `TaskClient` notices only silence.

**Fix.** `FileCallExecutor` gives each file system call 2 minutes. A timeout per task would also have counted the queue, the scheduler's throttling and a restore's overloaded writes.
After a timeout the node ends its queued tasks too. Other nodes take over its reads. A backup fails and names the node, since a repeated task would go to the same leader.

A call can take effect after its timeout, so the operation makes no further call but `close`. Otherwise the cleanup could delete the files of a manifest that a late rename then publishes.
A late call is a single read, a write to a file with a random name, or a step whose delay is [harmless](late-backup-deletes-successor.md). The task has ended by then, so it loads nothing into a range.

**Cost.** A backup now fails if a mount hangs for over 2 minutes and then returns. A restore does not load through a node whose verification was interrupted. No message changed.

**Tests.** `BackupWorkerQueueTest.timeoutEndsTheQueuedTasksButNoLaterOne` and `HungBackupDirectoryTest`. On real processes, a backup whose syncs took 40 s each succeeded after 161 s,
and reads that returned after a restore and later deletions changed no count.
