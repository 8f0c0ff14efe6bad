# After a lossy recovery, retention dropped an active tag from the intact ranges

Found by an independent tester (a model), area `operator`.

A tag got its adds from new users only, so in the last range. That range was given up, and 8 s after the last add a rule of 90 s dropped the tag everywhere.

**Cause.** A tag's idle time is the minimum over the ranges, and only the lost one knew of the adds.

**Fix.** If any range is incomplete, the recovery's entry starts the idle times anew in all ranges, as a restore does. The mark travels in a field that data ranges did not use, from feature version 2 on.
Idle tags then stay for one more period.

**Test.** `DataLossScenarioTest.retentionKeepsATagWhoseRecentAddsWereLost`.
