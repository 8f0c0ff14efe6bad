# An oversized range of release 0.1.0 had no way back

Noticed by a developer (a model) while fixing [the stall on wide ranges](wide-dense-range.md).

**How it showed.** Release 0.1.0 holds 2.2 billion consecutive users in one range. This version has tiles for 2.1 billion. It rewrote the log, which release 0.1.0 then refuses, before it replayed the entries that it cannot apply.

**Cause.** Leaders enforce the limit of rows when they admit an entry. Release 0.1.0 had no such limit, and the start trusted its files and entries.

**Fix.** On a directory of format 1, `ReplicaLoader` counts the dense chunks of each replica's files and of its log entries. Above 32,256 it refuses the start, and changes no stored data.

**Wrong guesses.**
- Checking the segment files suffices. Runs are so small that all 34,000 chunks of the test were still in the log.
- A split before the upgrade suffices, as the changelog said. Release 0.1.0 saves only the right half at once. A left half without files stays in the log as the whole range
  until its entries are four log files old, which by that release's code takes 20 to 40 minutes. The message therefore asks for an hour.

**Cost.** The conversion reads the known users twice. A range with a few chunks above the limit, whose IDs could have been listed, is refused too.

**Test.** `MigrationLimitsTest.oversizedRangeIsRefusedBeforeTheLogIsRewritten`, on archives that release 0.1.0 wrote. The case in the log failed before the fix.
