# Versions kept for export plans returned deleted users, stalled saves and exhausted the heap

Found by an independent tester (a model), area `read-fixes2`, in commit 3ff3855, the first [fix of reads beside saves](reads-fail-beside-saves.md). No release has it.

That commit let a plan keep a fork of each range at the next save of its tags, for up to 10 minutes, so that later parts did not get 409.

| What showed | Cause | Fix |
|---|---|---|
| A part had a user whose deletion, suppression or opt-out had been acknowledged before its request | A fork follows no updates | Plans keep nothing. A fork serves only the reads that were running at its switch |
| After 300 plans over 100 ranges, a save took over 30 s, and requests on other tags failed | Each switch made one fork per plan, and scanned all forks for each plan, under a monitor that the event loop needs | One fork per switch for all readers, made outside the monitor. At most 4,096 forks |
| Forks with a limit of 32 MiB held about 200 MB of heap, and a node ended | Each fork has its own map of up to 4,096 operation records, which was charged at its encoded size | A record is charged 128 bytes and twice its encoded name. The limit is a sixteenth of the heap, not an eighth |
| 835 plans with 2,700 tag names each ended a node of 128 MiB | The table of plans was bounded by count, at an assumed few KB each | That table is gone. The names of running reads have a limit of 2 MiB |

**The wrong guess.** A part seemed to be like a later block of a single stream, which also has the state of its start. But a part is a request of its own, and must see every write that was acknowledged before it.
The argument that a fork is fresh holds only for a request that began before the switch.

**Why the export's fix was undone.** Releasing forks at a deletion, or intersecting them with the current known users, would still miss an update of an opt-out tag that the expression subtracts.
Releasing them at any update would leave none in a cluster under load. A sound fix must apply updates to the replaced copy, in every replica and across snapshots and splits. That was not attempted.

**Cost.** A part gets 409 after a save of its tags, as in commit 69a9d54. The clients then start a file or a bitmap again; an export to a stream fails, which is a known issue.
With 4,096 records, a fork is charged over 0.5 MB, so a heap of 1 GiB holds about 110 of them. A count that needs more retries or fails, as in that release.
`VersionLimit` names its reader instead of its tags; no release has that record. A fork's row dictionary is shared with its range and is not charged.

**Tests.** These tests of `TagVersionsInReadsTest` failed before: `aPartAfterASaveNeverHasADeletedUser`, `aPlanKeepsNoVersion`, `readersOfDifferentTagsShareOneVersionPerSwitch`,
`aKeptVersionIsChargedTheHeapOfItsRecords` and `readersAreRefusedWhileTheirNamesFillTheLimit`. Three tests of a part's error are back in their earlier form, with an ordinary expression and no wait.
