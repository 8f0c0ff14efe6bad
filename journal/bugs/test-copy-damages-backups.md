# A test restore pruned, displaced and changed production's backups

Found by an independent tester (a model), area `operator`. Two of the effects were documented.

A copy was restored without `--new-data-set` beside its running original. Its schedule deleted production's backups, or made production skip its own. Its deletions, and the suppressions that it
ended, applied to later restores of production. A real successor wrote no first backup if the lost cluster had one of that period. The list did not say whose a backup was.

**Cause.** The schedule and the erasures went by the data set, which every restore inherits.

**Fix.** A schedule counts its own cluster's backups, and [claims in the location](../data-set-owner.md) order the clusters of a data set. The list shows the data set and the cluster, and the runbook selects by them.

**Cost.** See that entry.

**Tests.** `BackupTest.restoreBesideItsRunningOriginalNeedsAChoice`, `DataSetClaimsTest`, `ScheduledBackupsTest.backupsOfAnotherClusterNeitherCountNorExpire`, and
`ErasureArchiveTest.erasuresOfAContestedClusterRefuseTheRestoreOrAreOmitted`. The promise check restores copies beside its running cluster, and now passes `new_data_set`.
