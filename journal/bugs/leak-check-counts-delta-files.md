# The simulator reported delta files as a leak

**Found by** the simulator: seeds 9354 and 13834 at commit 003cfac3.

## How it showed

After an accepted loss, a node had 34 files for 11 replicas. The fear was that unused files keep deleted users.

## Cause

The check was wrong. It allowed two files per replica and eight more, but a replica may have a base file and eight delta files. In both runs, every segment file belonged to a replica's image, at most five to one.
When the runs continued for 45 simulated minutes, every replica had one file and no deleted user.

## Fix

The check now fails on a single segment file that no replica's image names, which the sum had hidden. It also fails on a tenth file of one replica, or a ninth log file. The product is unchanged.

## Test

`LeakCheckTest.oneSegmentFileOfNoReplicaIsALeak`. Both seeds run unchanged up to the check, and pass it at once.
