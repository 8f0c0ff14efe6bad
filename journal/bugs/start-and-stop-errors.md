# Errors at a start or a stop were misjudged

Found by reading, by an independent reviewer and a tester (models), areas `review` and `durability`. None had been shown on real processes.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A start without descriptors, memory or space quarantined all data, possibly on all replicas at once | Every I/O error counted as damage | Only `EIO`, `EBADMSG`, `EUCLEAN`, `EISDIR` and an early end of the file do. Any other error stops the node and changes no file | `DirectoryDiskTest` |
| An unreadable inode of a segment file stopped the node at every start | Errors of `open` were never damage | The same rule | Only the classification, in `DirectoryDiskTest` |
| A fatal error was ignored for up to 2.5 s after SIGTERM, while the node still answered | The flag that silences the errors of a shutdown was set at its beginning | It is set after the drain, once the event loop discards all tasks | `NodeTest.haltsAfterAFatalErrorWhileItStopsButStillServes` |
| A damaged `cluster-identity` stayed damaged, so later damage to `cluster-directory` cost a single node its cluster | It was written only at the join | A start rewrites either file from the other | `IdentityTest.startRewritesADamagedIdentityFile` |
| A copy such as `wal-000000000002.bak` stopped the node | Every name with the prefix was parsed as a number | Only exact names count | `StartAfterDamageTest` |
| A machine that booted with its clock in the past never started its node again | A certificate that is not valid yet was a usage error, with the exit status 2, which the systemd unit does not restart | It is an ordinary failure, and the unit starts after `time-sync.target` | `NodeSecurityTest` |

Java reports an error number only as the text of `strerror`, in the language of the process. Comparing with English texts would stop a
node with another locale at each `EIO`, so `DamageErrors` asks the C library for the texts.

A failed fsync may leave pages in the cache that the disk lacks, and the next start does not see the error again. That is harmless here: a start writes
its whole state to a new log file, and segment files are fsynced before an image names them.

The tests cannot exhaust the descriptors or the disk of their own process, so `ELOOP` and `EINVAL` stand in for those errors.

**Cost.** Damage that a file system reports with another error number stops the node, instead of rebuilding the replica.
