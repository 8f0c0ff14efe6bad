# A drop of idle tags that a range did not stage reported an active tag

Found by the simulator, seed 134, while a developer (a model) checked another fix.

## How it showed

A repetition of a drop with a limit of 0 s returned "not idle". The model took that success for a drop, and a later count did not match.

## Cause

The repetition shared the operation of an attempt that was being aborted. A range answered `NOT_APPLIED`, which is negative, and any reply but 0 was read as a count of active tags. That reply is newer than the last release.

## Fix

A negative reply goes on to the commit, which aborts an incomplete staging and fails the request.

## Other options and wrong guesses

The seed passed without the other fix, which suggested that as the cause. Its two messages were six seconds before the drop, and had changed only the timing.

## Cost

None.

## Tests

`StagedCommitScenarioTest.idleDropThatARangeHasAbortedFailsInsteadOfReportingAnActiveTag`, which failed before the fix.
