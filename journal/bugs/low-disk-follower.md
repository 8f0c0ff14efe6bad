# Followers with a nearly full disk blocked every write of their range

Found by an independent tester (a model), area `durability`, on real processes. One in the area `operator` found the hanging restore.

## How it showed

The leader had enough free space and both followers had not. One update of 100,000 users got 504, and so did every later write, including the
drops that would have freed space. All replicas were listed as in sync, and no log said anything. A restore onto a nearly full disk never ended.

## Cause

Followers passed entries through the leader's admission rule. Dropping an entry is backpressure only if the reason passes by itself.
The leader knew nothing of their disks. A low disk was also reported as a passing overload, which a restore repeats without limit.

## Fix

- A follower no longer looks at its disk. A node near a limit tells the other members of its ranges (`LimitExchange`), and a leader admits by the
  strictest of its live members. The report covers the disk, the producer tables and the tag names. It is a message of its own, which healthy nodes never send.
- The refusal has its own outcome. Drops are exempt at any size. Clients still get 429, with a message that names the disk; the node logs it; a restore fails with it.
- The same mistake: `SnapshotReceiver` ignored the free space, so a repair could fill a disk and stop its node. A transfer now starts only if half of the threshold stays free.

## Cost

One nearly full disk refuses the bulk writes of all its node's ranges. Before, they succeeded while two other disks had space, and the third replica
silently stopped following. Stopping or draining that node lifts the refusal. A follower of commit 69a9d54 sends no report, and behaves as before.

## Tests

`FollowerBudgetTest`, whose three cases on disks fail without the fix, and `LargeRequestScenarioTest.bulkUpdateNamesTheDiskThatRefusesItWhileALargeDropSucceeds`.
`BackupWorkerTest` checks that this error ends a restore; it runs no whole restore.
