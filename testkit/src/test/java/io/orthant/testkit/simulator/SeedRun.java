package io.orthant.testkit.simulator;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.placement.PlacementOptions;
import io.orthant.server.replica.RangeDescriptor;
import io.orthant.server.simulated.Simulation;
import io.orthant.testkit.simulator.StateLossInjector.Loss;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** One seed: founding, load under faults with or without a loss of state, recovery, and the final checks. */
final class SeedRun {
    private static final long[] HEAP_BYTES = {64 << 10, 64 << 10, 256 << 10, 16 << 20};

    /** A long latency widens the windows in which elections, splits and reads race. */
    private static final long[] LATENCY_NANOS = {500_000, 500_000, 5_000_000, 40_000_000};

    private final RunStatistics statistics;
    private final SimulatedCluster.Settings settings;
    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final CheckedCluster clients;
    private final RandomGenerator random;

    SeedRun(long seed, RunStatistics statistics) {
        this.statistics = statistics;
        random = new SplittableRandom(~seed);
        // A small heap makes checkpoints, log trimming and therefore snapshots frequent.
        settings = new SimulatedCluster.Settings(
                3 + random.nextInt(3),
                HEAP_BYTES[random.nextInt(HEAP_BYTES.length)],
                random.nextBoolean() ? 512 : PlacementOptions.DEFAULT_RANGE_BYTES,
                random.nextInt(3) == 0,
                random.nextInt(4) == 0);
        cluster = new SimulatedCluster(seed, settings);
        simulation = cluster.getSimulation();
        simulation.getNetwork().setMaxLatencyNanos(LATENCY_NANOS[random.nextInt(LATENCY_NANOS.length)]);
        clients = new CheckedCluster(cluster);
    }

    Simulation getSimulation() {
        return simulation;
    }

    /** @throws AssertionError if a check fails or a node halts without an injected cause */
    void run() {
        tracePhase("founding with " + settings);
        cluster.initialize();
        FaultInjector faults = new FaultInjector(cluster, statistics);
        int maxFillerCount = (int) Math.min(settings.heapBytes() / 128, random.nextInt(16) == 0 ? 100_000 : 512);
        Workload workload = new Workload(
                cluster,
                clients.getReader(),
                clients.getProducers(),
                maxFillerCount,
                statistics,
                faults::handleAcknowledgement);
        workload.start();
        faults.start();
        runForUpTo(6);
        for (int round = random.nextInt(3); round > 0; round--) {
            injectStateLoss(faults);
        }
        runForUpTo(6);

        tracePhase("recovery");
        faults.stop();
        workload.stop();
        cluster.waitUntilNoDefect(
                () -> workload.hasPendingWrite() ? "a write is not acknowledged" : null, Duration.ofSeconds(90));
        cluster.waitUntilRecovered();
        clients.checkAllData();
        tracePhase("isolation");
        checkIsolation();
        statistics.add("ranges at the end", cluster.collectDescriptors().size() - 1);
        statistics.add("simulated milliseconds", simulation.getNanoTime() / 1_000_000);
        statistics.add("events", simulation.getEventCount());
    }

    private void injectStateLoss(FaultInjector faults) {
        SimulatedNode victim = cluster.drawNode(random);
        StateLossInjector injector = new StateLossInjector(victim);
        Loss loss = Loss.values()[random.nextInt(Loss.values().length)];
        // Lost state does the most harm when its node then forms a majority with one that missed the same writes.
        SimulatedNode laggard = cluster.drawNode(random);
        boolean hasLaggard = laggard != victim && random.nextBoolean();
        if (hasLaggard || !loss.hasLocalEvidence) {
            runForUpTo(1);
            faults.stop();
            cluster.waitUntilRecovered();
        }
        if (hasLaggard) {
            simulation.getNetwork().isolateNode(laggard.getNodeId());
        }
        runForUpTo(3);
        tracePhase(loss + " on " + victim + (hasLaggard ? " while " + laggard + " lags" : ""));
        statistics.increment("loss " + loss);
        injector.restartWithLoss(loss, random);
        if (!loss.hasLocalEvidence) {
            cluster.waitUntilNoDefect(
                    () -> victim.findCore().getReplicas().isStarted() ? null : "node " + victim + " does not start",
                    Duration.ofSeconds(30));
        }
        if (hasLaggard) {
            separateNodes(List.of(victim, laggard));
        }
        faults.start();
        runForUpTo(5);
        simulation.getNetwork().healLinks();
        // Another loss is covered only after this one is repaired.
        faults.stop();
        cluster.waitUntilRecovered();
        faults.start();
    }

    private void separateNodes(List<SimulatedNode> side) {
        simulation.getNetwork().healLinks();
        for (SimulatedNode inside : side) {
            for (SimulatedNode outside : cluster.getNodes()) {
                if (!side.contains(outside)) {
                    simulation.getNetwork().cutLink(inside.getNodeId(), outside.getNodeId());
                    simulation.getNetwork().cutLink(outside.getNodeId(), inside.getNodeId());
                }
            }
        }
    }

    /** Stops random nodes. Every range with a running majority must serve, through any node, and no other may (I7, P4). */
    private void checkIsolation() {
        cluster.waitUntilRecovered();
        Collection<RangeDescriptor> ranges =
                cluster.collectDescriptors().tailMap(0L).values();
        SimulatedNode endpoint = cluster.drawNode(random);
        for (SimulatedNode node : cluster.getNodes()) {
            if (node != endpoint && random.nextBoolean()) {
                if (random.nextBoolean()) {
                    node.getMachine().killProcess();
                } else {
                    node.pause();
                }
            }
        }
        RangeDescriptor range = List.copyOf(ranges).get(random.nextInt(ranges.size()));
        boolean hasMajority = range.configuration().getVoters().stream()
                        .filter(voter -> cluster.getNode(voter.nodeId()).isRunning())
                        .count()
                >= range.configuration().getQuorumSize();
        IdInterval interval = range.interval();
        boolean serves = hasMajority
                ? clients.tryCount(endpoint, interval) && clients.tryUpdate(endpoint, interval)
                : simulation.awaitResult(clients.sendCount(endpoint, interval, Duration.ofMillis(500)));
        // A move or split that was under way changes which nodes are the majority.
        if (serves != hasMajority && range.equals(cluster.collectDescriptors().get(range.getRangeId()))) {
            throw new Violation(
                    Violation.Check.ISOLATION,
                    "range " + range.getRangeId() + (serves ? " serves without" : " fails with")
                            + " a majority through "
                            + endpoint + "; running: "
                            + cluster.getNodes().stream()
                                    .filter(SimulatedNode::isRunning)
                                    .toList()
                            + cluster.describeReplicas());
        }
    }

    private void runForUpTo(int seconds) {
        simulation.runFor(Duration.ofMillis(random.nextLong(1000L * seconds)));
    }

    private void tracePhase(String phase) {
        simulation.trace(() -> "phase: " + phase);
    }
}
