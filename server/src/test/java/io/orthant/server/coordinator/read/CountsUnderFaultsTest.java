package io.orthant.server.coordinator.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.coordinator.read.ReadCluster.TestNode;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.placement.cluster.RangeInfo;
import io.orthant.server.simulated.*;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Counts while updates stream in and one node fails. Latencies are in simulated time, so they are deterministic. */
class CountsUnderFaultsTest {
    private static final long RANGE_SIZE = 1 << 20;
    private static final int RANGE_COUNT = 6;
    private static final int CLUSTER_SIZE = 7;

    enum Fault {
        PAUSE,
        KILL,
        CUT,
        SLOW_NETWORK,
        SLOW_WORKERS
    }

    private ReadCluster cluster;
    private Simulation simulation;
    private List<TestNode> entryNodes;
    private long sentCount;
    private long acknowledgedCount;
    private long maxLatencyNanos;

    static Stream<FanOut> listFanOuts() {
        return Stream.of(FanOut.DEFAULT, FanOut.FORWARD_TREE);
    }

    /** Every node, so that the root and the aggregators are among them. */
    static Stream<Arguments> listNodeFaults() {
        return Stream.of(Fault.PAUSE, Fault.KILL, Fault.SLOW_NETWORK)
                .flatMap(fault ->
                        IntStream.rangeClosed(1, CLUSTER_SIZE).mapToObj(number -> Arguments.of(fault, "n" + number)));
    }

    static Stream<Arguments> listFaults() {
        return listFanOuts().flatMap(fanOut -> Stream.of(Fault.values()).map(fault -> Arguments.of(fanOut, fault)));
    }

    @ParameterizedTest
    @MethodSource("listFaults")
    void countsStayFreshAndDoNotWaitForAnElection(FanOut fanOut, Fault fault) {
        startCluster(1, fanOut);

        TestNode faultyNode = cluster.nodes.getFirst();
        assertThat(cluster.listRanges()).map(RangeInfo::leaderNodeId).contains(faultyNode.getNodeId());
        checkFault(fault, faultyNode);
    }

