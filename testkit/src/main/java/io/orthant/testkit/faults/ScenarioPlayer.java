package io.orthant.testkit.faults;

import io.orthant.benchmarks.load.ClientGroup;
import io.orthant.benchmarks.load.DatasetLoader;
import io.orthant.benchmarks.result.BenchmarkResult;
import io.orthant.benchmarks.workload.Dataset;
import io.orthant.benchmarks.workload.QueryGenerator;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.RangeInfo;
import io.orthant.testkit.cluster.ProxyNetwork;
import io.orthant.testkit.cluster.TestCluster;
import io.orthant.testkit.cluster.Waits;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Plays scenarios on a cluster under load, and records their times. Faults hit the leader of the hottest range. */
final class ScenarioPlayer {
    /** Receives all counts of {@link Scenario#ENDPOINT_PAUSE}. */
    static final String ENDPOINT_NODE_ID = "n2";

    /** The node of index {@code i} is in zone {@code i % ZONE_COUNT}. */
    static final int ZONE_COUNT = 3;

    private static final Duration PAUSE_TIME = Duration.ofSeconds(2);
    private static final Duration FAULT_TIME = Duration.ofSeconds(5);
    /** Both are far above the latency targets, and far below the election timeout, which would remove the fault. */
    private static final Duration FSYNC_DELAY = Duration.ofMillis(200);

    private static final Duration NETWORK_DELAY = Duration.ofMillis(100);
    private static final Duration DEGRADED_TIME = Duration.ofSeconds(9);
    /** Longer than the silence after which the controller takes a node for dead. */
    private static final Duration UNREPAIRED_LOSS_TIME = Duration.ofSeconds(35);

    private static final int FULL_DISK_FREE_MEBIBYTES = 8;
    private static final int SPLIT_COUNT = 8;
    private static final int MOVE_COUNT = 8;
    private static final int IMPORT_THREAD_COUNT = 2;

    private interface Action {
        void run() throws IOException;
    }

    private final TestCluster cluster;
    private final OrthantClient client;
    private final Dataset dataset;
    private final CompetingWork competitor;
    private final List<Double> overloadRates;
    private final List<BenchmarkResult.Event> events = new ArrayList<>();
    private final int restartedNodeCount;
    private int overloadCount;

    ScenarioPlayer(
            TestCluster cluster,
            Dataset dataset,
            CompetingWork competitor,
            List<Double> overloadRates,
            int restartedNodeCount) {
        this.restartedNodeCount = restartedNodeCount;
        this.competitor = competitor;
        this.overloadRates = overloadRates;
        this.cluster = cluster;
        this.dataset = dataset;
        client = cluster.getClient();
    }

    List<BenchmarkResult.Event> getEvents() {
        return events;
    }

    int getDurationSeconds(Scenario scenario) {
        if (scenario == Scenario.ZONE_LOSS && !canRepairZone()) {
            return (int) UNREPAIRED_LOSS_TIME.plus(FAULT_TIME.multipliedBy(4)).toSeconds();
        }
        return scenario.getDurationSeconds() * (scenario == Scenario.ROLLING_RESTART ? restartedNodeCount : 1);
    }

    /** Runs before the load of {@code scenario} starts. */
    void prepareScenario(Scenario scenario) throws IOException {
        if (scenario == Scenario.COLD_START) {
            cluster.getNodeIds().parallelStream().forEach(cluster.getLauncher()::stopNode);
            recordEvent("until ready", () -> {
                cluster.getNodeIds().forEach(cluster::startNode);
                cluster.awaitReadiness();
            });
        }
    }

