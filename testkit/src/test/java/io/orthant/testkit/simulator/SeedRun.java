package io.orthant.testkit.simulator;

import io.orthant.server.placement.cluster.PlacementOptions;
import io.orthant.server.simulated.CostModel;
import io.orthant.server.simulated.SimulatedDisk;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One seed: founding, growth, load under faults, rounds of lost state and recoveries, and the final checks. */
final class SeedRun {
    private static final long[] HEAP_BYTES = {64 << 10, 64 << 10, 256 << 10, 16 << 20};

    /** A long latency widens the windows in which elections, splits and reads race. */
    private static final long[] LATENCY_NANOS = {500_000, 500_000, 5_000_000, 40_000_000};

    private static final long MAX_AVAILABILITY_LATENCY_NANOS = 5_000_000;

    /** 20 Mbit/s, the slowest link that a node is designed for. */
    private static final long SLOW_LINK_BYTES_PER_SECOND = 2_500_000;

    private final RunStatistics statistics;
    private final long maxLatencyNanos;
    private final SimulatedCluster.Settings settings;
    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final boolean checksRestores;
    private final @Nullable ScriptedRound scriptedRound;

    SeedRun(long seed, RunStatistics statistics) {
        this.statistics = statistics;
        checksRestores = seed % 4 == 0;
        random = new SplittableRandom(~seed);
        // A small heap makes checkpoints, log trimming and therefore snapshots frequent.
        settings = new SimulatedCluster.Settings(
                random.nextInt(12) == 0 ? 1 + random.nextInt(2) : 3 + random.nextInt(3),
                HEAP_BYTES[random.nextInt(HEAP_BYTES.length)],
                random.nextBoolean() ? 512 : PlacementOptions.DEFAULT_RANGE_BYTES,
                random.nextInt(3) == 0,
                random.nextInt(4) == 0);
        scriptedRound = settings.nodeCount() >= 3 ? ScriptedRound.findForSeed(seed) : null;
        int founderCount = seed % 8 == 1 ? 1 + Math.floorMod(seed / 8, 3) : settings.nodeCount();
        cluster = new SimulatedCluster(seed, settings, _ -> "", founderCount);
        simulation = cluster.getSimulation();
        cluster.addStartListener(new CoverageCounter(statistics)::watchNode);
        maxLatencyNanos = LATENCY_NANOS[random.nextInt(LATENCY_NANOS.length)];
        simulation.getNetwork().setMaxLatencyNanos(maxLatencyNanos);
        if (maxLatencyNanos == MAX_AVAILABILITY_LATENCY_NANOS && seed % 3 == 0) {
            simulation.setCostModel(CostModel.SMALL_VM);
        }
        if (seed % 7 == 0) {
            statistics.incrementCounter("runs with anchors on a second device");
            cluster.getNodes().forEach(node -> node.getMachine().setDurableAnchors(true));
        }
        if (seed % 5 == 0) {
            simulation.getNetwork().setMaxBandwidth(SLOW_LINK_BYTES_PER_SECOND);
        }
    }

    Simulation getSimulation() {
        return simulation;
    }

