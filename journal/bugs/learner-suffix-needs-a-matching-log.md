Superseded by [forced-recovery.md](../forced-recovery.md).

# Three kinds of recovery still dropped acknowledged writes that a learner had stored

**Found by** reading: two by the developer (a model) of [the first fix](survey-ignores-learner-suffix.md), and the third by its reviewer (a model).

## How it showed

In each scenario, a learner has stored an acknowledged write without knowing of its commit, and the voters that had it lose it.

| Recovery | Result |
|---|---|
| Two empty disks and `--accept-data-loss`. The third voter is a former leader with an entry that nobody else has | That entry was applied, and the acknowledged write was gone |
| One voter is missing, and one reboots on a rolled-back disk and gets the option | The write was gone, although a running node had it |
| Two voters start on old copies, without the option | The range continued by itself, without the write |

## Cause

A reply held entries only if they directly followed the candidate's last one, and the candidate took them only after an accepted loss with a complete survey.

## Fix

Every election that passes the gate first moves the candidate's log to the newest one in the replies, by the order of a vote. The sender starts after the last index at which the two logs can match. If the candidate
lacks that entry, it drops those with a higher term, and surveys again.

- A committed entry is never replaced. An entry that conflicts with a newer log was never committed, unless an earlier step abandoned it.
- An entry of a high term would hide the skipped terms that mark a trusted disk, so the candidate skips them again.
- The newest log is chosen by its last entry, not by the part that fits a reply. Two logs could otherwise replace each other without end.

Sending everything after the learner's commit index was rejected: the first 256 KiB may all match, and the next survey would send them again.

## Review of the first fix

It applies no write that was reported as rejected. A leader rejects a write before it appends it, or when it applies it, which every replica repeats alike. All other appended writes end as `unknown`.
Replicas do not diverge: the candidate takes only uncommitted entries after an equal one, and commits them through an ordinary election.

## Wrong guesses

The first scenarios failed with and without the fix, because the learner did not have the write. A leader stops sending to a member whose responses are dropped, and the controller removes a learner that no move explains.

## Cost

One more election attempt, about a second, for each conflicting term. The reply has two new fields; no release has the message.

## Tests

`DataLossScenarioTest`: `learnersEntriesReplaceTheConflictingEntriesOfTheCandidate`, `rebootWaitEndsWithTheAcknowledgedWritesOfALearner` and `twoOldCopiesContinueWithTheAcknowledgedWritesOfALearner` lost their user without the fix.
`UncommittedEntriesTest` covers logs that conflict in several terms. No run on real processes has shown the bug.
