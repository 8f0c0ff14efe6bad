Superseded by [forced-recovery.md](../forced-recovery.md).

# The operator's step did nothing on a witnessed rollback, and nothing said why

**Found by** the project itself, which listed it as a known issue.

## How it showed

A is missing, and B reboots on an old snapshot with `--accept-data-loss`, as the manual advised. A fourth node has seen B's later position. The range stayed unavailable, and no node logged an error.

## Cause

The option ends the wait only of an *unverified* replica. The witness makes the loss certain, and such a replica needs a leader or the votes of all others. Only the survey after those votes, and the wait after a reboot, logged a cause.

## Fix

A recovering replica without a leader logs its silent voters, that the option does not end the wait, and the remedy: start them, on an empty directory if their data is lost. The manual has that row now.

Ending the wait was rejected. The step exists for a disk that is probably current, and here it certainly is not. The option covers all ranges of a node for 15 minutes, so it would discard acknowledged writes wherever a third
node is only restarting. The empty start is always possible, on any machine, and makes the operator give up that node's data explicitly.

## Cost

None. The errors that clients get do not name this cause.

## Tests

`AbandonedHistoryScenarioTest.stepOnAWitnessedRollbackLogsTheMissingNodeAndTheRemedy`.