    /** @throws AssertionError if a check fails or a node halts without an injected cause */
    void run() {
        tracePhase("founding with " + settings);
        FaultInjector faults = new FaultInjector(cluster, statistics);
        if (random.nextInt(8) == 0) {
            foundUnderFaults(faults);
        } else {
            cluster.initialize();
        }
        if (checksRestores) {
            tracePhase("restores");
            new RestoreRun(cluster, faults, statistics).checkRestores();
        }
        int maxFillerCount = (int) Math.min(settings.heapBytes() / 128, random.nextInt(16) == 0 ? 100_000 : 512);
        boolean allowsLoss = random.nextBoolean() || (scriptedRound != null && scriptedRound.mayLoseWrites);
        CheckedLoad load = new CheckedLoad(cluster, faults, statistics, maxFillerCount, allowsLoss);
        load.startClients();
        IdentityRun identities = new IdentityRun(cluster, faults, load, statistics);
        while (cluster.hasSpareNode()) {
            runForUpTo(1);
            identities.addNode();
        }
        load.getTokens().start();
        // With fewer than three nodes, no range tolerates the loss of one.
        boolean isRedundant = settings.nodeCount() >= 3;
        if (isRedundant && maxLatencyNanos <= MAX_AVAILABILITY_LATENCY_NANOS && random.nextBoolean()) {
            // An fsync that began during an earlier fault can outlast that fault by seconds.
            if (faults.hasInjectedFault()) {
                load.waitUntilRecovered();
            }
            runForUpTo(3);
            tracePhase("one fault");
            new AvailabilityCheck(cluster, load.getClients(), random).checkCountsDuringOneFault();
        }
        faults.start();
        runForUpTo(6);
        if (isRedundant && random.nextInt(64) == 0) {
            outlastFailureDetection(faults);
        }
        if (random.nextInt(16) == 0) {
            copyAllDisks(faults, load);
        }
        int roundCount = Math.max(random.nextInt(4), scriptedRound == null ? 0 : 1);
        int scriptedIndex = scriptedRound == null ? -1 : random.nextInt(roundCount);
        for (int index = 0; index < roundCount; index++) {
            if (index == scriptedIndex) {
                identities.runScriptedRound(scriptedRound);
            } else {
                identities.runRandomRound();
            }
            faults.start();
            runForUpTo(2);
        }
        runForUpTo(3);

        tracePhase("recovery");
        load.stopAndCheck();
        boolean hasRecovered = !cluster.getNodes()
                .getFirst()
                .findCore()
                .getView()
                .getPreviousClusterIds()
                .isEmpty();
        if (random.nextInt(4) == 0 || hasRecovered) {
            cluster.waitUntilNoDefect(cluster::findLeak, Duration.ofSeconds(90));
        }
        if (isRedundant) {
            tracePhase("freshness");
            FreshnessCheck.countAfterLossOfLeader(cluster, load.getClients(), random);
        }
        tracePhase("isolation");
        new AvailabilityCheck(cluster, load.getClients(), random).checkIsolation();
        statistics.addToCounter(
                "ranges at the end", cluster.collectDescriptors().size() - 1);
        statistics.addToCounter("simulated milliseconds", simulation.getNanoTime() / 1_000_000);
        statistics.addToCounter("events", simulation.getEventCount());
    }

    /** The operator repeats {@code init} on the same node until it succeeds. */
    private void foundUnderFaults(FaultInjector faults) {
        cluster.getNodes().forEach(SimulatedNode::start);
        faults.start();
        for (int attempt = 0; attempt < 3; attempt++) {
            cluster.requestInitialization(Duration.ofSeconds(1));
            faults.injectFault(cluster.drawNode(random));
            runForUpTo(1);
        }
        faults.stop();
        cluster.initialize();
    }

    /** Keeps a node cut off until the controller has declared it dead and has replaced its replicas. */
    private void outlastFailureDetection(FaultInjector faults) {
        SimulatedNode target = cluster.drawNode(random);
        tracePhase("long outage of " + target);
        statistics.incrementCounter("long outages");
        faults.stop();
        simulation.getNetwork().isolateNode(target.getNodeId());
        simulation.runFor(Duration.ofSeconds(40));
        faults.start();
        runForUpTo(10);
        simulation.getNetwork().healLinks();
    }

    /** Moves the whole cluster to new disks, which equals a reboot of all machines. */
    private void copyAllDisks(FaultInjector faults, CheckedLoad load) {
        tracePhase("copy of all disks");
        statistics.incrementCounter("copies of all disks");
        for (SimulatedNode node : cluster.getNodes()) {
            node.getMachine().cutPower();
            SimulatedDisk disk = node.getMachine().getDisk();
            disk.restoreImage(disk.copyImage());
        }
        cluster.getNodes().forEach(SimulatedNode::start);
        runForUpTo(3);
        load.waitUntilRecovered();
        faults.start();
    }

    private void runForUpTo(int seconds) {
        simulation.runFor(Duration.ofMillis(random.nextLong(1000L * seconds)));
    }

    private void tracePhase(String phase) {
        simulation.trace(() -> "phase: " + phase);
    }
}
