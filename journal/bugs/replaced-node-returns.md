Superseded by [replica-identity.md](../replica-identity.md).

# A replaced node's old process formed a second majority

Found by an independent tester (a model), area `operator`.

## How it showed

n2 hangs, and the operator starts n2 on an empty directory at a new address. `safe-to-stop n3` agrees, and n3 stops. n1 and the new n2 acknowledge a write, and become unreachable.
n3 starts and the old n2 resumes. These two elected a leader, answered about 2,200 counts without the write, and acknowledged another. When all met, the replacement exited and the range stopped as diverged.

If n3 had run for some seconds longer, there was no election, but counts were still stale for 0.3 s.

## Causes

1. A [recovery](../lost-state.md) proved that the leader holds all that the old disk had promised. It assumed that the old disk promises nothing more. Only a witness of the new disk makes that true, and n3 became
   one up to 2 s after the recovery had ended, or never if it could not reach the replacement.
2. Only Raft frames carried a witness's evidence. A read combined the attestations of n3 and the old disk before the first frame had arrived.
3. The old process learned of the record with the new address, took that for its own move, and issued a higher record. The replacement then [lost](stale-peer-stops-replacement.md).

## Fix

**Witnesses first.** A recovering node asks the other voters to fsync its position. Its replica echoes no round until it has the leader's committed configuration, and until a quorum of that configuration's other voters,
or all of them, have confirmed. The leader counts it, and grants the end of its recovery, only after that echo. This also holds after a unanimous election.

| Voters | Witnesses | Voters besides the node that may be no witness | Further voters in a majority with the old disk |
|---|---|---|---|
| 2 | 1 | 0 | 1 |
| 3 | 2 | 0 | 1 |
| 4, during a move | 3 | 0 | 2 |
| 5 | 3 | 1 | 2 |

So every majority with the old disk has a witness. Each of its frames carries the position, which the old process checks before any message in that frame. It is then recovering, and can count again only by the same
rule, which supersedes the replacement. A recovering winner of a unanimous election needs no request: each voter has fsynced its position with the vote.

**Reads carry the evidence.** A reply with attestations has a `DiskReport`: the node's position and gaps, and one position of each other member's latest disk. The round ignores the attestations of a node whose report lacks
a position that another reply names. That position changes only with a peer's boot or jump. The latest one would be ahead of an honest attestation whenever a write falls between two replies.

**A process that was listed and then replaced issues no record.** It exits at the first notice from a peer that reaches the replacement.

## Rejected, on paper

| Option | Why not |
|---|---|
| Refuse a member's former address | The new disk may have the old address, and the directory is not stored before the recovery ends |
| Drop appends until the witnesses have confirmed | An old configuration may name dead voters, and only appends update it |
| Accept appends, but report a lower match index | The leader then never streams an uncommitted configuration |
| Exit on learning of a newer record | A node that moves and soon moves back would stop, with no second process |

## What remains

- Positions travel only directly. A voter that joins later is no witness until a frame of the replacement has reached it. With a working link that takes a second or two.
  Relaying positions through the leader was not tried: a newer position erases a peer's evidence of a rollback, and the rule that [protects that evidence](../lost-state.md#evidence-of-a-rollback) holds per pair of nodes.
- A learner asks for witnesses but does not wait for them. The first version waited, and `CutRepairTargetTest` showed that one cut link then prevents a repair for good. So the same gap exists for a node that is replaced
  while it is the target of a move, and a voter that it never reaches. `ReplacedMoveTargetScenarioTest` shows a stale count, and none without the cut link.
  It needs an old disk that had ended its own recovery as a learner. A first version of the test copied the disk earlier, and no majority formed.
- A node of 69a9d54 does not wait for witnesses, counts a recovering follower early if it leads, and sends and checks no report. As a witness, it confirms up to a second before its fsync.
- If the replacement stays unreachable until the controller has listed the old process again, or the old process restarts after it has learned of the replacement, the replacement is the one that exits. The old disk has then recovered first.

## Cost

Availability. A recovering voter, also after a reboot, needs a link to both other voters and an fsync of each, where it needed only the leader's links. Two rebooted followers that cannot reach each other
leave their range without commits. A recovery takes one more round trip and fsync. Frames and read replies have optional fields of some tens of bytes; the effect on throughput was not measured.

## Tests

`ReplacedNodeScenarioTest`, and `DuplicateGuardTest.replacedProcessDoesNotOutrankItsReplacement`.
