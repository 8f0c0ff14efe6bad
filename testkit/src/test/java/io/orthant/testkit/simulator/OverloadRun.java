package io.orthant.testkit.simulator;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.orthant.client.ErrorCode;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Open-loop load on nodes with little CPU time, measured in windows. The clients never retry, so all extra work is the cluster's own. */
final class OverloadRun {
    /** The requests of one kind that ended in a window. */
    static final class Outcomes {
        private final List<Long> latencies = new ArrayList<>();
        private int failureCount;
        private int overloadedCount;

        /** For updates, this code has the message "no leader with a majority". */
        private int unavailableCount;

        /** Returns 0 if no request ended. */
        double getSuccessShare() {
            return (double) latencies.size() / Math.max(1, latencies.size() + failureCount);
        }

        int getUnavailableCount() {
            return unavailableCount;
        }

        boolean hasOnlyOverloadErrors() {
            return failureCount == overloadedCount;
        }

        private String formatColumns(int seconds) {
            latencies.sort(null);
            return String.format(
                    Locale.ROOT,
                    "%7.1f %6s %6d %5d %5d",
                    (double) latencies.size() / seconds,
                    latencies.isEmpty() ? "-" : latencies.get((int) (0.99 * (latencies.size() - 1))) / 1_000_000,
                    failureCount,
                    overloadedCount,
                    unavailableCount);
        }
    }

    /** @param row has the columns of {@link #HEADER} */
    record Window(Outcomes counts, Outcomes updates, String row) {}

    static final String HEADER = """
                      |                counts                 |                updates                |
             end cores| offered    ok/s p99 ms failed   429   503| offered    ok/s p99 ms failed   429   503| messages/s connections  retries suspicions elections controllers""";

    private static final String RETRY_METER = "orthant.write.retries";
    private static final String SUSPICION_METER = "orthant.read.suspicions";

    /** As on the 1,000 real nodes. */
    private static final double RANGES_PER_NODE = 1.6;

    /** Opens the connections of an idle cluster before the first window. */
    private static final Duration IDLE_DURATION = Duration.ofSeconds(5);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final LoadRun load;
    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final SharedHosts hosts;
    private final MessageCostMeter messages;
    private final MeterRegistry metrics = new SimpleMeterRegistry();
    private Outcomes counts = new Outcomes();
    private Outcomes updates = new Outcomes();
    private SimulatedNode controller;
    private int controllerChangeCount;
    private int elapsedSeconds;

    OverloadRun(long seed, int nodeCount, int nodesPerHost, double coresPerNode, MessageCostMeter.Costs costs) {
        load = new LoadRun(seed, nodeCount, (int) Math.round(RANGES_PER_NODE * nodeCount));
        cluster = load.getCluster();
        simulation = cluster.getSimulation();
        random = simulation.getRandom().split();
        metrics.config()
                .meterFilter(MeterFilter.denyUnless(
                        id -> Set.of(RETRY_METER, SUSPICION_METER).contains(id.getName())));
        for (SimulatedNode node : cluster.getNodes()) {
            ((CompositeMeterRegistry)
                            node.getMachine().findProcess().getEnvironment().metrics())
                    .add(metrics);
        }
        hosts = new SharedHosts(cluster, nodesPerHost, coresPerNode);
        messages = new MessageCostMeter(simulation, costs);
        simulation.getNetwork().setMessageCosts(messages);
        controller = cluster.findLeader(RangeDescriptor.SYSTEM_RANGE_ID);
        pollController();
        simulation.runFor(IDLE_DURATION);
        var _ = messages.drainUsage((double) IDLE_DURATION.toSeconds());
    }

    void setPairsPerUpdate(int pairCount) {
        load.setPairsPerUpdate(pairCount);
    }

    /** Cuts off the nodes of a zone, which then get no requests. */
    void cutZone(int zoneIndex) {
        List<SimulatedNode> nodes = load.listZone(zoneIndex);
        load.excludeEntryNodes(nodes);
        nodes.forEach(node -> simulation.getNetwork().isolateNode(node.getNodeId()));
    }

    MessageCostMeter getMessages() {
        return messages;
    }

    /** Sends Poisson arrivals. Requests that are open at the end of the window count in a later one. */
    Window measureWindow(int seconds, double countsPerSecond, double updatesPerSecond) {
        counts = new Outcomes();
        updates = new Outcomes();
        controllerChangeCount = 0;
        Counter retries = metrics.counter(RETRY_METER);
        Counter suspicions = metrics.counter(SUSPICION_METER);
        double startRetryCount = retries.count();
        double startSuspicionCount = suspicions.count();
        double startUsedNanos = hosts.getUsedNanos();
        long startMessageCount = messages.getMessageCount();
        long startTermSum = sumTerms();

        scheduleArrivals(seconds, countsPerSecond, () -> load.sendCount(_ -> createCallback(true), 0));
        scheduleArrivals(seconds, updatesPerSecond, () -> load.sendUpdate(_ -> createCallback(false)));
        simulation.runFor(Duration.ofSeconds(seconds));

        elapsedSeconds += seconds;
        return new Window(
                counts,
                updates,
                String.format(
                        Locale.ROOT,
                        "%4d %5.1f| %7.0f %s| %7.0f %s| %10d %11d %8.0f %10.0f %9d %11d",
                        elapsedSeconds,
                        (hosts.getUsedNanos() - startUsedNanos) / 1e9 / seconds,
                        countsPerSecond,
                        counts.formatColumns(seconds),
                        updatesPerSecond,
                        updates.formatColumns(seconds),
                        (messages.getMessageCount() - startMessageCount) / seconds,
                        messages.getMedianConnectionCount(),
                        retries.count() - startRetryCount,
                        suspicions.count() - startSuspicionCount,
                        sumTerms() - startTermSum,
                        controllerChangeCount));
    }

    private void scheduleArrivals(int seconds, double requestsPerSecond, Runnable sender) {
        for (double time = random.nextExponential() / requestsPerSecond;
                time < seconds;
                time += random.nextExponential() / requestsPerSecond) {
            simulation.schedule((long) (time * 1e9), sender);
        }
    }

    private SimulatedNode.Callback<Object> createCallback(boolean isCount) {
        long sentNanos = simulation.getNanoTime();
        return (_, error) -> {
            Outcomes outcomes = isCount ? counts : updates;
            if (error == null) {
                outcomes.latencies.add(simulation.getNanoTime() - sentNanos);
            } else {
                outcomes.failureCount++;
                outcomes.overloadedCount += error.getCode() == ErrorCode.OVERLOADED ? 1 : 0;
                outcomes.unavailableCount += error.getCode() == ErrorCode.RANGE_UNAVAILABLE ? 1 : 0;
            }
        };
    }

    private void pollController() {
        SimulatedNode leader = cluster.findLeader(RangeDescriptor.SYSTEM_RANGE_ID);
        if (leader != null && !leader.equals(controller)) {
            controller = leader;
            controllerChangeCount++;
        }
        simulation.schedule(POLL_INTERVAL.toNanos(), this::pollController);
    }

    /** Returns the sum of the highest term of each range, which rises with each election or transfer of leadership. */
    private long sumTerms() {
        return cluster.getNodes().stream()
                .flatMap(node -> node.getReplicas().stream())
                .collect(Collectors.toMap(
                        replica -> replica.getDescriptor().getRangeId(),
                        replica -> replica.getStatus().term(),
                        Math::max))
                .values()
                .stream()
                .mapToLong(Long::longValue)
                .sum();
    }
}
