package io.orthant.testkit.simulator;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Configuration;
import io.orthant.raft.Member;
import io.orthant.server.replica.ReplicaLogs;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** The checks of what must keep working during a fault. Both start from a fully replicated cluster. */
final class AvailabilityCheck {
    /** The promised maximum latency of a count during one fault. */
    private static final Duration COUNT_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration FAULT_DURATION = Duration.ofSeconds(2);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final CheckedCluster clients;
    private final RandomGenerator random;

    AvailabilityCheck(SimulatedCluster cluster, CheckedCluster clients, RandomGenerator random) {
        this.cluster = cluster;
        this.clients = clients;
        this.random = random;
        simulation = cluster.getSimulation();
    }

    /** Pauses, kills, reboots or cuts off one node, preferably in a split or move. Every count through another node must succeed. */
    void checkCountsDuringOneFault() {
        NavigableMap<Long, RangeDescriptor> descriptors = cluster.collectDescriptors();
        simulation.runUntil(() -> !descriptors.equals(cluster.collectDescriptors()), Duration.ofMillis(200));
        simulation.runFor(Duration.ofNanos(random.nextLong(10_000_000)));
        SimulatedNode target = cluster.drawNode(random);
        simulation.trace(() -> "the only fault is on " + target);
        switch (random.nextInt(4)) {
            case 0 -> target.pause();
            case 1 -> target.getMachine().killProcess();
            case 2 -> {
                target.getMachine().cutPower();
                simulation.schedule(random.nextLong(FAULT_DURATION.toNanos() / 2), target::start);
            }
            default -> simulation.getNetwork().isolateNode(target.getNodeId());
        }
        long endNanos = simulation.getNanoTime() + FAULT_DURATION.toNanos();
        while (simulation.getNanoTime() < endNanos) {
            SimulatedNode endpoint = cluster.drawNode(random);
            if (endpoint != target
                    && !simulation.awaitResult(clients.sendCount(endpoint, IdInterval.ALL, COUNT_TIMEOUT))) {
                throw new Violation(
                        Violation.Check.AVAILABILITY,
                        "a count through " + endpoint + " fails although only " + target + " has a fault"
                                + cluster.describeReplicas());
            }
            simulation.runFor(Duration.ofMillis(random.nextLong(200)));
        }
        simulation.getNetwork().healLinks();
        target.resume();
        target.start();
    }

    /** Stops random nodes. Every range with a running majority must serve, through any node, and no other may (I7). */
    void checkIsolation() {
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
        boolean hasMajority = hasRunningMajority(range.configuration());
        IdInterval interval = range.interval();
        boolean serves = hasMajority
                ? clients.tryCount(endpoint, interval) && clients.tryUpdate(endpoint, interval)
                : simulation.awaitResult(clients.sendCount(endpoint, interval, Duration.ofMillis(500)));
        // A move or split that was under way changes which nodes are the majority.
        boolean isUnchanged = range.equals(cluster.collectDescriptors().get(range.getRangeId()));
        if (serves != hasMajority && isUnchanged && (serves || !isBlockedByPromotion(range))) {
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

    /** A promotion raises the quorum to three of four as soon as a running replica has logged it, before it commits. */
    private boolean isBlockedByPromotion(RangeDescriptor range) {
        return cluster.getNodes().stream()
                .filter(SimulatedNode::isRunning)
                .map(node -> node.findReplica(range.getRangeId()))
                .filter(Objects::nonNull)
                .map(ReplicaLogs::getLatestConfiguration)
                .anyMatch(logged ->
                        logged.getVoterCount() > range.configuration().getVoterCount() && !hasRunningMajority(logged));
    }

    /** Counts by itself, so that a defect in the product's quorum function cannot also change the expected result. */
    private boolean hasRunningMajority(Configuration configuration) {
        List<Member> runningVoters = configuration.getVoters().stream()
                .filter(voter -> cluster.getNode(voter.nodeId()).isRunning())
                .toList();
        return runningVoters.size() == configuration.getVoterCount()
                || runningVoters.stream().filter(Member::isSettled).count() > configuration.getVoterCount() / 2;
    }
}
