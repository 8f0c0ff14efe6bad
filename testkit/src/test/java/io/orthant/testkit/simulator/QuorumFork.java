package io.orthant.testkit.simulator;

import io.orthant.raft.Configuration;
import io.orthant.raft.Member;
import io.orthant.server.replica.ReplicaLogs;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.simulated.Simulation;
import io.orthant.testkit.simulator.StateLossInjector.Loss;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * The schedules by which the model of one group refutes simpler rules of identity (journal/simulating-identity.md). Random schedules reach
 * each only once in hundreds of seeds. Here the range, its state, the load and all timing stay random. Each leaves the network divided.
 */
final class QuorumFork {
    private static final Duration ENTRY_TIMEOUT = Duration.ofSeconds(8);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final StateLossInjector injector;
    private final SplitBrainSchedule schedule;
    private final RunStatistics statistics;
    private final RandomGenerator random;
    private final long rangeId;

    /** The first voter leads the range. */
    private final List<SimulatedNode> voters = new ArrayList<>();

    /** The cluster must be fully replicated, and have at least three nodes. */
    QuorumFork(
            SimulatedCluster cluster,
            StateLossInjector injector,
            SplitBrainSchedule schedule,
            RunStatistics statistics) {
        this.cluster = cluster;
        this.injector = injector;
        this.schedule = schedule;
        this.statistics = statistics;
        simulation = cluster.getSimulation();
        random = simulation.getRandom().split();
        var ranges = List.copyOf(cluster.collectDescriptors().values());
        var range = ranges.get(random.nextInt(ranges.size()));
        rangeId = range.getRangeId();
        range.configuration().getVoters().forEach(voter -> voters.add(cluster.getNode(voter.nodeId())));
        Collections.shuffle(voters, random);
        moveLeaderToFront();
    }

    /** A second machine of the second voter is with the leader, and the original with the third voter. */
    void forkWithSecondMachine(Loss loss) {
        separateLeaderWith(injectLoss(loss, voters.get(1)));
    }

    /** A new disk of the leader and a clone of the second voter are with the third. */
    void forkWithNewStoreAndClone() {
        injectLoss(Loss.REPLACEMENT, voters.get(0));
        injectLoss(Loss.CLONE, voters.get(1));
        separateLeaderWith(voters.get(1));
    }

    /** Only the leader and a new disk get the entry that admits it, with or without a clone of the third voter. */
    void forkAtAdmission(boolean clonesThirdVoter) {
        SimulatedNode replacement = replaceSecondVoter();
        if (waitForEntry(hasOtherIdentity(voters.get(1)))) {
            if (clonesThirdVoter) {
                separateLeaderWith(replacement, injectLoss(Loss.CLONE, voters.get(2)));
            } else {
                separateLeaderWith(replacement);
            }
        }
    }

    /** Only the leader and a new disk get the entry that settles it. The old disk meets a clone of the leader. */
    void forkAtSettlement() {
        SimulatedNode replacement = replaceSecondVoter();
        if (waitForEntry(hasOtherIdentity(voters.get(1)).and(Configuration::isSettled))) {
            injectLoss(Loss.CLONE, voters.get(0));
            separateLeaderWith(replacement);
        }
    }

    /** The leader reboots with the only copy of the entry that settles a rebooted voter. */
    void rebootLeaderAtSettlement() {
        Predicate<Configuration> isAdmitted = hasOtherIdentity(voters.get(1));
        injector.injectLoss(Loss.REBOOT, voters.get(1));
        if (waitForEntry(isAdmitted.and(Configuration::isSettled))) {
            schedule.separateMachines(List.of(voters.get(0)));
            simulation.runFor(Duration.ofMillis(random.nextLong(20, 200)));
            injector.injectLoss(Loss.REBOOT, voters.get(0));
        }
    }

    /** Only the leader and a clone of the second voter get the first entry of the third voter's demotion. */
    void forkAtDemotion() {
        SimulatedNode stoppedNode = stopBesideDeadVoter();
        boolean hasEntry = waitForEntry(configuration -> !configuration.isSettled());
        if (hasEntry) {
            separateLeaderWith(injectLoss(Loss.CLONE, voters.get(1)));
        }
        voters.get(2).enable();
        simulation.runFor(Duration.ofMillis(random.nextLong(20, 200)));
        stoppedNode.restart();
    }

