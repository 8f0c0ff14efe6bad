# Backup requests on a hung directory blocked most of their node's API

Found by an independent tester (a model), area `operator`.

With the backup directory hung, as many backup requests as the node has cores left deletions, exports, token revocations and `/metrics` without a response. The node stayed `up`.

**Cause.** `BackupCoordinator` called the file system on the request's virtual thread. Such a call blocks the carrier, and there is one carrier per core.

**Fix.** `FileCallExecutor` runs each call of `BackupDirectory` on one of at most 256 platform threads, and the virtual thread parks. It also [limits the wait](hung-backup-mount-has-no-timeout.md).

**Elsewhere.** The audit log and imports have platform threads. The JDK adds a carrier during a name lookup (`Blocker` in `InetAddress`). Two calls remain on virtual threads:
`/metrics` asks for the data directory's free space, and the console reads its files from the jar. Neither touches the backup directory.

**Cost.** One thread handoff per call, which is per batch of about 2 MB.

**Test.** `HungBackupDirectoryTest.hungCallsLeaveTheCarriersOfVirtualThreadsFree`. Its first version passed without the fix: it checked only that all requests had started, which they can before any blocks.