    void playScenario(Scenario scenario) throws IOException {
        String name = scenario.getLabel();
        String faultyNode = scenario == Scenario.ENDPOINT_PAUSE ? ENDPOINT_NODE_ID : findHottestLeader();
        ProxyNetwork network = cluster.getNetwork();
        switch (scenario) {
            case STEADY, BURSTS, EXPORTS, COLD_START -> {}
            case ROLLING_RESTART -> recordEvent(name, this::restartNodesInTurn);
            case ZONE_CUT -> {
                recordEvent(name, this::cutZone);
                holdFault("return", FAULT_TIME, network::healAll, () -> {});
            }
            case ZONE_LOSS -> loseZone();
            case BACKUP -> recordEvent(name, competitor::writeBackup);
            case DELETIONS -> recordEvent(name, competitor::deleteUsersSingly);
            case BULK_DELETION -> recordEvent(name, competitor::deleteInBulk);
            case EXPENSIVE_QUERIES -> recordEvent(name, competitor::sendExpensiveQueries);
            case ABANDONED_QUERY -> {
                double busySeconds = competitor.measureAbandonedWork() / 1e3;
                double nowSeconds = System.currentTimeMillis() / 1e3;
                events.add(new BenchmarkResult.Event("work after timeout", nowSeconds - busySeconds, nowSeconds));
            }
            case OVERLOAD ->
                recordEvent(
                        name,
                        () -> competitor.sendOverload(
                                new QueryGenerator(~dataset.seed(), dataset.tagCount()),
                                overloadRates.get(overloadCount++ % overloadRates.size())));
            case STALLED_UPLOADS -> recordEvent(name, competitor::stallUploads);
            case PAUSE, ENDPOINT_PAUSE ->
                holdFault(name, PAUSE_TIME, () -> cluster.pauseNode(faultyNode), () -> cluster.resumeNode(faultyNode));
            case KILL -> {
                holdFault(name, FAULT_TIME, () -> cluster.killNode(faultyNode), () -> {});
                recordEvent("restart", () -> {
                    cluster.startNode(faultyNode);
                    cluster.awaitReplication();
                });
            }
            case NETWORK_CUT ->
                holdFault(
                        name,
                        FAULT_TIME,
                        () -> network.isolateNode(faultyNode, cluster.getNodeIds()),
                        network::healAll);
            case SLOW_NETWORK ->
                holdFault(name, FAULT_TIME, () -> network.delayNode(faultyNode, NETWORK_DELAY), network::healAll);
            case SLOW_DISK ->
                holdFault(
                        name,
                        FAULT_TIME,
                        () -> cluster.setFsyncDelay(faultyNode, FSYNC_DELAY),
                        () -> cluster.setFsyncDelay(faultyNode, Duration.ZERO));
            case FULL_DISK ->
                holdFault(
                        name,
                        DEGRADED_TIME,
                        () -> cluster.setFreeSpace(faultyNode, FULL_DISK_FREE_MEBIBYTES),
                        () -> cluster.setFreeSpace(faultyNode, 0));
            case SLOW_CPU, REPEATED_PAUSES -> {
                Duration period = Duration.ofMillis(scenario == Scenario.SLOW_CPU ? 100 : 700);
                recordEvent(name, () -> cluster.throttleNode(faultyNode, period, DEGRADED_TIME));
            }
            case SPLITS -> recordEvent(name, this::splitRanges);
            case MOVES -> recordEvent(name, this::moveRanges);
            case IMPORT -> recordEvent(name, this::importCopy);
            case GROW -> recordEvent(name, this::addNodes);
            case SHRINK -> recordEvent(name, this::removeNodes);
        }
    }

    private String findHottestLeader() {
        return client.getRanges().stream()
                .filter(range -> range.fromId() < dataset.userCount())
                .map(RangeInfo::leader)
                .filter(Objects::nonNull)
                .toList()
                .getLast();
    }

    private void restartNodesInTurn() {
        for (String nodeId : cluster.getNodeIds().subList(0, restartedNodeCount)) {
            cluster.getLauncher().stopNode(nodeId);
            cluster.startNode(nodeId);
            cluster.awaitReplication();
        }
    }

    private List<String> listFirstZone() {
        List<String> nodeIds = cluster.getNodeIds();
        return nodeIds.stream()
                .filter(nodeId -> nodeIds.indexOf(nodeId) % ZONE_COUNT == 0)
                .toList();
    }

