package io.orthant.testkit.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.placement.cluster.PlacementOptions;
import io.orthant.server.simulated.CostModel;
import io.orthant.server.simulated.Simulation;
import io.orthant.server.trace.Trace;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Open-loop load on a cluster in three zones under {@link CostModel#SMALL_VM}, by default with four ranges per node. */
final class LoadRun {
    private static final int ZONE_COUNT = 3;

    /** The smallest width, so that the number of ranges does not depend on the split policy. */
    private static final long RANGE_SIZE = 1 << IdInterval.CHUNK_BITS;

    private static final long RANGE_BYTES = 150_000_000;
    static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** As in the reference workload, an update has pairs for nearly every range. */
    private static final int PAIRS_PER_UPDATE_AND_RANGE = 4;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final int rangeCount;
    private List<SimulatedNode> entryNodes;
    private int pairsPerUpdate;
    private int competingCountsPerSecond;

    LoadRun(long seed, int nodeCount) {
        this(seed, nodeCount, 4 * nodeCount);
    }

    LoadRun(long seed, int nodeCount, int rangeCount) {
        this.rangeCount = rangeCount;
        pairsPerUpdate = PAIRS_PER_UPDATE_AND_RANGE * rangeCount;
        cluster = new SimulatedCluster(
                seed,
                new SimulatedCluster.Settings(nodeCount, 2L << 30, PlacementOptions.DEFAULT_RANGE_BYTES, true, false),
                index -> "z" + index % ZONE_COUNT);
        simulation = cluster.getSimulation();
        random = simulation.getRandom().split();
        entryNodes = cluster.getNodes();
        cluster.initialize();
        simulation.awaitResult(entryNodes
                .getLast()
                .findCore()
                .getAdmin()
                .prepareImport(new IdInterval(0, rangeCount * RANGE_SIZE - 1), rangeCount * RANGE_BYTES, 1));
        cluster.waitUntilRecovered();
        UpdateBatch batch = createBatch("a", LongStream.range(0, rangeCount).map(index -> index * RANGE_SIZE));
        simulation.awaitResult(
                entryNodes.getLast().findCore().getWrites().update(batch, WriteOptions.withTimeout(TIMEOUT)));
        simulation.runFor(Duration.ofSeconds(20));
        simulation.setCostModel(CostModel.SMALL_VM);
    }

    SimulatedCluster getCluster() {
        return cluster;
    }

    /** Sends no further requests through {@code nodes}. */
    void excludeEntryNodes(List<SimulatedNode> nodes) {
        entryNodes = entryNodes.stream().filter(node -> !nodes.contains(node)).toList();
    }

    void setPairsPerUpdate(int pairCount) {
        pairsPerUpdate = pairCount;
    }

    /** Adds counts from a second client to later measurements. */
    void setCompetingRate(int countsPerSecond) {
        competingCountsPerSecond = countsPerSecond;
    }

    List<SimulatedNode> listZone(int zoneIndex) {
        return IntStream.range(0, cluster.getNodes().size())
                .filter(index -> index % ZONE_COUNT == zoneIndex)
                .mapToObj(cluster.getNodes()::get)
                .toList();
    }

    /** Sends Poisson arrivals for {@code seconds}, and {@code burstSize} counts at once each second. Returns once all have ended. */
    LoadReport measureLoad(int seconds, int countsPerSecond, int updatesPerSecond, int burstSize) {
        LoadReport report = new LoadReport(cluster);
        for (int second = 0; second < seconds; second++) {
            simulation.schedule(
                    SECONDS.toNanos(second),
                    () -> IntStream.range(0, burstSize).forEach(_ -> sendCount(report.counts::addRequest, 0)));
        }
        long endNanos = simulation.getNanoTime() + SECONDS.toNanos(seconds);
        int requestsPerSecond = countsPerSecond + competingCountsPerSecond + updatesPerSecond;
        while (simulation.getNanoTime() < endNanos) {
            int draw = random.nextInt(requestsPerSecond);
            if (draw < countsPerSecond) {
                sendCount(report.counts::addRequest, 0);
            } else if (draw < countsPerSecond + competingCountsPerSecond) {
                sendCount(report.competingCounts::addRequest, 1);
            } else {
                sendUpdate(report.updates::addRequest);
            }
            simulation.runFor(Duration.ofNanos((long) (random.nextExponential() * 1e9 / requestsPerSecond)));
        }
        report.endLoad();
        simulation.waitUntil(report::isComplete, TIMEOUT.multipliedBy(2));
        return report;
    }

    void sendCount(Function<Trace, SimulatedNode.Callback<Object>> callbackFactory, long clientId) {
        SimulatedNode node = entryNodes.get(random.nextInt(entryNodes.size()));
        Trace trace = startTrace(node);
        ReadOptions options = new ReadOptions(IdInterval.ALL, false, TIMEOUT.toMillis())
                .withTrace(trace)
                .withClientId(clientId);
        node.sendRequest(
                "count",
                TIMEOUT,
                core -> core.getQueries().count("a", options).thenAccept(response -> {
                    if (response.count() != rangeCount) {
                        simulation.reportFailure("count is " + response.count() + ", expected " + rangeCount, null);
                    }
                }),
                callbackFactory.apply(trace));
    }

    void sendUpdate(Function<Trace, SimulatedNode.Callback<Object>> callbackFactory) {
        SimulatedNode node = entryNodes.get(random.nextInt(entryNodes.size()));
        Trace trace = startTrace(node);
        UpdateBatch batch = createBatch("b", random.longs(pairsPerUpdate, 0, rangeCount * RANGE_SIZE));
        node.sendRequest(
                "update",
                TIMEOUT,
                core -> core.getWrites().update(batch, new WriteOptions(null, 0, TIMEOUT, trace)),
                callbackFactory.apply(trace));
    }

    private static Trace startTrace(SimulatedNode node) {
        return new Trace(node.getMachine().findProcess().getEnvironment().loop().getNanoTime());
    }

    private static UpdateBatch createBatch(String tag, LongStream userIds) {
        long[] ids = userIds.toArray();
        return new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, tag, ids, ids.length)
                .build();
    }
}
