# One start on an empty directory marked the real disk as old

Found by an independent tester (a model), area `durability`.

**How it showed.** Three nodes started before their volumes were mounted, and joined nothing. With the volumes mounted, all logged
"The log lacks batches that were fsynced", and every range needed `--accept-data-loss`.

**Cause.** The log position in `/dev/shm` ([rollback-in-place.md](../rollback-in-place.md)) was named by the path alone. Positions follow the wall clock, so the empty node's was
ahead of the real disk's. Another cluster at the same path, or containers that share `/dev/shm` and one path, had the same effect.

**Fix.** There is one file per path, cluster ID and node ID, and none before the node has a cluster ID. The systemd unit also waits for the mount.

- Storing the IDs inside one file would end the false alarm, but the other cluster would overwrite the real evidence.
- The path stays in the name. Otherwise a copy that starts on the same machine would mark its running original as old.
- A random ID per data directory would be wrong. If the node on the empty directory *does* rejoin its cluster and acknowledges writes, the real disk is old, and must recover.

A node takes over the file of the previous release, so that an upgrade does not count as a reboot.

**Cost.** Each cluster that has run at a path leaves one page in `/dev/shm` until the reboot.

**Tests.** `IdentityTest.startOnAnEmptyDirectoryDoesNotMarkTheRealDiskAsOld`, and `SharedMemoryFileTest` for the real files.
