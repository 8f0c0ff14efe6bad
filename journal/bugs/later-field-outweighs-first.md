Superseded by [import-order.md](../import-order.md).

# Dates with the year last loaded out of order

**Found by** an independent tester (a model), area `client fixes`.

**How it showed.** `2027/31-01-2027`, `ga4_31-01-2027`, `31012027235900`, `31-January-2027`, `12-2026` and `Q4-2026` loaded after their successors, with exit status 0. A removed user stayed in the tag.

**Cause.** The first differing number decided, unless one pattern recognized a date with the year last. [Each such pattern](suffixed-counters-out-of-order.md) missed a spelling.

**Fix.** `FieldSignificance` compares the fields after the first difference. If one orders the names the other way and could be a day, a month or a year, the order is open, whatever the separators and the stem are.
If no adjacent pair has such a field, the order holds whichever of those fields counts most. Dates without separators are split first. Differing month names and 12-hour times are always open.

The first field is trusted within a date that starts with the year, in a partition, and in the task counters of common tools. A number of three or more digits, or a time of day, yields only to a later date.

| Also changed | Why |
|---|---|
| Spark parts with different job IDs in one directory are refused, and so is Hive's `000000_0_copy_1` before `000001_0` | Task numbers do not order jobs. `sortsTheOutputOfCommonTools` had demanded that wrong Hive order; the pair is now among the ambiguous names |
| `store=12/` and `store=1040/` load | Only a key such as `time` suggests times of different precision |
| The arguments `12-31-2026.csv 1-1-2027.csv` load | No shell pattern gives that order. For dates in an order that one could give, the message names a remedy that works |

**Failed attempts.** Any later difference as an objection would refuse `1_add`, `2_remove` and every random UUID, so it was not built. The first version took `offset=120637/` for a date, and missed `2908-2027` and `2027/17/04/2027`; the tests found all three.

**Cost.** With an `op` column, nested counters such as `1/3.csv` and `2/1.csv` are refused, and so are sparse counters of six digits that look like dates. So is any directory whose Spark parts each have their own UUID.
Sorting 100,000 Spark parts takes 5 s in total.

**Open.** Names that mislead: `3101` and `0102`, time zones, random UUIDs, partitions that name steps, and arguments that a shell has sorted. Each has an expected failure in `FileOrderTest`.

**Tests.** `FileOrderTest.sortsOrReportsTimesWhoseFirstFieldIsNotTheMostSignificant` generates 500 lists for each of 27 formats, with 7 stems. `sortsTimesThatStartWithTheYear` demands that 15 formats load. 32 cases of the class failed before the fix.
