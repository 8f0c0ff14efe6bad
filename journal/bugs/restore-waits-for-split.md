# With manual placement, a restore of over 2.1 billion users hung

**Found by** an independent tester (a model), area `operator`.

**How it showed.** The restore had no answer and no log line after 240 s. With automatic placement it took 5 s.

**Cause.** A range at [its limit of rows](wide-dense-range.md) answers "busy" until it splits, and a restore repeats such a batch without end.

**Fix.** Before it loads, a restore splits at bounds of the backup's files, so that no range gets over 500 million users or more than one larger file. Each file once fit a range.
A failed split is logged and does not fail the restore, which automatic placement would still finish.

**Cost.** Such a restore splits despite `--manual-placement`.

**Test.** `BackupTest.restoresMoreUsersThanOneRangeHoldsWithManualPlacement`.
