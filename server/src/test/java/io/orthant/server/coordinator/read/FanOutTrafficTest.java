package io.orthant.server.coordinator.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.export.ExportPlan;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.simulated.*;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

/**
 * Counts the messages, bytes and peers of the read protocol per node. The system properties {@code nodes}, {@code
 * ranges}and {@code rate} give the table of journal/fan-out.md.
 */
class FanOutTrafficTest {
    private static final int CLUSTER_SIZE = Integer.getInteger("nodes", 60);
    private static final int RANGE_COUNT = Integer.getInteger("ranges", 60);
    private static final int COUNTS_PER_SECOND = Integer.getInteger("rate", 600);
    private static final long RANGE_SIZE = 1 << 20;

    /** As long as a typical query of the reference workload. */
    private static final String EXPRESSION =
            "(a OR tag-0012 OR tag-0345 OR tag-0007) AND (a OR tag-1234 OR tag-0002 OR tag-0099)"
                    + " AND NOT (tag-0031 OR tag-4711 OR tag-0005 OR tag-0250 OR tag-0017)";

    private static final class NodeTraffic {
        long messageCount;
        long byteCount;
        final Set<String> peers = new HashSet<>();
    }

    @Test
    void largeClusterNeedsNoAllToAllConnections() {
        assertThat(getQuantile(measureTraffic(), node -> node.peers.size(), 0.5))
                .isLessThan(CLUSTER_SIZE / 10);
    }

    @Test
    void smallClusterWithManyRangesSharesItsRounds() {
        ReadCluster cluster = new ReadCluster(1, 12, FanOut.DEFAULT, true, 3);
        cluster.loadOneUserPerRange("a", 240, RANGE_SIZE, 100L << 20);
        cluster.simulation.runFor(Duration.ofSeconds(15));
        Set<String> frameSenders = new HashSet<>();
        cluster.simulation.getNetwork().setObserver((sender, _, _, message, _) -> {
            if (message instanceof Message.Call call
                    && call.request() instanceof Request.Frame frame
                    && !frame.jobs().isEmpty()) {
                frameSenders.add(sender);
            }
        });

        for (ReadCluster.TestNode node : cluster.nodes) {
            assertThat(cluster.simulation
                            .awaitResult(node.queries().count("a", ReadCluster.EVERYWHERE))
                            .count())
                    .isEqualTo(240);
        }

        assertThat(frameSenders).hasSizeBetween(1, 2);
    }

    @Test
    void simultaneousExportPlansShareFramesAndKeepTheirOwnCounts() {
        ReadCluster cluster = createLoadedCluster();
        cluster.addUsers("b", RANGE_SIZE, RANGE_SIZE + 1);
        Set<String> frameSenders = new HashSet<>();
        cluster.simulation.getNetwork().setObserver((sender, _, _, message, _) -> {
            if (message instanceof Message.Call call && call.request() instanceof Request.Frame) {
                frameSenders.add(sender);
            }
        });

        List<CompletableFuture<ExportPlan>> plans = new ArrayList<>();
        for (ReadCluster.TestNode node : cluster.nodes) {
            plans.add(node.queries().planExport(plans.size() % 2 == 0 ? "a" : "b", ReadCluster.EVERYWHERE));
        }

        for (int index = 0; index < plans.size(); index++) {
            List<ExportPlan.Part> parts =
                    cluster.simulation.awaitResult(plans.get(index)).parts();
            assertThat(parts)
                    .map(ExportPlan.Part::count)
                    .isEqualTo(index % 2 == 0 ? Collections.nCopies(RANGE_COUNT, 1L) : List.of(2L));
            assertThat(parts).map(part -> part.interval().firstId()).isSorted();
        }
        assertThat(frameSenders).hasSizeLessThan(CLUSTER_SIZE / 6);
    }

    @Test
    void saveAndDropReachTheRangesThroughTheCells() {
        ReadCluster cluster = createLoadedCluster();
        ReadCluster.TestNode node = cluster.nodes.get(CLUSTER_SIZE / 2);
        WriteOptions options = WriteOptions.withTimeout(Duration.ofSeconds(5));
        Set<String> peers = new HashSet<>();
        cluster.simulation.getNetwork().setObserver((sender, receiver, _, _, _) -> {
            if (sender.equals(node.getNodeId())) {
                peers.add(receiver);
            }
        });

        assertThat(cluster.simulation
                        .awaitResult(node.tags().saveNewTag("b", "a", false, options))
                        .count())
                .isEqualTo(RANGE_COUNT);
        assertThat(cluster.simulation.awaitResult(node.tags().dropTags(TagSet.ofName("b"), options)))
                .isOne();

        assertThat(peers).hasSizeLessThan(CLUSTER_SIZE / 2);
    }

