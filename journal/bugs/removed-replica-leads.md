Superseded by [forced-recovery.md](../forced-recovery.md).

# An accepted loss continued from a removed replica

Found by an independent tester (a model), area `operator`. Its relatives came from reading, and from the simulator.

## How it showed

n3 fails, and its replica is rebuilt on n4. Later all nodes stop, and n1 and n2 lose their disks. If n3 starts before n4, the range serves the
old content of n3, although n4 has every write.

## Cause

n3 had not learned of its removal. It gave its snapshot to the two empty nodes, and the three won a unanimous election of an obsolete configuration.

## Fix

Before such an election, the candidate [asks every node](../reconciliation.md), and yields to a newer log. Skipping nodes that the directory calls dead was
rejected, since a dead node may hold the newest log.

| Relative | Before | Now |
|---|---|---|
| A learner has the newest log, or the only one | The range stopped as diverged, or had no voter | The learner sends its snapshot |
| The remaining log lacks a move | The removed voter never voted, so nobody was elected | The first entry drops that voter |

## Cost

The recovery waits for every member of the cluster. The log names the missing ones.

## Tests

`DataLossScenarioTest`: `rangeWaitsForItsIntactReplicaInsteadOfARemovedOne`, `rangeContinuesFromALearnerWithTheNewestLog`, `rangeContinuesFromALearnerThatHasItsOnlyReplica`
and `rangeContinuesWithoutAVoterThatALostMoveRemoved`.
