package io.orthant.server.coordinator.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.simulated.CostModel;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Passes and stored sets serve more counts if a range is evaluated on one of its replicas. */
class EvaluatorAffinityTest {
    private static final int RANGE_COUNT = 30;
    private static final long RANGE_SIZE = 1 << 20;

    @ParameterizedTest
    @CsvSource({"150, 300000, 1", "1900, 60000, 30"})
    void busyClusterKeepsEachRangeOnOneReplicaAndSharesItsPasses(int countsPerSecond, long planNanos, int minPassSize) {
        ReadCluster cluster = createCluster(300_000, planNanos);
        Map<Long, Map<String, Integer>> jobCountsByRange = measureJobCounts(cluster, countsPerSecond);

        double mainShare = jobCountsByRange.values().stream()
                .mapToDouble(jobCounts -> (double) Collections.max(jobCounts.values())
                        / jobCounts.values().stream()
                                .mapToInt(Integer::intValue)
                                .sum())
                .average()
                .orElseThrow();
        assertThat(mainShare).isGreaterThan(0.9);
        assertThat(jobCountsByRange.values().stream()
                        .map(EvaluatorAffinityTest::findMainNodeId)
                        .collect(Collectors.groupingBy(nodeId -> nodeId, Collectors.counting()))
                        .values())
                .hasSize(3)
                .allSatisfy(rangeCount -> assertThat(rangeCount).isBetween(10L, 11L));
        assertThat(cluster.sumCounter("orthant.read.pass.counts") / cluster.sumCounter("orthant.read.passes"))
                .isGreaterThan(minPassSize);
    }

    @Test
    void cheapRoundsStayOnTheLeader() {
        ReadCluster cluster = createCluster(40_000, 20_000);

        assertThat(measureJobCounts(cluster, 400).values().stream()
                        .map(EvaluatorAffinityTest::findMainNodeId)
                        .distinct())
                .hasSize(1);
    }

    private static ReadCluster createCluster(long passNanos, long planNanos) {
        ReadCluster cluster = new ReadCluster(1, 3, FanOut.DEFAULT, true, 0);
        Simulation simulation = cluster.simulation;
        cluster.loadOneUserPerRange("a", RANGE_COUNT, RANGE_SIZE, 100L << 20);
        simulation.runFor(Duration.ofSeconds(30));
        simulation.setCostModel(new CostModel(20_000, 2, 2_000, passNanos, planNanos, 1, 100_000, 1));
        return cluster;
    }

    /** Returns the evaluated counts by range and node, once the load is steady. */
    private static Map<Long, Map<String, Integer>> measureJobCounts(ReadCluster cluster, int countsPerSecond) {
        sendCounts(cluster, countsPerSecond);
        Map<Long, Map<String, Integer>> jobCountsByRange = new HashMap<>();
        cluster.nodes.forEach(node -> node.process().getTransport().setMessageFilter(message -> {
            if (message instanceof Message.Call(long _, long _, Request.Frame frame)) {
                frame.targets().stream()
                        .filter(Request.Target::isEvaluator)
                        .forEach(target -> jobCountsByRange
                                .computeIfAbsent(target.interval().firstId(), _ -> new HashMap<>())
                                .merge(node.getNodeId(), frame.jobs().size(), Integer::sum));
            }
            return true;
        }));

        sendCounts(cluster, countsPerSecond);
        return jobCountsByRange;
    }

    private static String findMainNodeId(Map<String, Integer> jobCounts) {
        return Collections.max(jobCounts.entrySet(), Map.Entry.comparingByValue())
                .getKey();
    }

    private static void sendCounts(ReadCluster cluster, int countsPerSecond) {
        Simulation simulation = cluster.simulation;
        List<CompletableFuture<?>> counts = new ArrayList<>();
        for (int index = 0; index < 2 * countsPerSecond; index++) {
            counts.add(cluster.nodes
                    .get(simulation.getRandom().nextInt(3))
                    .queries()
                    .count("a", ReadCluster.EVERYWHERE));
            simulation.runFor(
                    Duration.ofNanos((long) (simulation.getRandom().nextExponential() * 1e9 / countsPerSecond)));
        }
        counts.forEach(simulation::awaitResult);
    }
}