    /** Only the leader and the demoted voter get the entry that promotes it. The other voter meets a clone of the leader. */
    void forkAtPromotion() {
        stopBesideDeadVoter();
        boolean hasEntry = waitForEntry(configuration -> configuration.getVoterCount() == 2)
                && waitForEntry(configuration -> configuration.getVoterCount() == 3);
        voters.get(2).enable();
        if (hasEntry) {
            injectLoss(Loss.CLONE, voters.get(0));
            separateLeaderWith(voters.get(2));
        }
    }

    /** A node and its clone both ask for the anchor that it has handed over. One of them then meets the voter that was dead. */
    void forkAtHandover() {
        voters.get(2).disable();
        SimulatedNode original = voters.get(1);
        original.stopOrderly(random.nextBoolean() ? original.getMachine()::cutPower : () -> {});
        simulation.runUntil(() -> !original.isRunning(), ENTRY_TIMEOUT);
        List<SimulatedNode> machines = new ArrayList<>(List.of(original, injectLoss(Loss.CLONE, original)));
        original.start();
        Collections.shuffle(machines, random);
        for (SimulatedNode machine : machines) {
            schedule.separateMachines(List.of(machine));
            simulation.runFor(Duration.ofMillis(random.nextLong(2500)));
        }
        voters.get(2).enable();
        separateLeaderWith(machines.get(random.nextInt(2)));
    }

    private SimulatedNode replaceSecondVoter() {
        SimulatedNode replacement = injectLoss(Loss.REPLACEMENT, voters.get(1));
        schedule.separateMachines(List.of(voters.get(1)));
        return replacement;
    }

    /** Returns the stopped node, which starts again after its exit. */
    private SimulatedNode stopBesideDeadVoter() {
        voters.get(2).disable();
        SimulatedNode stoppedNode = voters.get(random.nextInt(2));
        stoppedNode.disableHandover();
        stoppedNode.stopOrderly(stoppedNode::start);
        return stoppedNode;
    }

    private SimulatedNode injectLoss(Loss loss, SimulatedNode node) {
        injector.takeSnapshots();
        return injector.injectLoss(loss, node);
    }

    private Predicate<Configuration> hasOtherIdentity(SimulatedNode node) {
        Member original =
                cluster.collectDescriptors().get(rangeId).configuration().findMember(node.getNodeId());
        return configuration -> {
            Member member = configuration.findMember(original.replicaId());
            return member != null && !member.identity().equals(original.identity());
        };
    }

    /** Returns true just after the leader has logged an entry that satisfies {@code condition}, or false after a timeout. */
    private boolean waitForEntry(Predicate<Configuration> condition) {
        boolean hasEntry = simulation.runUntil(
                () -> {
                    for (SimulatedNode voter : voters) {
                        LocalReplica replica = voter.findReplica(rangeId);
                        if (replica != null
                                && replica.isLeader()
                                && condition.test(ReplicaLogs.getLatestConfiguration(replica))) {
                            return true;
                        }
                    }
                    return false;
                },
                ENTRY_TIMEOUT);
        statistics.incrementCounter(hasEntry ? "forks: awaited entries" : "forks: missed entries");
        moveLeaderToFront();
        return hasEntry;
    }

    private void moveLeaderToFront() {
        int index = voters.indexOf(cluster.findLeader(rangeId));
        if (index > 0) {
            // A voter that has a second machine or is dead leads nothing, so it keeps its index.
            Collections.swap(voters, 0, index);
        }
    }

    /** Each node that is no voter joins a random side. */
    private void separateLeaderWith(SimulatedNode... machines) {
        List<SimulatedNode> side = new ArrayList<>(List.of(machines));
        side.add(voters.get(0));
        cluster.getNodes().stream()
                .filter(node -> !voters.contains(node) && random.nextBoolean())
                .forEach(side::add);
        schedule.separateMachines(side);
    }
}
