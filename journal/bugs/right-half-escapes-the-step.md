# A right half that appeared after the operator's step was not reconciled

**Found by** the simulator, in its first [runs with that step on a rolled-back disk](simulator-without-rollback-step.md).

## How it showed

After the missing node had returned, its replica followed the range's leader at the same term and index, with other bounds and data. Nothing stopped the range.

## Cause

The snapshot held a split, but not its commit. The step skipped the terms of the parent, whose next leader committed the split. The right half then started intact, at the term of the split, and
repeated the terms and indexes of its lost history. So no check of a conflict could see one.

## Fix

A right half inherits the parent's term if the parent has skipped terms since the split. Its first election then passes the [reconciliation](abandoned-history.md).

Marking the splits in the trusted log as unverified would have missed one that only the other voter had stored.

## Cost

A replica that applies an old split only after such a step causes one needless election and reconciliation in the right half, of one to two seconds.

## Tests

`AbandonedHistoryScenarioTest.rightHalfOfASplitThatCommitsAfterTheStepIsReconciledToo`.
