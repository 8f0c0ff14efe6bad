package io.orthant.server.coordinator.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.coordinator.write.dispatch.RelaySelector;
import io.orthant.server.coordinator.write.protocol.WriteMessages;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Counts the messages and connections of scattered requests in large clusters. */
class WriteFanOutTest {
    private static final int RANGE_COUNT = 400;
    private static final int REQUEST_COUNT = 100;

    private record Connection(Set<String> nodeIds, Transport.Lane lane) {}

    @Test
    void relaysShareFramesAndLimitConnections() {
        int nodeCount = 200;
        FakeCluster cluster = new FakeCluster(1, nodeCount, RANGE_COUNT, RelaySelector.DEFAULT_MINIMUM_NODE_COUNT);
        Map<String, Set<String>> receiversBySender = new HashMap<>();
        AtomicLong frameCount = new AtomicLong();
        cluster.simulation.getNetwork().setObserver((sender, receiver, _, message, _) -> {
            if (message instanceof WriteMessages.WriteFrame) {
                receiversBySender.computeIfAbsent(sender, _ -> new HashSet<>()).add(receiver);
                frameCount.incrementAndGet();
            }
        });
        List<CompletableFuture<Long>> futures = new ArrayList<>();
        for (int index = 0; index < REQUEST_COUNT; index++) {
            long offset = index;
            IdSet ids = IdSet.of(LongStream.range(0, RANGE_COUNT)
                    .map(range -> range * FakeCluster.RANGE_SIZE + offset)
                    .toArray());
            futures.add(cluster.coordinators
                    .get("n" + cluster.simulation.getRandom().nextInt(nodeCount))
                    .update(
                            new UpdateBatch.Builder()
                                    .append(UpdateBatch.Kind.ADD, "a", ids)
                                    .build(),
                            WriteOptions.withTimeout(Duration.ofSeconds(5))));
            cluster.simulation.runFor(Duration.ofMillis(1));
        }
        futures.forEach(cluster.simulation::awaitResult);

        assertThat(cluster.addCounts).hasSize(REQUEST_COUNT * RANGE_COUNT);
        assertThat(frameCount.get() / REQUEST_COUNT).isLessThan(150);
        assertThat(receiversBySender.values()).allMatch(receivers -> receivers.size() < 50);
    }

    @Test
    void idleNodeIsConnectedToItsDelegatesAndTheirSubstitutes() {
        FakeCluster cluster = createLargeCluster();
        cluster.simulation.runFor(Duration.ofMinutes(2));
        Set<Connection> openConnections = recordConnections(cluster);
        cluster.simulation.runFor(Duration.ofMinutes(1));

        Set<Connection> usualConnections = recordConnections(cluster);
        cluster.simulation.awaitResult(sendScatteredUpdate(cluster, "n0"));
        var _ = pauseUsualRelay(cluster);
        Set<Connection> laterConnections = recordConnections(cluster);
        cluster.simulation.awaitResult(sendScatteredUpdate(cluster, "n0"));

        Predicate<Connection> isOfEntryNode = connection -> connection.nodeIds().contains("n0");
        assertThat(usualConnections).isNotEmpty().isSubsetOf(openConnections);
        assertThat(laterConnections)
                .filteredOn(isOfEntryNode)
                .isSubsetOf(openConnections)
                .anyMatch(connection -> !usualConnections.contains(connection));
        assertThat(openConnections).filteredOn(isOfEntryNode).hasSizeLessThan(40);
    }

    /** Each update is the first of its entry node, as in a large cluster, and no controller declares the relay down. */
    @Test
    void entryNodesLearnOfASilentRelayFromTheArbiter() {
        FakeCluster cluster = createLargeCluster();
        String relayNodeId = pauseUsualRelay(cluster);
        List<String> entryNodeIds = cluster.machines.keySet().stream()
                .filter(nodeId -> !nodeId.equals(relayNodeId))
                .toList();
        entryNodeIds.subList(0, 50).forEach(nodeId -> sendSpacedUpdate(cluster, nodeId));
        Set<String> senderNodeIds = new HashSet<>();
        cluster.simulation.getNetwork().setObserver((sender, receiver, _, message, _) -> {
            if (receiver.equals(relayNodeId) && message instanceof WriteMessages.WriteFrame) {
                senderNodeIds.add(sender);
            }
        });

        List<CompletableFuture<Long>> updates = entryNodeIds.subList(50, 100).stream()
                .map(nodeId -> sendSpacedUpdate(cluster, nodeId))
                .toList();
        updates.forEach(cluster.simulation::awaitResult);

        assertThat(senderNodeIds).isEmpty();
    }

    private static FakeCluster createLargeCluster() {
        return new FakeCluster(1, 200, RANGE_COUNT, RelaySelector.DEFAULT_MINIMUM_NODE_COUNT);
    }

    private static Set<Connection> recordConnections(FakeCluster cluster) {
        Set<Connection> connections = new HashSet<>();
        cluster.simulation
                .getNetwork()
                .setObserver((sender, receiver, lane, _, _) ->
                        connections.add(new Connection(Set.copyOf(List.of(sender, receiver)), lane)));
        return connections;
    }

    /** Gives the relay's ranges other leaders, and returns its ID. */
    private static String pauseUsualRelay(FakeCluster cluster) {
        Set<String> relayNodeIds = new HashSet<>();
        cluster.simulation.getNetwork().setObserver((sender, receiver, _, message, _) -> {
            if (sender.equals("n0") && message instanceof WriteMessages.WriteFrame) {
                relayNodeIds.add(receiver);
            }
        });
        cluster.simulation.awaitResult(sendScatteredUpdate(cluster, "n0"));
        String nodeId = Collections.max(relayNodeIds);
        cluster.machines.get(nodeId).findProcess().pause();
        cluster.ranges.values().stream()
                .filter(range -> range.leaderNodeId.equals(nodeId))
                .forEach(range -> range.electLeader(range.getMemberNodeId(1)));
        return nodeId;
    }

    private static CompletableFuture<Long> sendSpacedUpdate(FakeCluster cluster, String entryNodeId) {
        CompletableFuture<Long> update = sendScatteredUpdate(cluster, entryNodeId);
        cluster.simulation.runFor(Duration.ofMillis(20));
        return update;
    }

    private static CompletableFuture<Long> sendScatteredUpdate(FakeCluster cluster, String entryNodeId) {
        IdSet ids = IdSet.of(LongStream.range(0, RANGE_COUNT)
                .map(range -> range * FakeCluster.RANGE_SIZE)
                .toArray());
        return cluster.coordinators
                .get(entryNodeId)
                .update(
                        new UpdateBatch.Builder()
                                .append(UpdateBatch.Kind.ADD, "a", ids)
                                .build(),
                        WriteOptions.withTimeout(Duration.ofSeconds(5)));
    }
}