    @Test
    void exportPlanReplacesAPausedDelegate() {
        ReadCluster cluster = createLoadedCluster();
        QueryCoordinator queries = cluster.nodes.getFirst().queries();
        List<String> delegateNodeIds = new ArrayList<>();
        cluster.simulation.getNetwork().setObserver((_, receiver, _, message, _) -> {
            if (message instanceof Message.Call call && call.request() instanceof Request.Delegate) {
                delegateNodeIds.add(receiver);
            }
        });
        cluster.simulation.awaitResult(queries.planExport("a", ReadCluster.EVERYWHERE));

        cluster.getNode(delegateNodeIds.getLast()).process().pause();

        assertThat(cluster.simulation
                        .awaitResult(queries.planExport("a", ReadCluster.EVERYWHERE))
                        .parts())
                .hasSize(RANGE_COUNT);
    }

    /** Tag {@code a} has one user in each range. */
    private static ReadCluster createLoadedCluster() {
        ReadCluster cluster = new ReadCluster(1, CLUSTER_SIZE, FanOut.DEFAULT, true, 0);
        Simulation simulation = cluster.simulation;
        cluster.loadOneUserPerRange("a", RANGE_COUNT, RANGE_SIZE, 100L << 20);
        simulation.runFor(Duration.ofSeconds(5));
        return cluster;
    }

    private static Collection<NodeTraffic> measureTraffic() {
        ReadCluster cluster = createLoadedCluster();
        Simulation simulation = cluster.simulation;
        runOneSecond(cluster);
        Map<String, NodeTraffic> trafficByNodeId = new HashMap<>();
        simulation.getNetwork().setObserver((sender, receiver, _, message, byteCount) -> {
            if (message instanceof Message) {
                for (String nodeId : List.of(sender, receiver)) {
                    NodeTraffic node = trafficByNodeId.computeIfAbsent(nodeId, _ -> new NodeTraffic());
                    node.messageCount++;
                    node.byteCount += byteCount;
                    node.peers.add(nodeId.equals(sender) ? receiver : sender);
                }
            }
        });
        List<Long> latencies = runOneSecond(cluster);
        Collection<NodeTraffic> traffic = trafficByNodeId.values();
        System.out.printf(
                "nodes=%d ranges=%d replica_sets=%d rate=%d: pairs/count=%.1f; per node (median, max): pairs/s=%d, %d; KB/s=%d, %d; peers=%d, %d; p99=%.1f ms%n",
                CLUSTER_SIZE,
                cluster.listRanges().size(),
                cluster.listRanges().stream()
                        .map(range -> Set.copyOf(range.getVoterNodeIds()))
                        .distinct()
                        .count(),
                COUNTS_PER_SECOND,
                traffic.stream().mapToLong(node -> node.messageCount).sum() / 4.0 / COUNTS_PER_SECOND,
                getQuantile(traffic, node -> node.messageCount / 2, 0.5),
                getQuantile(traffic, node -> node.messageCount / 2, 1),
                getQuantile(traffic, node -> node.byteCount / 1000, 0.5),
                getQuantile(traffic, node -> node.byteCount / 1000, 1),
                getQuantile(traffic, node -> node.peers.size(), 0.5),
                getQuantile(traffic, node -> node.peers.size(), 1),
                getQuantile(latencies, latency -> latency, 0.99) / 1e6);
        return traffic;
    }

    private static List<Long> runOneSecond(ReadCluster cluster) {
        Simulation simulation = cluster.simulation;
        List<CompletableFuture<Long>> latencies = new ArrayList<>();
        for (int index = 0; index < COUNTS_PER_SECOND; index++) {
            long startNanos = simulation.getNanoTime();
            latencies.add(cluster.nodes
                    .get(simulation.getRandom().nextInt(CLUSTER_SIZE))
                    .queries()
                    .count(EXPRESSION, new ReadOptions(IdInterval.ALL, true, 5_000))
                    .thenApply(response -> {
                        assertThat(response.count()).isEqualTo(RANGE_COUNT);
                        return simulation.getNanoTime() - startNanos;
                    }));
            simulation.runFor(
                    Duration.ofNanos((long) (simulation.getRandom().nextExponential() * 1e9 / COUNTS_PER_SECOND)));
        }
        return latencies.stream().map(simulation::awaitResult).toList();
    }

    private static <T> long getQuantile(Collection<T> items, ToLongFunction<T> metric, double quantile) {
        long[] sorted = items.stream().mapToLong(metric).sorted().toArray();
        return sorted[(int) (quantile * (sorted.length - 1))];
    }
}
