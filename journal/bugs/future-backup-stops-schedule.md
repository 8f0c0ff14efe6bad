# A backup from a clock that was ahead stopped the schedule

Found by an independent tester (a model), area `operator`.

One scheduled backup was written while the clock was an hour ahead. No other followed for that hour, and the metric of the last success lay in the future, so no alert fired.

**Cause.** Any backup from the start of the period on satisfied the period, and the metric only rose.

**Fix.** Only a backup inside the period satisfies it. A later one counts as the oldest, since it exists already; as the newest, it would make `--keep 1` delete each new backup. The metric omits times over a minute ahead.

**Cost.** None. If such a backup survives until its date, it stands in for that one period.

**Test.** `ScheduledBackupsTest.backupFromAClockThatWasAheadCountsAsTheOldest`.
