# An empty disk confirmed a rolled-back one

**Found by** an independent tester (a model), area `recovery-fixes`. It was [first kept as a limit](abandoned-history.md).

## How it showed

C is down, A and B acknowledge a write, and B reboots on an older snapshot. The range waits for A, which starts on an empty directory. The range then served without the write and without an error.
An old file copy on B did the same.

## Cause

A unanimous election admitted one certain loss, and counted an [unverified](rollback-after-reboot.md) or copied replica as sound. But the wait after a reboot exists so that A's log can
contradict B's, and A had none.

## Fix

If one voter has certainly lost state, the *intact* voters must intersect every majority. Otherwise the election asks all nodes, and needs `--accept-data-loss` on one of the range's nodes.
The error and the log name the node and the remedy.

The option turns a certain loss into a suspected one. With it on A alone, B and C would have won without a reconciliation. So an unverified voter beside a suspected one now passes the survey too.

The first version discarded staged replaces at that step, as after two lost disks. A random run then found a committed replace in some ranges only. They now stay unless a majority is damaged, or a reply proves a loss.

Demanding the option only beside an *empty* disk would have kept more cases automatic. But an old or truncated log contradicts B no better than none.

## Cost

Availability. One lost, damaged or visibly old disk, together with a reboot of another node of the range before the repair has ended, needs the operator. A power loss that destroys one disk is such a case.
The step loses nothing then. About a third of the simulator's seeds take it, and the model finds no loss.

## Tests

In `AbandonedHistoryScenarioTest`: `emptyDiskDoesNotConfirmARolledBackOne`, `operatorsStepLosesNothingAfterAPowerLossWithOneLostDisk` and `operatorsStepKeepsARunningReplaceBesideOneLostDisk`.

Tests of the detection of old and damaged disks had stopped the third node by a power cut, and expected service once it returned. They now kill its process, and expect the same. Random runs take the step only for an
unverified replica beside the one that lost state.
