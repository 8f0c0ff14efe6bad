# A drop that waited at the record limit blocked saves of its tags

**Found by** an independent tester (a model), area `heap fixes`. It is a regression of 488c3698.

**How it showed.** While a drop of 32,000 names waited beside an open replace, 6 of 6 saves that read its tags got 429, and so did a drop by prefix.

**Cause.** The drop became a waiter in `TagLockQueue`. No lock blocked it, so `overtakesWaiter` gave it precedence at once, although it could not begin before the replace ended.

**The first fix was removed.** Commit a5d26e48 gave a waiter no precedence while `PendingTagRecords.admitsOperation` refused it. An independent tester (a model), area `last fixes`, then ran 30 to 100 waiting drops that shared a name.
Unrelated updates failed, and counts took 3.8 s: each check scanned all records on the event loop, once per pair of waiters.

**Fix.** The same rule, and `PendingTagRecords` keeps its two sums until the first range's records or registry change. Both are immutable, so their identity shows a change. Sums per step would still have scanned once per poll.

**Tests.** In `PendingTagRecordsTest`, `dropThatWaitsAtTheLimitBlocksNoSaveOrPrefixDropOfItsTags` fails without the rule. `pollsOfConflictingWaitersDoNotScanTheRecords` fails with the rule alone: 22 MB allocated per waiter and second, against a limit of 1 MiB.
On real processes, all saves and the prefix drop got 200 beside a waiting list and a waiting rule. With 100 waiters that shared a name, the slowest of 786 updates took 43 ms.

**Cost.** Conflicting operations can overtake a drop for as long as it is at the limit.
