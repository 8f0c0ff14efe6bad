package io.orthant.testkit.simulator;

import static io.orthant.testkit.simulator.Scenario.RIGHT_HALF;
import static io.orthant.testkit.simulator.Scenario.RIGHT_RANGE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.raft.RaftMessage;
import io.orthant.server.ExpectedToFail;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.replica.protocol.ReplicaMessages;
import io.orthant.server.replica.protocol.ReplicaMessages.Envelope;
import io.orthant.server.replica.protocol.ReplicaMessages.SnapshotOffer;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.Write;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The defects that other range-partitioned stores had around moves and routing. */
class MoveScenarioTest {
    private final Scenario scenario = new Scenario();
    private final SimulatedNode leader = scenario.getNode("n1");
    private final SimulatedNode target = scenario.getNode("n4");

    @AfterEach
    void checkData() {
        scenario.healAndCheck();
    }

    @Test
    void aReplicaThatReturnsToANodeHasANewId() {
        int oldReplicaId = scenario.getNode("n3").findReplica(0).attest().replicaId();
        scenario.moveReplica(0, "n3", "n4");
        scenario.moveReplica(0, "n4", "n3");
        scenario.cluster.waitUntilRecovered();
        assertThat(scenario.getNode("n3").findReplica(0).attest().replicaId()).isGreaterThan(oldReplicaId);
    }

    @Test
    void aStoppingNodeTransfersItsLeadership() {
        AtomicBoolean isTransferred = new AtomicBoolean();
        leader.findCore().transferLeaderships(() -> isTransferred.set(true));
        assertThat(isTransferred).isFalse();
        scenario.runForMillis(250);
        assertThat(isTransferred).isTrue();
        assertThat(scenario.cluster.findLeader(0)).isNotNull().isNotSameAs(leader);
        leader.getMachine().cutPower();
        scenario.updateInterval(IdInterval.ALL);
    }

    @Test
    void nothingKeepsARemovedReplicaAndItsFilesReachable() {
        WeakReference<LocalReplica> removed = new WeakReference<>(leader.findReplica(0));
        scenario.countInterval(IdInterval.ALL);
        scenario.moveReplica(0, "n1", "n4");
        scenario.runForMillis(10_000);

        System.gc();

        assertThat(removed.get()).isNull();
    }

    @Test
    void aTombstoneRefusesTheOldSnapshotAfterARestart() {
        scenario.moveReplica(0, "n3", "n4");
        SnapshotOffer offer = scenario.listMessagesTo("n4", SnapshotOffer.class).getLast();
        scenario.moveReplica(0, "n4", "n3");
        scenario.simulation.waitUntil(() -> target.findReplica(0) == null, Scenario.TIMEOUT);
        scenario.runForMillis(100);
        target.getMachine().cutPower();
        target.start();
        scenario.runForMillis(2000);
        int requestCount = scenario.listMessagesTo("n1", ReplicaMessages.ChunkRequest.class)
                .size();
        scenario.replayMessage("n1", "n4", offer);
        assertThat(scenario.listMessagesTo("n1", ReplicaMessages.ChunkRequest.class))
                .hasSize(requestCount);
        assertThat(target.findReplica(0)).isNull();
    }

    @Test
    void aPromotedLearnerVotesBeforeItKnowsOfItsPromotion() {
        AtomicBoolean isPromoted = new AtomicBoolean();
        scenario.dropEnvelopes((senderNodeId, receiverNodeId, envelope) -> {
            if (envelope.message() instanceof RaftMessage.Append append
                    && append.entries().stream()
                            .anyMatch(entry -> entry.configuration() != null
                                    && entry.configuration().getVoterCount() == 4)) {
                isPromoted.set(true);
            }
            return isPromoted.get() && senderNodeId.equals("n1") && receiverNodeId.equals("n4");
        });
        scenario.beginMove(0, "n3", "n4");
        scenario.simulation.waitUntil(isPromoted::get, Scenario.TIMEOUT);
        scenario.runForMillis(100);
        assertThat(target.findReplica(0)
                        .getDescriptor()
                        .configuration()
                        .findMember("n4")
                        .isVoter())
                .isFalse();
        leader.getMachine().killProcess();
        scenario.updateInterval(IdInterval.ALL);
    }

