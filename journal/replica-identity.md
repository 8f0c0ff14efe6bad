# A vote belongs to a disk and its incarnation

How a node gets its identity is in [node-identity.md](node-identity.md). This file is about the replica group.

## Problem

A vote belonged to a node ID. A new disk inherited it after a "recovery" that only the leader and some witnesses knew of, while the old disk could still use it.
Each fix ([1](lost-state.md), [2](bugs/replaced-node-returns.md), [3](bugs/rollback-after-reboot.md), [4](bugs/cut-link-after-reboot.md)) added a grade of loss, a nonce or a wait, and left a case.
Scenario tests of five cases stayed marked as failing. In two, the old disk formed a majority with a replica that had never reached the replacement, and returned a stale count.
In three, the wait for witnesses, which was meant to prevent that, let one cut link stop a range.

The two groups pulled against each other, because the fact "this disk has replaced that one" travelled outside the log. Kafka's KIP-853 puts it into the log, as a change of voters.
A directory ID does not reveal a block snapshot, so an identity here has a second part, the incarnation.

## Design

[The architecture page](../docs/architecture.md#who-may-vote) states the rules. They were first checked in a breadth-first model of one group: no violation in 7.8 million states of 14 scenarios,
each with at most two elections and four new entries. That model has no splits, snapshots or partial appends, and an election is one step.

`RandomFaultTest` runs the real classes with those things except splits: lost, reordered and truncated appends, snapshots, unsynced writes, moves and demotions, and clones and empty disks
that run beside their predecessors. 5,000 seeds of 20,000 steps pass in each of its five settings. To see whether it can fail, each simplification below was planted as a one-line change.

| Simplification | First failing seed, of 1,000 | Violation |
|---|---|---|
| A rebooted disk keeps its vote | 0 | Stale read |
| One entry replaces the identity | 3 | Stale read |
| A new store votes unanimously | 1 | Stale read |
| A pending voter's new store votes unanimously | 20 | Stale read |
| A third voter enters in one entry | 283 | Divergence |
| A third voter leaves in one entry | 55 | Two leaders in a term |
| A vote is granted again to the same replica ID | 469 | Two leaders in a term |
| The leader keeps a member's progress when another identity answers | 8 | Stale read |
| An unnamed follower infers a commit | 44 | Divergence |

The last three are not in the model. The last one concerns [the commit in one round](one-round-commit.md): the leader's condition is meant for the named identity, but a clone may receive it.

## Where the code differs from the first design

| First design | Now | Why |
|---|---|---|
| Every message and `votedFor` carry an identity | Only the three responses do. A vote is bound to the candidate's random ballot, in memory | A ballot already tells two clones apart. A restarted voter repeats no grant, which costs at most one attempt |
| A damaged replica's tombstone keeps a new store ID | The snapshot that rebuilds it draws one | No format change, and no stored ID that a rollback could bring back. A node that gets a range back right after giving it away also draws one, which is harmless for a learner |
| Any new replica but a right half takes the node's store ID | After a missed split it takes that of the pre-split replica around it | Found by the simulator, in 1 of 2,900 seeds. A clone had made the node take a new store ID, while its settled replicas kept the old one. Much later it missed two splits, so the inner range looked like a new disk, and the reboot of another node stopped it for good. A rebuilt replica had the same effect |
| A learner gets all entries | It gets committed ones only | A learner cannot campaign. With an entry that the rebooted voters had not synced, it would refuse every unanimous election that needs it, for good. Found on paper, for the only voter and for a demoted one |
| The demoted voter is promoted again "at once" | Only while a quorum is in sync | Found by the first unit test. The stopped node came back before the leader had stepped down, the leader appended the promotion without a quorum, and the next election needed the dead node |
| The leader demotes at its own stop | The stopping replica names the absent voter in each response | The stopping node may be a follower. If it leads, its successor would promote the voter again before the process has exited. A flag in the responses needs no timer and survives the transfer |
| Only the third voter enters as pending | The second does too | Otherwise it could elect together with an empty first disk before the first voter has stored the promotion. Not modelled, but it costs only one entry |
| A winner names every granting identity | A winner by quorum names only its own | An empty disk that happened to grant early would get the vote before it has caught up |

## When to demote

From feature version 2 on, the same rule mostly leads to a [handover of the anchor](anchor-handover.md) instead, which serves both orders of return.

While B stops, C is silent. With a demotion, the range serves again when B returns, even after a reboot, and C cannot stand in for B. Without one, it serves when C returns, and a rebooted B does not help.
No rule gives both: a rebooted B and a clone of A could elect in the configuration of two, while A and C elect in that of three. So the stopping node must guess who returns first.

| Rule | Result |
|---|---|
| C has been silent for 30 s (the first version) | On five real processes, a node was killed just before a rolling replacement of containers. Its ranges stayed down for the 60 s observed. A second stop within 30 s of a node's own start did the same |
| Wait at SIGTERM until the 30 s are over | Not built. It exceeds Docker's 10 s and the local launcher's, and every stop of a cluster with a recent failure would take that long |
| C is silent now | Not built. "Stop two nodes, start the first" would leave a running majority without service, and so would a start of two nodes after a sequential stop of the cluster. Both worked before |
| **C is silent for 3 s, unless it announced an orderly stop in the last 30 s** | A crash is taken for a failure, and a stop for a restart. The stop asks each voter for a frame, so it costs one round trip if all run, and at most 3 s more after a crash |

With the chosen rule, the same rollout had 0 wrong answers in 352 checked reads, and a longest gap of 5.4 s, in one run on a busy machine. The nodes took 4.0 to 5.6 s to start.

The chosen rule guesses wrongly in two cases, and both end when the missing node starts. C crashes, B is stopped and stays away, and C returns. Or C is stopped and stays away, and B is stopped within 30 s and reboots.
Silence is measured per node, not by the leader role, which forgets it at each election.

## Wrong guesses

- **A silent node is unreachable.** The first version of the transfer for cut links moved the leadership away from a leader that was sending a snapshot, in five tests. A node without replicas
  sent it no frames, but answered the follower. A node now answers any peer's frame if it has sent none for 1.5 s.
- **The leader can name a stalled disk.** It sees pre-votes granted and votes missing, which took a set of "stored votes" before. The node with that disk knows it, and now reports it itself.
- **Balancing is safe once 90% of the ranges have reported.** With other timing, a restart of all nodes moved a range in 2 of 12 seeds, as it did before this change in two others. The nodes of the last 8% looked underloaded.
  The balancer now waits eight rounds after the reported share has risen.

## Cost

- A reboot takes two entries per range. A range grows to three voters with two more entries than before.
- **One case is less available than before.** If one of two voters loses its disk while the promotion of a third is unsettled, which takes one round trip, the range needs `orthant recover`.
  A rule for it would have to know why a voter is pending, and need a further state.
- A read reply has four identities per evaluated range, and no longer a report of disk positions. For 16 ranges, random identities instead of zeros took it from 1,205 to 2,295 bytes, and encoding plus decoding from
  16.7 to 19.6 and from 14.1 to 16.5 µs, in two alternating runs of 300,000 on a busy machine. What the removed report cost was not measured. An evaluation could omit a descriptor that its caller has.
- The switch removed 1,323 lines of the main code and added 1,074, with the orderly stop, cut links and the decoders of old records.
