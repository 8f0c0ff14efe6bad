# A symbolic link skipped the refusals of partitions and tables

**Found by** an independent tester (a model), area `client fixes`, as the rest of [an earlier fix](symbolic-link-into-table.md).

**How it showed.** A link to `op=delete` added its users, and links to `_temporary` or to an Iceberg `data` directory that is itself a link loaded, all with exit status 0.

**Cause.** Two checks saw only the path as spelled. The third also saw the real path, but in `latest -> table/data -> /disk/x` neither of these names the table.

**Fix.** `SymbolicLinks` replaces one link at a time, and all checks see each resulting path. Archives get the checks of partitions and `_temporary` that way too. A relative path starts at the shell's `PWD`, since `cd table/data` hid the table as well.
A path such as `op=delete/link/../a.csv` is no longer refused for a directory that it leaves.

**Limits.** Nothing shows the table if the argument is `/disk/x` itself. A hard link has no target.

**Cost.** One `lstat` for each name in a file's path, and again for each link.

**Test.** `SourceListTest.refusalsHoldThroughAnyChainOfLinks`, with seeded chains, and `refusesALinkToAnArchiveInAPartitionOfRemovals`. Only a script on real processes checked `PWD`.
