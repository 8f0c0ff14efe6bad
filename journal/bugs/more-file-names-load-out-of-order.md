Superseded by [import-order.md](../import-order.md).

# More file names with an `op` column loaded in a wrong order

**Found by** an independent tester (a model), area `last client fixes`.

**How it showed.** Ten pairs of files, of which the later removes a user, left that user in the tag, with status 0: 12-hour times with U+202F, `a.m.`, a fraction or `+`,
`crm+31+01+2027`, `week=52/year=2026`, `dd=31/mm=01/yyyy=2027`, `hour=23/dt=2027-01-09`, and `slot=1040` against `slot=12`.

**Cause.** `FieldSignificance` knew too few spellings of a 12-hour time and only four keys of time partitions. It took a date with `+` for Kafka Connect's counters.

**Fix.** It knows those spellings and keys, so nine of the pairs are refused. A later `mm=` outweighs no other key, since it may hold minutes.

**Tests.** `FileOrderTest.sortsOrReportsTwelveHourTimesAndAscendingPartitionUnits`. `sortsTimePartitionsInDescendingSignificance` checks that the usual layouts still load.

**Still open.** `slot=1040` and `slot=12` cannot be told from `offset=1040` and `offset=12`, which must load. No fix was tried: `sortsOrReportsTimesUnderAnUnknownPartitionKey` is expected to fail.

`yyyy=2027/dd=01/mm=02` sorts before `yyyy=2027/dd=31/mm=01` without an error, because a later `mm=` is ignored even after `dd=`. A review of the fix suspected it, and a unit test confirmed it.
Its test is `sortsOrReportsADayPartitionBeforeAnAbbreviatedMonth`.

**Cost.** Such directories must be passed as arguments in their order.

**A further round.** An independent tester (a model), area `final fixes`, found five more pairs: `ds=` and `yy=` after a smaller unit, `mm=` after a day, `crm+31+01+27`, and the Spanish `a. m.`.
All are now refused, as is the `dd=` pair above; a `mm=` counts as a month directly after a day. Their cases in `FileOrderTest` failed before.
This was the sixth fix of this kind, and each tester found more spellings, so expect others. Only a check of the rows for conflicting operations, or a refusal of every directory with removals, would end that.

The same tester found six constructed pairs that loaded in the right order before and are now refused. `hour=09/is_update=1/` is refused because `is_update=` contains `date=`.
A word boundary would accept `eventDate=` in a wrong order again, so that stays: `acceptsAPartitionKeyThatOnlyEndsLikeATimeUnit` is expected to fail.

That round caused a needless refusal too, which an independent tester (a model), area `closing`, found. `crm+2027+01+09+09+30+00.csv` had loaded only because it passed for Kafka Connect's counters.
The fix stays, since a wrong order is worse than a refusal. `acceptsATimestampWithPlusSigns` is expected to fail; reading `+` as a separator of dates is untried.
