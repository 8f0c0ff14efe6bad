# An interrupted restore left a retention rule without its exemption

Found by an independent tester (a model), area `operator`.

The node of a restore was killed while it set the rules. `visited:` had its rule, and the exempt `visited:lifetime` was dropped. Neither a repeated restore nor `--abandon` set the others.

**Cause.** The rules follow the commit one by one, shortest prefix first, and nothing recorded that they were unfinished.

**Fix.** The longest prefix comes first, so no partial set drops more than the whole. Before the commit the metadata names the backup, and the leader of the first range finishes its rules (`RuleRestore`).

**Cost.** Two more writes of the metadata per restore with rules.

**Test.** `BackupTest.retentionRulesAreCompletedAfterTheNodeOfTheRestoreHasFailed`.
