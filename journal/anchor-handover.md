# An orderly stop hands over its anchor

## Problem

B gets SIGTERM while C is silent and A runs. If B reboots, its admission needs C. So release 0.4.0 [demoted C first](replica-identity.md#when-to-demote), which had to guess who returns first. The demotion caused:

- the [removal of C by repair](bugs/repair-removes-demoted-voter.md), and an outage through a [stale report](bugs/stale-absence-report.md);
- [a running majority without service](bugs/demotion-stops-running-majority.md), whenever C returned before B;
- a [silent loss](bugs/demotion-opens-two-voter-loss.md) in clusters of any size, which the simulator had been changed to avoid.

No change of the configuration serves both orders of return. The handover changes none: B lends A the proof that its disk is current.

## Design

[The architecture page](../docs/architecture.md#who-may-vote) has the steps. At most one copy of an incarnation's anchor exists, in B, in a message or in A, and only a process whose log contains its position may use it.
So at most one process acts under that identity, with all that it has promised, which is Raft's own assumption. A copy or a rollback of either disk has no anchor.

| First design | Now | Why |
|---|---|---|
| B "acknowledges nothing more" | B takes a temporary incarnation ID, and sends no Raft messages | Reads are attested outside Raft's messages. Under an identity that no configuration names, nothing of B counts, by the rule that was tested already |
| The start asks the holder, and counts as a reboot without an answer | The start does not wait. The process resumes the old incarnation whenever the answer arrives | Counterexample on paper: C is down, B and A are stopped, B starts, and A starts a minute later. Nothing has rebooted, yet the range would wait for C. Waiting for the holder without a limit would keep B from `orthant recover` |
| The handover replaces the step of the demotion | It is the last step, after the drain of requests | Without C, the requests in progress need B's acknowledgements |
| The demotion goes | It stays at feature version 1, and when every running peer is stopping too | A node of 0.4.0 keeps no anchor, and a dead node holds the version at 1. Two nodes that are stopped together would lose each other's anchors at their reboots. B waits 250 ms for such a peer's notice |
| Any stop beside an absent voter hands over | Only if every range of B has exactly A and C as its other voters, as in a cluster of three. Otherwise B demotes | The anchor stands for all of B's ranges, so the handover [stopped ranges without C](bugs/handover-stops-other-ranges.md) |
| The holder stores it under B's identity | Under a random deposit ID | A delayed request, or an old copy of B's disk, would otherwise take the anchor of a later stop |
| The holder returns it once | It repeats the answer to the same run ID | A lost reply would cost the anchor |
| | A holder that gets SIGTERM first waits for a deposit that it has granted | Otherwise two stops a few milliseconds apart would turn a plain restart into a reboot |

The file `anchor-holder` is never deleted. A stale one costs a few requests after a later reboot, and a deletion could race with the next stop's write.

Going back from the temporary incarnation to the old one equals a replaced machine that is admitted anew. A range that has admitted the temporary one meanwhile admits the old one again, in two entries.
The process does not go back if no replica is named under the old one, or if a range that names the temporary one has a silent voter.

**Rejected: the holder keeps the anchor in its data directory.** It would survive the holder's reboot, but two restored snapshots would then vote without C. It would not help either when the holder is stopped next, since nobody keeps that node's own anchor.

## Cost

- **One case is less available than in 0.4.0.** C is down, B is stopped, and A reboots before B is back. The range then waits for C, or needs `orthant recover`, which loses nothing. With the demotion, A and B elected unanimously.
  That includes shutting down the machines of a cluster with a dead node one after the other. SIGTERM to both at the same moment still demotes.
- A crash of B or A in the round trip of the deposit or of the return loses the anchor. B's start then counts as a reboot.
- From the handover to the return, B's own anchor no longer reveals a rollback of its disk. That counts as a reboot, unless a witness reveals it.
- Such a stop takes at least 250 ms, and two more fsyncs. Counts and updates run no new code, except one boolean test per Raft message.

## Checks

The numbers below are from before the restriction to nodes whose ranges have the same voters.

The simulator's rounds with several losses have orderly stops again, and keep their predecessors. A third of the random stops demote. A new scripted round lets a node and its clone ask for one anchor,
and every round ends with the check that no two processes share an incarnation ID. An excluded node must again exit if it has a replica, or if its seeds name a participant.

| Check | Result |
|---|---|
| Seeds 1 to 2,100, before a rebase onto other fixes | All pass. They had 1,634 random orderly stops, 261 rounds with a stop beside a dead node, and 69 of the new round |
| The ten `identity-*` bugs that seeds found before | All are found by seed 8 |
| Four new planted bugs, `identity-handover-*` | `AnchorHandoverScenarioTest` fails with them. They were not run against seeds |
| Three real processes under a checked load, with four orderly reboots beside a dead node | No violation |

**A mistake that the simulator could not see.** In the rebase, the handover landed behind a step of `Node` that ends the event loop, so every real stop waited 7 s and handed over nothing. The simulator restates those steps.
The run on real processes showed it, and `NodeIdentityTest.nodeThatStopsBesideAnAbsentVoterKeepsItsVotesAcrossAReboot` now runs the real ones.
