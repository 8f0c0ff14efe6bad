Superseded by [import-order.md](../import-order.md).

# Suffixed hexadecimal counters and mixed times load out of order

**Found by** an independent tester (a model), area `last client fixes`.

**How it showed.** `0003add`, `0005rm`, `000arm` left a removed user in the tag, with exit status 0. Commit 9eed8755 caused that case. `0009add` with `000arm`, `20-51` with `20-51-15`, and `200245Z` with `2003Z` were wrong before it too.

**Cause.** `NamePair` guesses from two adjacent names whether digits are an integer. Each of its last three corrections had a counterexample within the hour. Any pair without a known sign of doubt was trusted in text order: also `xa` and `x10`, `snapshot` and `changes-1`, and `31-01-2027` and `01-02-2027`.

**Fix.** The default is reversed. `NamePair.isAscending` lists the differences that determine an order, and every other pair is refused if one of the files may remove users.
Numbers must be ascending as decimal, as hexadecimal, and as text, which is the order of fractions and of times. Only plain integers, such as 2 and 10, are exempt from the last.
The pair now holds whole names, where it held prefixes. The separate check for hexadecimal counters and the rule for long mixed tokens are gone.

Far more directories now reach the question whether a file may remove users. A file with an invalid header used to count as one that may, which would have hidden its error behind a message about names. It no longer does.

| Other option | Why not |
|---|---|
| Read the files, and refuse only if a pair has conflicting operations | It needs memory for every pair. Above a limit the names would decide anyway, so it adds availability but no safety. Not built |
| Accept words in alphabetical order | `jun` and `jul`, or `remove-1` and `add-2`, would load reversed |
| Refuse random UUIDs and text partitions | Spark, Trino and Flink write them, and the parts of one job have no order |

**Cost.** With an `op` column, directories such as `adds.csv` and `removals.csv` are refused, which 69a9d54 loaded by name. So are KSUIDs, short hashes, and gaps such as `25` and `1000`. As arguments, words load in the order given.

**Limits.** Names cannot show everything: a 12-hour clock, time zones, a two-digit year at the end, and two jobs that appended to one directory. The manual names these.

**Tests.** In `FileOrderTest`, both expected failures pass. `sortsOrReportsGeneratedCountersAndTimestamps` composes 30,000 lists from 18 counters and times, and failed at the fifth before.
A single run with 1.5 million lists found one wrong order in the first version of the fix, `x00602rm` and `x00addadd`, which is now refused. `sortsTheOutputOfCommonTools` guards against needless refusals.
`SourceListTest.acceptsUnorderedNamesAsArgumentsOrWithoutAnOpColumn` covers the remedy.
