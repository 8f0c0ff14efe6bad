package io.orthant.testkit.simulator;

import io.orthant.raft.Configuration;
import io.orthant.server.replica.ReplicaLogs;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Adds the spare nodes one by one, under the caller's checked load, with faults or with the loss of one disk. */
final class GrowthRun {
    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final FaultInjector faults;
    private final RunStatistics statistics;
    private final Runnable recovery;
    private final RandomGenerator random;

    /** @param recovery ends all faults, and waits until every range is fully replicated */
    GrowthRun(SimulatedCluster cluster, FaultInjector faults, RunStatistics statistics, Runnable recovery) {
        this.cluster = cluster;
        this.faults = faults;
        this.statistics = statistics;
        this.recovery = recovery;
        simulation = cluster.getSimulation();
        random = simulation.getRandom().split();
    }

    void addNodes() {
        while (cluster.hasSpareNode()) {
            runForUpTo(1000);
            List<SimulatedNode> oldNodes = new ArrayList<>(cluster.getNodes());
            SimulatedNode added = cluster.addNode();
            simulation.trace(() -> "adding " + added);
            statistics.incrementCounter("added nodes");
            // The only disk of a cluster has no peer to recover from.
            if (oldNodes.size() > 1 && random.nextBoolean()) {
                Collections.shuffle(oldNodes, random);
                loseDiskDuringPromotion(added, oldNodes.get(0), oldNodes.get(1));
            } else {
                faults.start();
                runForUpTo(4000);
            }
            recovery.run();
        }
    }

    /** A change of the quorum is at its weakest while one old voter has missed it, and another forgets it. */
    private void loseDiskDuringPromotion(SimulatedNode added, SimulatedNode laggard, SimulatedNode target) {
        boolean waitsForVote = random.nextBoolean();
        simulation.runUntil(
                () -> target.getReplicas().stream()
                        .map(ReplicaLogs::getLatestConfiguration)
                        .anyMatch(configuration -> hasMember(configuration, added, waitsForVote)),
                Duration.ofSeconds(5));
        runForUpTo(waitsForVote ? 1 : 20);
        simulation.getNetwork().isolateNode(laggard.getNodeId());
        runForUpTo(3000);
        simulation.trace(() -> "EMPTY_DISK on " + target + " while " + laggard + " lags");
        statistics.incrementCounter("disk losses during growth");
        new StateLossInjector(target).restartWithLoss(StateLossInjector.Loss.EMPTY_DISK, random);
        cluster.separateNodes(List.of(target, laggard));
        runForUpTo(8000);
        simulation.getNetwork().healLinks();
    }

    private static boolean hasMember(Configuration configuration, SimulatedNode node, boolean requiresVote) {
        return configuration.members().stream()
                .anyMatch(member -> member.nodeId().equals(node.getNodeId()) && (member.isVoter() || !requiresVote));
    }

    private void runForUpTo(long millis) {
        simulation.runFor(Duration.ofNanos(random.nextLong(1_000_000 * millis)));
    }
}
