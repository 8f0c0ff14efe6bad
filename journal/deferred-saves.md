# A long save is evaluated outside the apply path

## Problem

A range evaluated a save while it applied the `Stage` entry, for up to the trial's 10 s. [Other updates timed out](bugs/save-blocks-updates.md).

## Options

| Option | Verdict |
|---|---|
| Refuse saves above about a second per range | They are legal, and count correctly |
| Evaluate on a pinned version, and send the members like a replace | The sources would be read later than the point at which updates of the target start to count, so the save would have no single point in time. Hashed and string IDs make the input large |
| Apply later updates, and block every other entry and task until the copy exists | Renewals, imports and checkpoints would stop the updates behind them. A reader that switches a follower's version itself would miss the copy |
| **Stage the copy as a cold tag whose content is computed later** | No entry changes, so it works beside nodes of 0.4.0 |

## Design

If the plan is estimated at over 50 ms, the store retains its version, and stages a cold copy whose first [cold edit](cold-edits.md) is a `DeferredSelection`. Updates of the target follow it in the cold log, like those of any evicted tag.
Each replica runs the selection as bulk work. Whatever reads the copy earlier, such as a checkpoint or a lagging follower's switch, runs the remaining slices itself, so nothing waits for the scheduler.

The leader acknowledges later entries before the `Stage`, whose reply needs the count. A renumbering still repeats the evaluation at once, on its own worker.

The first attempt ran 100 ms of slices in the entry before it deferred. A slice covers a whole span of tiles, which can take seconds, so the estimate decides instead.

## Cost

The result stays on the heap until the next checkpoint, at up to a bit per row, and counts as unsaved edits. Updates copy each tag once while the version is retained.
The save slows down with other bulk work when counts queue.

## What remains

An increment of the target, or a put, during the evaluation waits for the rest of it, with the range's later entries.
At first such an update finished the evaluation itself, under the range's lock and on the only worker of updates. An independent tester (a model), area `storage`, saw counts and other ranges' updates fail for 5 s, which 0.4.0 had served.
The `Applier` now holds that run back (`DeferredSaveTest.incrementOfItsTargetWaitsForALongSaveOutsideARun`).

**The test passed by chance at first.** A slice costs no simulated time, so the save ended about as fast as the next update's acknowledgement, and an unrelated change of the random delays reversed the two by 0.4 ms.
Its bulk slices now take 100 ms each. The assertions are unchanged, and it still fails if the save is evaluated in the entry.
