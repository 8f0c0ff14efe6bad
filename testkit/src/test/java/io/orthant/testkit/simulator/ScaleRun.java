package io.orthant.testkit.simulator;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.node.NodeCore;
import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.placement.cluster.PlacementOptions;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.simulated.Simulation;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Measures the traffic of a large cluster. CPU time is free in a simulation, so it shows growth, not latency. */
final class ScaleRun {
    /** The reference deployment: 400 million users in ranges of 2^20. */
    private static final int RANGE_COUNT = 400;

    private static final long USER_COUNT = (long) RANGE_COUNT << 20;
    private static final int COUNTS_PER_SECOND = 1000;
    private static final int UPDATES_PER_SECOND = 100;
    private static final int PAIRS_PER_UPDATE = 5000;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final PrintStream output;
    private RunStatistics statistics = new RunStatistics();

    ScaleRun(long seed, int nodeCount, PrintStream output) {
        this.output = output;
        cluster = new SimulatedCluster(
                seed,
                new SimulatedCluster.Settings(nodeCount, 2L << 30, PlacementOptions.DEFAULT_RANGE_BYTES, true, false));
        simulation = cluster.getSimulation();
        random = simulation.getRandom().split();
    }

    void run() {
        measurePhase("founding", cluster::initialize);
        measurePhase("cutting and placing ranges", this::createRanges);
        measurePhase("settling", () -> simulation.runFor(Duration.ofSeconds(20)));
        measurePhase("idle", () -> simulation.runFor(Duration.ofSeconds(5)));
        measurePhase("counts", () -> runLoad(2, COUNTS_PER_SECOND, this::sendCount));
        measurePhase("updates", () -> runLoad(2, UPDATES_PER_SECOND, this::sendUpdate));
        measurePhase("counts after the controller loses power", () -> {
            cluster.findLeader(RangeDescriptor.SYSTEM_RANGE_ID).getMachine().cutPower();
            runLoad(2, COUNTS_PER_SECOND, this::sendCount);
        });
        measurePhase("restart of all nodes", () -> {
            cluster.getNodes().forEach(node -> node.getMachine().cutPower());
            cluster.getNodes().forEach(SimulatedNode::start);
            cluster.waitUntilRecovered();
            simulation.runFor(Duration.ofSeconds(2));
        });
    }

    private void createRanges() {
        ClusterAdmin admin = cluster.getNodes().getLast().findCore().getAdmin();
        // 100 MB is the size of one range of the reference workload.
        simulation.awaitResult(admin.prepareImport(new IdInterval(0, USER_COUNT - 1), RANGE_COUNT * 100_000_000L, 1));
        cluster.waitUntilRecovered();
        statistics.addToCounter("ranges", cluster.collectDescriptors().size() - 1);
        statistics.addToCounter(
                "nodes with a replica",
                cluster.getNodes().stream()
                        .filter(node -> !node.getReplicas().isEmpty())
                        .count());
    }

    private void runLoad(int seconds, int requestsPerSecond, Consumer<SimulatedNode> sender) {
        for (int i = 0; i < seconds * requestsPerSecond; i++) {
            SimulatedNode node = cluster.drawNode(random);
            if (node.isRunning()) {
                sender.accept(node);
            }
            simulation.runFor(Duration.ofNanos(random.nextLong(2_000_000_000L / requestsPerSecond)));
        }
        simulation.runFor(Duration.ofMillis(200));
    }

    private void sendCount(SimulatedNode node) {
        ReadOptions options = new ReadOptions(IdInterval.ALL, true, TIMEOUT.toMillis());
        sendRequest(node, "count", core -> core.getQueries().count("(a AND b) AND NOT c", options));
    }

    private void sendUpdate(SimulatedNode node) {
        long[] userIds = random.longs(PAIRS_PER_UPDATE, 0, USER_COUNT).toArray();
        UpdateBatch batch = new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.REMOVE, "a", userIds, userIds.length)
                .build();
        sendRequest(node, "update", core -> core.getWrites().update(batch, WriteOptions.withTimeout(TIMEOUT)));
    }

    private void sendRequest(SimulatedNode node, String kind, Function<NodeCore, CompletableFuture<?>> request) {
        long startNanos = simulation.getNanoTime();
        node.<Object>sendRequest(kind, TIMEOUT, request, (_, error) -> {
            boolean isSlow = simulation.getNanoTime() - startNanos > 100_000_000;
            statistics.incrementCounter(
                    kind + (error != null ? " " + error.getCode() : isSlow ? " over 100 ms" : " within 100 ms"));
        });
    }

    private void measurePhase(String name, Runnable phase) {
        TrafficMeter meter = new TrafficMeter();
        statistics = new RunStatistics();
        simulation.getNetwork().setObserver(meter);
        long startNanos = simulation.getNanoTime();
        phase.run();
        double seconds = (simulation.getNanoTime() - startNanos) / 1e9;
        output.printf(Locale.ROOT, "%s: %.1f simulated seconds%n%s", name, seconds, statistics);
        meter.printReport(output, seconds);
    }
}
