# A healthy backup failed at its end beside a verification

**Found by** an independent tester (a model), area `operator`.

**How it showed.** With one core per node and 1.4 GB, a backup wrote all its files while another was verified. It then got 504, and was deleted.

**Cause.** [The check for a shared directory](backup-without-shared-directory.md) gives the other nodes 8 s to look one file up. Each queued that lookup behind all files of the other command.

**Fix.** Lookups have a thread of their own, outside the scheduler. A longer timeout would only have moved the limit.

**Test.** `BackupWorkerQueueTest`.
