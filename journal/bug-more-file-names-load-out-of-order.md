# More file names with an `op` column loaded in a wrong order

**Found by** an independent tester (a model), area `last client fixes`.

**How it showed.** Ten pairs of files, of which the later removes a user, left that user in the tag, with status 0: 12-hour times with U+202F, `a.m.`, a fraction or `+`,
`crm+31+01+2027`, `week=52/year=2026`, `dd=31/mm=01/yyyy=2027`, `hour=23/dt=2027-01-09`, and `slot=1040` against `slot=12`.

**Cause.** `FieldSignificance` knew too few spellings of a 12-hour time and only four keys of time partitions. It took a date with `+` for Kafka Connect's counters.

**Fix.** It knows those spellings and keys, so nine of the pairs are refused. A later `mm=` outweighs no other key, since it may hold minutes.

**Tests.** `FileOrderTest.sortsOrReportsTwelveHourTimesAndAscendingPartitionUnits`. `sortsTimePartitionsInDescendingSignificance` checks that the usual layouts still load.

**Still open.** `slot=1040` and `slot=12` cannot be told from `offset=1040` and `offset=12`, which must load. No fix was tried: `sortsOrReportsTimesUnderAnUnknownPartitionKey` is expected to fail.

`yyyy=2027/dd=01/mm=02` sorts before `yyyy=2027/dd=31/mm=01` without an error, because a later `mm=` is ignored even after `dd=`. A review of the fix suspected it, and a unit test confirmed it.
No fix was tried: `sortsOrReportsADayPartitionBeforeAnAbbreviatedMonth` is expected to fail.

**Cost.** Such directories must be passed as arguments in their order.
