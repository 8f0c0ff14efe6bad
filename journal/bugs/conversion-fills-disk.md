# The conversion of release 0.1.0 filled the disk

Found by an independent tester (a model), area `operator`.

**How it showed.** The upgrade steps asked for as much free space as the segment files take. 400 tags that were intervals of IDs grew from 87 kB to 52.5 MB.
The node exited with "No space left on device", left its partial files on the full disk, and did not say how much it needed.

**Cause.** Format 1 stores a run in 4 bytes. Format 2 has no runs, and takes up to 8 KiB per tag and chunk. Nobody counted the new log file either, after whose first bytes release 0.1.0 refuses the directory.

**Fix.** `ConversionSpace` reserves the size of the old log plus 2 MiB. Converted bytes beyond the remaining space are counted instead of written. If the total does not fit, or any conversion fails,
the node deletes its new files and exits before it writes its log. The message states the bytes that it needs. [Runs in segment files](conversion-expands-runs.md) later removed the growth itself.

**Rejected.** A counting pass before the conversion would double the time of every upgrade.

**Cost.** The reserve can exceed what the new log takes, so a node with a few MiB too little is refused although it might have started.

**Test.** `MigrationLimitsTest.refusalStatesTheFreeSpaceThatTheConversionNeeds` checks that a refusal changes no file, and that exactly the stated space suffices. Before the fix, the node exited on a full disk with that archive.
