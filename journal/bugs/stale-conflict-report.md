Superseded by [forced-recovery.md](../forced-recovery.md).

# A delayed conflict report stopped a rebuilt replica

**Found by** the simulator: seed 2010 at 67890eef, the only failure of 20,000 seeds.

## How it showed

`LIVENESS: range 10 has no leader`. n3 returned with entries that the accepted history lacked. The leader told it so several times, and the network delayed one of these reports by about 3 s.
Meanwhile n3 was rebuilt, and all nodes restarted with `--accept-data-loss` and took a step. The old report then stopped n3 as diverged, although its log equalled the leader's.
Once the others had restarted without the option, n3 stopped them too. No write was lost, and no answer was wrong.

## Cause

A replica acted on `Diverged(isRecipientConflicting=true)` whatever its term. With the option, a stale report used to cost only a second rebuild. Since a replica
[retains a history that has taken a step](option-discards-its-own-history.md), it stopped the replica instead.

The first guess was the wait for [witnesses](replaced-node-returns.md), since all three replicas showed as recovering. A diverged replica shows the same, and the trace had no wait for a witness.

## Fix

A replica ignores such a report if its last committed entry has a later term than the report. The report answers a response that the replica sent in the report's term, so that entry was committed afterwards.
The effect is that of a lost message. A conflict that still exists is reported again at the next contact with a leader of the other history.

The other checks of a conflict already compare terms: appends and snapshot offers of an earlier term stop nothing.

| Rejected | Why |
|---|---|
| Also ignore a report of the same term | Two histories can use one term. The report is then the only evidence that reaches the longer log |
| Ignore old reports that a member has stopped (`isRecipientConflicting=false`) | A stopped replica's term does not advance, so its reports would never count again |

## What remains

A report that is delayed past the rebuild and the recovery of its recipient, with no election in between, can still stop a replica that retains its history. Another restart with the option resumes it. This was not observed.

## Cost

None.

## Test

`AbandonedHistoryScenarioTest.delayedConflictReportDoesNotStopTheRebuiltReplica`.

Four scenarios that tried to delay a real report of the current term did not show what remains. In three, the leader sent no report. In the fourth, only n1 and n2 had the option, and the range had no leader for a reason that was not traced.
`delayedConflictReportOfTheCurrentTermDoesNotStopTheRebuiltReplica`, which is expected to fail, injects such a report instead, after a restart without the option.