    private void cutZone() {
        for (String nodeId : listFirstZone()) {
            cluster.getNetwork().isolateNode(nodeId, cluster.getNodeIds());
            Waits.sleep(PAUSE_TIME);
        }
        Waits.sleep(FAULT_TIME);
    }

    private boolean canRepairZone() {
        return cluster.getNodeIds().size() - listFirstZone().size() >= ZONE_COUNT;
    }

    private void loseZone() throws IOException {
        List<String> zone = listFirstZone();
        recordEvent(canRepairZone() ? "until repaired" : "lost", () -> {
            for (String nodeId : zone) {
                cluster.pauseNode(nodeId);
            }
            if (!canRepairZone()) {
                Waits.sleep(UNREPAIRED_LOSS_TIME);
                return;
            }
            Waits.waitUntil(
                    "no range has a replica on " + zone,
                    Duration.ofMinutes(5),
                    () -> client.getRanges().stream().allMatch(range -> Collections.disjoint(range.replicas(), zone)));
        });
        recordEvent("return", () -> {
            for (String nodeId : zone) {
                cluster.resumeNode(nodeId);
            }
            Waits.sleep(FAULT_TIME.multipliedBy(2));
        });
    }

    private void splitRanges() {
        for (int index = 0; index < SPLIT_COUNT; index++) {
            long chunk = dataset.getChunkCount() * (long) index / SPLIT_COUNT + 5;
            client.getAdmin().split(chunk << Dataset.CHUNK_BITS);
            Waits.sleep(Duration.ofSeconds(1));
        }
    }

    private void moveRanges() {
        for (int index = 0; index < MOVE_COUNT; index++) {
            List<RangeInfo> ranges = client.getRanges();
            RangeInfo range = ranges.get(ranges.size() * index / MOVE_COUNT);
            List<String> targets = cluster.getNodeIds().stream()
                    .filter(nodeId -> !range.replicas().contains(nodeId))
                    .toList();
            client.getAdmin()
                    .move(
                            range.rangeId(),
                            Objects.requireNonNullElse(
                                    range.leader(), range.replicas().getFirst()),
                            targets.get(index % targets.size()));
        }
    }

    /** Imports new tags for an eighth of the users. */
    private void importCopy() throws IOException {
        Dataset part =
                new Dataset(dataset.seed() + 1, dataset.userCount() / 8, dataset.tagCount(), dataset.densityFactor());
        new DatasetLoader(client, ClientGroup.createSingle(), part).importCopy("copy:", IMPORT_THREAD_COUNT);
    }

    /** The event lasts while the controller moves replicas to the new nodes. */
    private void addNodes() throws IOException {
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(Scenario.GROW.getDurationSeconds() - 5);
        for (int remaining = cluster.getNodeIds().size(); remaining > 0; remaining--) {
            cluster.getLauncher().addNode();
        }
        Waits.sleep(Duration.ofNanos(Math.max(0, endNanos - System.nanoTime())));
    }

    private void removeNodes() throws IOException {
        List<String> nodeIds = cluster.getNodeIds();
        List<String> leaving = nodeIds.subList(nodeIds.size() / 2, nodeIds.size());
        // Draining all first keeps replicas from moving to a node that leaves next.
        leaving.parallelStream()
                .forEach(nodeId ->
                        client.getAdmin().withTimeout(Duration.ofMinutes(10)).drain(nodeId));
        for (String nodeId : leaving) {
            cluster.getLauncher().removeNode(nodeId);
        }
    }

    private void holdFault(String name, Duration duration, Action inject, Action heal) throws IOException {
        recordEvent(name, () -> {
            inject.run();
            Waits.sleep(duration);
        });
        heal.run();
    }

    private void recordEvent(String name, Action action) throws IOException {
        double fromSeconds = System.currentTimeMillis() / 1e3;
        action.run();
        events.add(new BenchmarkResult.Event(name, fromSeconds, System.currentTimeMillis() / 1e3));
    }
}