    @ParameterizedTest
    @MethodSource("listFanOuts")
    void splitsAndMovesCostOnlyRetries(FanOut fanOut) {
        startCluster(2, fanOut);
        ClusterAdmin admin = cluster.nodes.getFirst().admin();
        for (int index = 0; index < RANGE_COUNT; index++) {
            CompletableFuture<Void> split = admin.split(index * RANGE_SIZE + RANGE_SIZE / 2, ReadCluster.ADMIN_TIMEOUT);
            runLoad(Duration.ZERO, split::isDone);
            split.join();
            RangeInfo range = cluster.listRanges().get(2 * index + 1);
            String source = range.getVoterNodeIds().get(index % 3);
            CompletableFuture<Void> move = admin.move(
                    range.descriptor().getRangeId(),
                    source,
                    cluster.getNodeExcept(range.getVoterNodeIds()).getNodeId(),
                    ReadCluster.ADMIN_TIMEOUT);
            runLoad(Duration.ZERO, move::isDone);
            move.join();
        }
        assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofMillis(100));
    }

    @ParameterizedTest
    @MethodSource("listNodeFaults")
    void failedDelegateIsHedged(Fault fault, String nodeId) {
        startCluster(3, FanOut.FORWARD_TREE);
        checkFault(fault, cluster.getNode(nodeId));
    }

    /** The first burst meets the fault unprepared, and the later ones meet a suspected node. */
    @ParameterizedTest
    @EnumSource(names = {"PAUSE", "KILL", "CUT"})
    void burstsDoNotWaitForASilentNode(Fault fault) {
        startCluster(4, FanOut.DEFAULT);
        runLoad(Duration.ofMillis(300), () -> true);
        simulation.runFor(Duration.ofSeconds(1));
        injectFault(fault, cluster.nodes.getFirst());
        for (int burst = 0; burst < 3; burst++) {
            assertThat(measureBurst()).isLessThan(Duration.ofMillis(150));
        }
    }

    @Test
    void burstAvoidsANodeWhoseWorkersAreKnownToBeSlow() {
        startCluster(4, FanOut.DEFAULT);
        entryNodes = List.of(cluster.nodes.getLast());
        injectFault(Fault.SLOW_WORKERS, cluster.nodes.getFirst());
        runLoad(Duration.ofMillis(2_500), () -> true);
        simulation.runFor(Duration.ofMillis(100));

        assertThat(measureBurst()).isLessThan(Duration.ofMillis(50));
    }

    private Duration measureBurst() {
        long startNanos = simulation.getNanoTime();
        Stream.generate(() -> cluster.nodes.getLast().queries().count("a", ReadCluster.EVERYWHERE))
                .limit(100)
                .toList()
                .forEach(response ->
                        assertThat(simulation.awaitResult(response).count()).isEqualTo(sentCount));
        return Duration.ofNanos(simulation.getNanoTime() - startNanos);
    }

    private void checkFault(Fault fault, TestNode faultyNode) {
        entryNodes =
                cluster.nodes.stream().filter(node -> !node.equals(faultyNode)).toList();
        runLoad(Duration.ofMillis(300), () -> true);
        simulation.schedule(MILLISECONDS.toNanos(50), () -> injectFault(fault, faultyNode));
        runLoad(Duration.ofSeconds(2), () -> true);
        assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofMillis(100));
    }

    private void startCluster(long seed, FanOut fanOut) {
        cluster = new ReadCluster(seed, CLUSTER_SIZE, fanOut).createRanges(RANGE_COUNT, RANGE_SIZE);
        simulation = cluster.simulation;
        entryNodes = cluster.nodes;
        cluster.addUsers("a");
    }

    private void injectFault(Fault fault, TestNode faultyNode) {
        switch (fault) {
            case PAUSE -> faultyNode.process().pause();
            case KILL -> faultyNode.machine().killProcess();
            case CUT -> simulation.getNetwork().isolateNode(faultyNode.getNodeId());
            case SLOW_NETWORK ->
                simulation
                        .getNetwork()
                        .setInterceptor((sender, _, _) ->
                                sender.equals(faultyNode.getNodeId()) ? MILLISECONDS.toNanos(150) : 0);
            case SLOW_WORKERS -> faultyNode.machine().setMaxWorkerDelayNanos(MILLISECONDS.toNanos(400));
        }
    }

    /** Every 2 ms, adds one new user and starts one count. */
    private void runLoad(Duration minimumDuration, BooleanSupplier isFinished) {
        List<CompletableFuture<?>> checks = new ArrayList<>();
        long endNanos = simulation.getNanoTime() + minimumDuration.toNanos();
        while (simulation.getNanoTime() < endNanos || !isFinished.getAsBoolean()) {
            TestNode entry = entryNodes.get(simulation.getRandom().nextInt(entryNodes.size()));
            long userId = sentCount % (2 * RANGE_COUNT) * (RANGE_SIZE / 2) + sentCount;
            sentCount++;
            CompletableFuture<?> _ = ReadCluster.startAdd(entry, "a", userId).thenRun(() -> acknowledgedCount++);
            long minimum = acknowledgedCount;
            long startNanos = simulation.getNanoTime();
            checks.add(entry.queries()
                    .count("a", new ReadOptions(IdInterval.ALL, true, 5_000))
                    .thenAccept(response -> {
                        assertThat(response.count()).isBetween(minimum, sentCount);
                        maxLatencyNanos = Math.max(maxLatencyNanos, simulation.getNanoTime() - startNanos);
                    }));
            simulation.runFor(Duration.ofMillis(2));
        }
        checks.forEach(simulation::awaitResult);
        assertThat(checks).isNotEmpty();
    }
}
