# The conversion expanded runs 600 times

Found by an independent tester (a model), area `operator`. [The first fix](conversion-fills-disk.md) only made the refusal clean.

**How it showed.** 400 tags that were intervals of IDs took 87 kB in release 0.1.0, and 52.5 MB after the conversion.

**Cause.** Segment format 2 has no runs.

**Fix.** Format 3 stores a block as runs where that is smaller. The same data now takes 59 kB. The conversion writes it, and so does every checkpoint that follows such a file;
otherwise the first compaction would need the space instead. All other ranges keep format 2, because a snapshot is a copy of the files, and a node of 69a9d54 must read it during a rolling upgrade.

The summary records the saved bytes. Splits and compactions use the size without the saving, since decoding costs the same as before. With the true size, a base file of a few kB would be rewritten at every checkpoint.

**Wrong guess.** That only ranges with files matter. A range that 0.1.0 had only in its log got format 2, and the test's 10 kB became 500 kB. Such a range now gets an empty file of format 3.

**Cost.** A new format version. Checkpoints of converted ranges look for runs in every block; I did not measure that. The dictionary still takes 8 bytes for each user of a sparse chunk,
so a run of 1,000 users in an otherwise empty chunk grows once, not per tag. Ranges that 69a9d54 has converted stay large.

**Tests.** `MigrationLimitsTest.tagsOfRunsKeepTheirSize` and `Version1ConverterTest.laterCheckpointsKeepRunsSmall` failed without the fix. `RunEncodedPartTest` and the data directory `segment-format-3.zip` pin the encoding.
One case of `refusalStatesTheFreeSpaceThatTheConversionNeeds` had 12 MiB free, which now suffices; it has 5,000 bytes more than the log's reserve instead.
