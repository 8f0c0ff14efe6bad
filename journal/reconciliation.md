Superseded by [forced-recovery.md](forced-recovery.md).

# Reconciling a range that has lost committed entries

## Problem

`--accept-data-loss` made a range continue from an older log, and changed nothing else. But other ranges and nodes had derived values from
the lost entries, and these did not go back. Five bugs came from that, and in each, writes *after* the recovery were lost. A cluster that is copied to new disks at
different instants reaches the same states without the option.

| Value that does not go back | Where it is | Effect | Now |
|---|---|---|---|
| Bounds | Routes, right halves, tombstones | [Overlapping ranges](bugs/lost-split.md) | The range repeats the split |
| Generation | Routes, the controller | The range is never current, so nothing repairs or splits it | Raised above all known ones |
| Term | Routes, the controller, versions of members | Its reports and leader hints are ignored | Raised before the election |
| Members | Replicas of a later configuration | [A removed replica wins](bugs/removed-replica-leads.md) | The newer log wins |
| Removals | Tombstones | A voter never votes, so nobody is elected | The voter is dropped |
| Next replica ID | Tombstones | A node refuses the snapshot of a new replica | Raised |
| Operation IDs | All other ranges, running coordinators | [Ignored saves and drops](bugs/reissued-operation-ids.md) | The first range skips 2^24 IDs |
| Resolved operations | The first range | [Stale staged copies](bugs/stale-staged-copy.md) | Discarded |
| Records of switched tags | All other ranges | `tag_incomplete` until the next operation | An empty operation follows |
| Metadata version | Every directory | [Ignored revocations](bugs/ignored-metadata.md) | An offset, and the newest copy is adopted |
| Restore epochs | All other ranges | A partly loaded range is opened as restored | The attempt fails with `conflict` |

Two values go back without harm. A producer's sequences return to the state of the data, so a retry applies again where it was lost. The range's
clock only delays expiries.

## Options

| Option | Verdict |
|---|---|
| Each consumer detects a lower value and repairs it | Every detection has a window with wrong answers, and eleven sites would need one. Kept only as a second defense |
| Allow only reads and backups after the option | The reads were wrong too |
| Elect as before, keep the range closed, and open it with a later entry | Needs a closed state in every path. Worse, a removed replica would already have a higher term than the intact one, and overwrite it |
| Ask first, and reconcile in the first entry of the term | Chosen |

The chosen design needs no closed state. A range without a leader serves nothing, and a recovering replica attests nothing before it has
committed the first entry of the term. So no read and no write can come between the election and the reconciliation, and a crash
before that commit leads to the same election again.

## The protocol

1. An election passes the `RecoveryGate` unless it has a majority of intact voters, or one intact voter of two. The first election after the operator has vouched for a disk
   [passes it too](bugs/abandoned-history.md), with the nodes that answer.
2. The candidate's node asks **every** node for its replicas, tombstones, routes, metadata and evidence of operations. The range's own members do
   not suffice, since an old log does not name the nodes that hold its successors. Replies add the nodes that they know.
3. A replica with a newer [committed entry](bugs/survey-ignores-unapplied-entries.md) wins. It sends its state, because it may be a learner. The candidate also takes its [uncommitted entries](bugs/survey-ignores-learner-suffix.md).
4. Without the option, any proof of a lost split, move or operation stops the range. That is the copy at different instants.
5. Otherwise the first entry is a `Reconcile`. Its margins cover what no reply shows, such as an operation ID that only a running coordinator has. With the option, the values also
   [follow the clock](bugs/second-accepted-loss.md).

Replicas without a leader cannot apply the ends of their logs, so both sides decode those entries. Comparing only applied
states would report losses in a consistent copy.

A step that does nothing now says so (`TagStep.NOT_APPLIED`), and a revocation reads its result. So a rollback that nobody detects gives errors there.

## Wrong guesses

- **Raising `completedId` in the reconciled range** was to make lost tags readable. A query compares with the lowest value of all ranges, so it needs a
  real operation, which the registry repeats until every range has it.
- **Comparing intervals of operation IDs** gives false alarms: in a copy, the first range may already have skipped its IDs. The evidence lists IDs instead.
- **Routes tell which voters were removed.** In 1 of the first 50 random runs, only the removed node's tombstone knew. It now answers vote requests.
- **Some voter is always left.** In another of those runs, a learner had the only replica of a right half. A learner without a leader now offers its snapshot.

## Cost

- Such an election waits for every member of the cluster, also for one that holds nothing of the range. That includes the start of a copied cluster,
  and a full restart on a file system without birth times. A node that is gone must be removed, or started empty.
- `Reconcile` is a new command of log format 3. Nodes of 69a9d54 do not answer the survey, so none that runs receives it ([one did](bugs/operator-step-ends-old-node.md)).
- With the option, a replace that is staged in the range is discarded there, even if it was complete.

## What remains

- A request that committed before the loss, and is repeated with the same sequence afterwards, gets 200 although a range may lack it.
- A node that joined after the newest remaining directory was written is not waited for. The margins make its replicas obsolete when it returns.