    @Test
    void aNewLeaderThatHasCommittedNothingAnswersWithEveryAcknowledgedWrite() {
        // n2 gets the entries as if the leader had not fsynced them yet, and never hears of their commit.
        scenario.rewriteEnvelopes((_, receiverNodeId, envelope) -> {
            if (!receiverNodeId.equals("n2") || !(envelope.message() instanceof RaftMessage.Append append)) {
                return envelope;
            }
            RaftMessage early = new RaftMessage.Append(
                    append.term(),
                    append.previousIndex(),
                    append.previousTerm(),
                    append.entries(),
                    append.commitIndex(),
                    0,
                    append.retainIndex(),
                    append.round(),
                    append.isHeartbeat());
            return append.entries().isEmpty()
                    ? null
                    : new Envelope(envelope.rangeId(), envelope.senderId(), envelope.recipientId(), early);
        });
        scenario.updateInterval(IdInterval.ALL);
        leader.getMachine().killProcess();
        scenario.dropEnvelopes((senderNodeId, _, envelope) -> envelope.rangeId() == 0
                && (envelope.message() instanceof RaftMessage.Append
                        || (senderNodeId.equals("n3") && envelope.message() instanceof RaftMessage.VoteRequest)));
        LocalReplica successor = scenario.getNode("n2").findReplica(0);
        scenario.simulation.waitUntil(successor::isLeader, Scenario.TIMEOUT);
        assertThat(successor.attest().commitIndex())
                .isLessThan(scenario.getNode("n3").findReplica(0).attest().commitIndex());
        scenario.countInterval(IdInterval.ALL);
    }

    @Test
    void aStaleSnapshotKeepsTheEntriesThatAFollowerHasMatched() {
        scenario.moveReplica(0, "n3", "n4");
        SnapshotOffer offer = scenario.listMessagesTo("n4", SnapshotOffer.class).getLast();
        scenario.simulation.getNetwork().isolateNode("n2");
        scenario.updateInterval(IdInterval.ALL);
        long commitIndex = target.findReplica(0).attest().commitIndex();
        scenario.dropEnvelopes((_, receiverNodeId, envelope) -> receiverNodeId.equals("n4") && envelope.rangeId() == 0);
        scenario.replayMessage("n1", "n4", offer);
        assertThat(target.findReplica(0).attest().commitIndex()).isEqualTo(commitIndex);
        leader.getMachine().killProcess();
        scenario.simulation.getNetwork().healLinks();
        scenario.countInterval(IdInterval.ALL);
    }

