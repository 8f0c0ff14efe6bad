Superseded by [import-order.md](../import-order.md).

# A file named `10:30:15Z` loaded before `10:30Z`

**Found by** an independent tester (a model), area `client fixes`, from reading.

**How it showed.** Java's `OffsetDateTime` omits seconds that are 0. Files with such names were sorted out of order, and not reported as ambiguous.

**Cause.** `:` precedes `Z` in both the text order and the numeric one. The [check for `17.5Z` before `17Z`](guessed-file-order.md) knew only decimal fractions.

**Fix.** It also takes the seconds of a time, with `:`, `%3A` or, after a `T`, `-` as the separator. Such files are refused if they may remove users.

**Tests.** Three schemes of `FileOrderTest.neverSortsWronglyWithoutReportingIt` and two cases of `reportsNamesThatLeaveTheOrderOpen` failed without the fix.

**Cost.** `T10-30.csv` beside a numbered copy `T10-30-01.csv` is refused too.
