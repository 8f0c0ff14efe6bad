# An import with `:date` failed while any range, or its own node, was unavailable

**Found by:** Independent testers (models), areas `delegates` and `daily-use`.

**Symptom.** Events of healthy ranges did not load while another range had no majority. The clients did not move such an import away from a restarting node.

**Cause.** The node read the time zone from all ranges, and returned that read's error, whose `failed_ranges` have no outcome.

**Fix.** An acknowledged catalog is in every range, so after `range_unavailable` the node reads the ranges that have not failed. If that fails too, the import is `rejected` for all IDs, which the clients repeat elsewhere.

**Cost.** While a range is lost, such an import first waits for that error.

**Test.** `DefinitionScenarioTest.timeZoneOfAnImportNeedsOnlyOneRange`. The outcome `rejected` was checked only with the tester's script, in which none of 34 imports failed.