    @Test
    void anFsyncOfReplacedEntriesDoesNotAcknowledgeTheirReplacements() {
        leader.getMachine().getDisk().setSyncLatencyNanos(4_000_000_000L);
        scenario.simulation.getNetwork().isolateNode("n1");
        UpdateBatch batch = new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, "lost", IdSet.of(1))
                .build();
        for (int sequence = 0; sequence < 8; sequence++) {
            leader.findReplica(0)
                    .proposeWrite(
                            new Write(IdInterval.ALL, "lost", sequence, new Operation.Update(batch.getBytes())),
                            (_, _) -> {});
        }
        scenario.runForMillis(3500);
        scenario.updateInterval(IdInterval.ALL);
        SimulatedNode successor = scenario.cluster.findLeader(0);
        long commitIndex = successor.findReplica(0).attest().commitIndex();
        scenario.simulation.getNetwork().healLinks();
        scenario.getNode(successor.getNodeId().equals("n2") ? "n3" : "n2").pause();
        scenario.clients.beginUpdate(IdInterval.ALL).sendAttempt(successor, Duration.ofSeconds(2));
        // The old fsync ends within this time, and the next one does not.
        scenario.runForMillis(3000);
        assertThat(successor.findReplica(0).attest().commitIndex()).isEqualTo(commitIndex);
        leader.getMachine().cutPower();
    }

    @Test
    void noCountFailsWhileAllReplicasOfARangeMove() {
        for (List<String> step : List.of(List.of("n1", "n4"), List.of("n2", "n5"), List.of("n3", "n1"))) {
            CompletableFuture<Void> move = scenario.beginMove(0, step.get(0), step.get(1));
            while (!move.isDone()) {
                assertThat(scenario.simulation.awaitResult(scenario.clients.sendCount(
                                scenario.getEndpoint(), IdInterval.ALL, Duration.ofMillis(200))))
                        .isTrue();
            }
            assertThat(move).isCompleted();
        }
    }

    @Test
    void anOlderGenerationDoesNotReplaceARoute() {
        RangeDescriptor unsplit = leader.findReplica(0).getDescriptor();
        scenario.splitRange(RIGHT_RANGE_ID);
        scenario.countInterval(IdInterval.ALL);
        ClusterView view = scenario.getEndpoint().findCore().getView();
        view.learnRoute(unsplit, "n1");
        assertThat(view.findRoute(RIGHT_HALF.firstId()).getInterval()).isEqualTo(RIGHT_HALF);
    }

    @Test
    void anIdleRangeElectsALeaderWithoutARequest() {
        scenario.simulation.runFor(Duration.ofMinutes(5));
        leader.getMachine().cutPower();
        scenario.runForMillis(3000);
        assertThat(scenario.cluster.findLeader(0)).isNotNull();
    }

    @Test
    void readsWritesAndRestartsNeedNoController() {
        target.getMachine().killProcess();
        scenario.getNode("n5").getMachine().killProcess();
        for (String nodeId : List.of("n1", "n2", "n3", "n6")) {
            scenario.getNode(nodeId).getMachine().cutPower();
            scenario.getNode(nodeId).start();
        }
        scenario.updateInterval(IdInterval.ALL);
        scenario.countInterval(IdInterval.ALL);
        assertThat(scenario.cluster.findLeader(RangeDescriptor.SYSTEM_RANGE_ID)).isNull();
    }

    @Test
    void aRestartedFollowerAsksTheOtherFollowerForEvidenceOnceItIsReachable() {
        scenario.simulation.getNetwork().cutLink("n2", "n3");
        scenario.simulation.getNetwork().cutLink("n3", "n2");
        scenario.getNode("n2").getMachine().killProcess();
        scenario.getNode("n2").start();
        scenario.runForMillis(3000);
        leader.pause();
        int replyCount =
                scenario.listMessagesTo("n2", ReplicaMessages.RaftFrame.class).size();
        scenario.simulation.getNetwork().healLinks();
        scenario.runForMillis(200);
        assertThat(scenario.listMessagesTo("n2", ReplicaMessages.RaftFrame.class))
                .hasSizeGreaterThan(replyCount);
    }

    @Test
    void aRestartedReplicaAttestsEntriesWhoseCommitItMayHaveLost() {
        long commitIndex = leader.findReplica(0).attest().commitIndex();
        scenario.simulation.getNetwork().isolateNode("n1");
        scenario.clients.beginUpdate(IdInterval.ALL).sendAttempt(leader, Duration.ofMillis(50));
        scenario.runForMillis(100);
        leader.getMachine().killProcessAndLoseUnsyncedWrites();
        leader.start();
        scenario.runForMillis(2000);
        assertThat(leader.findReplica(0).attest().commitIndex()).isGreaterThan(commitIndex);

        leader.getMachine().cutPower();
        leader.start();
        scenario.runForMillis(2000);
        assertThat(leader.findReplica(0).attest()).isNull();
    }

    @Test
    void aCountDoesNotWaitForAPausedLeader() {
        scenario.countInterval(IdInterval.ALL);
        leader.pause();
        assertThat(scenario.simulation.awaitResult(
                        scenario.clients.sendCount(scenario.getEndpoint(), IdInterval.ALL, Duration.ofMillis(100))))
                .isTrue();
    }

    @Test
    @ExpectedToFail(reason = "a moving range has four voters", message = "update with two of the three old voters")
    void aMovingRangeServesWithoutItsNewNodeAndOneOther() {
        AtomicBoolean isPromoted = new AtomicBoolean();
        scenario.dropEnvelopes((_, receiverNodeId, envelope) -> {
            if (envelope.message() instanceof RaftMessage.Append append
                    && append.entries().stream()
                            .anyMatch(entry -> entry.configuration() != null
                                    && entry.configuration().getVoterCount() == 4)) {
                isPromoted.set(true);
            }
            return isPromoted.get()
                    && envelope.rangeId() == 0
                    && List.of("n2", "n4").contains(receiverNodeId);
        });
        scenario.beginMove(0, "n3", "n4");
        scenario.simulation.waitUntil(isPromoted::get, Scenario.TIMEOUT);
        List.of("n2", "n4")
                .forEach(nodeId -> scenario.getNode(nodeId).getMachine().killProcess());
        scenario.runForMillis(5000);

        assertThat(scenario.clients.tryUpdate(leader, IdInterval.ALL))
                .as("update with two of the three old voters")
                .isTrue();
    }
}
