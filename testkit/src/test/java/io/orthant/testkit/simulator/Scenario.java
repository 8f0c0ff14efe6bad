package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.api.IdType;
import io.orthant.raft.Member;
import io.orthant.server.replica.protocol.ReplicaMessages.Envelope;
import io.orthant.server.replica.protocol.ReplicaMessages.RaftFrame;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.simulated.Simulation;
import io.orthant.server.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A scripted run on six nodes. It starts with data in range 0 on n1 (leader), n2 and n3, and the system range elsewhere. */
final class Scenario {
    static final long RIGHT_RANGE_ID = 2;
    static final IdInterval RIGHT_HALF = new IdInterval(RIGHT_RANGE_ID << IdInterval.CHUNK_BITS, Long.MAX_VALUE);
    static final Duration TIMEOUT = Duration.ofSeconds(30);

    interface EnvelopeFilter {
        boolean isDropped(String senderNodeId, String receiverNodeId, Envelope envelope);
    }

    interface EnvelopeRewriter {
        /** Returns null to drop the envelope. */
        @Nullable
        Envelope rewriteEnvelope(String senderNodeId, String receiverNodeId, Envelope envelope);
    }

    private record SentMessage(String receiverNodeId, Record message) {}

    final SimulatedCluster cluster;
    final Simulation simulation;
    final CheckedCluster clients;
    private final List<SentMessage> sentMessages = new ArrayList<>();

    Scenario() {
        this(IdType.INTEGER);
    }

    /** A cluster of string IDs starts empty, because {@link #clients} writes integers. */
    Scenario(IdType idType) {
        cluster = new SimulatedCluster(1, SimulatedCluster.Settings.ofManualPlacement(6, 16 << 20));
        simulation = cluster.getSimulation();
        clients = new CheckedCluster(cluster);
        cluster.initialize(idType);
        placeRange(RangeDescriptor.SYSTEM_RANGE_ID, List.of("n6", "n5", "n4"));
        placeRange(0, List.of("n1", "n2", "n3"));
        if (idType == IdType.INTEGER) {
            updateInterval(IdInterval.ALL);
        }
        simulation
                .getNetwork()
                .setObserver((_, receiverNodeId, _, message, _) ->
                        sentMessages.add(new SentMessage(receiverNodeId, message)));
    }

    SimulatedNode getNode(String nodeId) {
        return cluster.getNode(nodeId);
    }

    /** Returns the node that clients use; no scenario puts a data range on it. */
    SimulatedNode getEndpoint() {
        return getNode("n6");
    }

    void updateInterval(IdInterval interval) {
        assertThat(clients.tryUpdate(getEndpoint(), interval))
                .as("update of %s", interval)
                .isTrue();
    }

    void countInterval(IdInterval interval) {
        assertThat(clients.tryCount(getEndpoint(), interval))
                .as("count of %s", interval)
                .isTrue();
    }

    void splitRange(long rangeId) {
        simulation.awaitResult(getEndpoint().findCore().getAdmin().split(rangeId << IdInterval.CHUNK_BITS, TIMEOUT));
    }

    CompletableFuture<Void> beginMove(long rangeId, String fromNodeId, String toNodeId) {
        return getEndpoint().findCore().getAdmin().move(rangeId, fromNodeId, toNodeId, TIMEOUT);
    }

    void moveReplica(long rangeId, String fromNodeId, String toNodeId) {
        simulation.awaitResult(beginMove(rangeId, fromNodeId, toNodeId));
    }

    void runForMillis(long millis) {
        simulation.runFor(Duration.ofMillis(millis));
    }

    void dropEnvelopes(EnvelopeFilter filter) {
        rewriteEnvelopes((senderNodeId, receiverNodeId, envelope) ->
                filter.isDropped(senderNodeId, receiverNodeId, envelope) ? null : envelope);
    }

    void rewriteEnvelopes(EnvelopeRewriter rewriter) {
        simulation
                .getNetwork()
                .setRewriter((senderNodeId, receiverNodeId, message) -> message instanceof RaftFrame frame
                        ? frame.withEnvelopes(frame.envelopes().stream()
                                .map(envelope -> rewriter.rewriteEnvelope(senderNodeId, receiverNodeId, envelope))
                                .filter(Objects::nonNull)
                                .toList())
                        : message);
    }

    /** Splits range 0 while its replica on n3 hears nothing, so that n3 keeps the unsplit parent. */
    void splitWithoutThirdReplica() {
        dropEnvelopes((_, receiverNodeId, envelope) -> receiverNodeId.equals("n3") && envelope.rangeId() == 0);
        runForMillis(1000);
        splitRange(RIGHT_RANGE_ID);
        updateInterval(IdInterval.ALL);
        assertThat(getNode("n3").findReplica(0).getDescriptor().interval()).isEqualTo(IdInterval.ALL);
    }

    <M extends Record> List<M> listMessagesTo(String receiverNodeId, Class<M> type) {
        return sentMessages.stream()
                .filter(sent -> sent.receiverNodeId.equals(receiverNodeId) && type.isInstance(sent.message))
                .map(sent -> type.cast(sent.message))
                .toList();
    }

    /** Delivers {@code message} as if the network had delayed it until now. */
    void replayMessage(String senderNodeId, String receiverNodeId, Record message) {
        getNode(senderNodeId)
                .getMachine()
                .findProcess()
                .getTransport()
                .send(receiverNodeId, Transport.Lane.BULK, message);
        runForMillis(500);
    }

    /** Ends all faults, waits for full replication and checks every tag through every node. */
    void healAndCheck() {
        simulation.getNetwork().setRewriter(null);
        simulation.getNetwork().setInterceptor(null);
        simulation.getNetwork().healLinks();
        for (SimulatedNode node : cluster.getNodes()) {
            node.getMachine().getDisk().clearFaults();
            node.resume();
            node.start();
        }
        cluster.waitUntilRecovered();
        clients.checkAllData();
    }

    /** Moves the range to {@code nodeIds} and makes the first of them its leader. */
    void placeRange(long rangeId, List<String> nodeIds) {
        for (String nodeId : nodeIds) {
            List<String> voters = cluster.collectDescriptors().get(rangeId).configuration().getVoters().stream()
                    .map(Member::nodeId)
                    .toList();
            if (!voters.contains(nodeId)) {
                moveReplica(
                        rangeId,
                        voters.stream()
                                .filter(voter -> !nodeIds.contains(voter))
                                .findFirst()
                                .orElseThrow(),
                        nodeId);
            }
        }
        cluster.waitUntilRecovered();
        cluster.findLeader(rangeId).findReplica(rangeId).transferLeadership(nodeIds.getFirst());
        runForMillis(1000);
        assertThat(cluster.findLeader(rangeId)).isSameAs(getNode(nodeIds.getFirst()));
    }
}
