# The default of `--keep` deleted all but seven backups

Found by an independent tester (a model), area `operator`.

A cluster kept 30 backups. The runbook's `orthant backup schedule --every 1d`, just after a restore, deleted all but 7 within seconds. So did a change of `--at`.

**Cause.** The command line sent 7 when the option was absent, and a changed schedule prunes at once.

**Fix.** The node resolves an absent count: a running schedule keeps its own, and a new one keeps 7 but stores its start, and deletes nothing older. Refusing the default if the location has
backups was considered. It would break scripts, and miss a schedule that is set before the restore. A default of "keep all" would fill the disks of those who rely on 7.

**Cost.** Backups from before such a schedule stay until `--keep` is passed. The stored schedule has a fourth number, which 0.4.0 ignores, and the command line of 0.4.0 still sends 7.

**Tests.** `ScheduledBackupsTest.changeWithoutKeepCountKeepsThePreviousOne` and `defaultKeepCountDeletesOnlyLaterBackups`.
