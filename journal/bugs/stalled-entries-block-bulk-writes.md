# Entries from the start of a stall blocked bulk writes to healthy ranges

Left open by the developer (a model) of [the fix for small updates](stalled-ranges-fill-budget.md).

**How it showed.** In a test with a heap of 16 MiB, two ranges admitted 4.5 MB just as their followers stalled. A healthy range of the same leader then refused 200 kB for as long as the stall lasted.

**Cause.** Bulk entries were refused above a sixth of the heap, stalled entries included. A stall is noticed only after a second.

**Fix.** Stalled entries do not count against a bulk entry if the total, with that entry, stays within a third of the heap.

The earlier entry rejected an exemption for two reasons. It "would only move the threshold": but a leader admits at most a sixth of the heap plus one entry before it notices, and an entry has at most an eighth
on heaps from 64 MiB. That is 7/24, so a 24th stays free. It "would admit large entries on a fuller heap": so this rule counts the new entry too, and its limit is below the three eighths that small entries could already reach.

**Cost.** Beside stalled ranges, bulk entries can fill a third of the heap instead of 7/24. An entry that does not fit below it still waits. So do all bulk entries if further ranges stall with the rest,
or if the node holds that much as a follower of other leaders. That is the bound on the heap, and nothing releases an uncommitted entry.

**Tests.** `FollowerBudgetTest.largeEntriesAdmittedAtTheStartOfAStallLeaveMemoryForBulkWrites` and `bulkWritesBesideStalledEntriesEndAtAThirdOfTheHeapAndLeaveMemoryForSmallUpdates` failed without the fix.
I could not show the bug on real processes at commit 003cfac. With five nodes and two stalled disks, another node led the healthy range by the time of the update, in both runs. So only simulated time has checked the fix.
