package io.orthant.testkit.simulator;

import io.orthant.raft.Configuration;
import io.orthant.raft.Identity;
import io.orthant.raft.Member;
import io.orthant.server.replica.ReplicaLogs;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.simulated.Simulation;
import io.orthant.testkit.simulator.StateLossInjector.Loss;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Tries to make two quorums of one range work apart. Each step may inject lost state, and then divides the machines anew. It lasts
 * a random time, or until a configuration entry is logged, since a quorum is at its weakest while only some replicas have that entry.
 */
final class SplitBrainSchedule {
    private static final Duration MAX_STEP_DURATION = Duration.ofSeconds(4);

    private enum EntryKind {
        ANY,
        /** The identities of the voters differ from those at the start of the step. */
        OTHER_VOTERS,
        OTHER_SETTLED_VOTERS;

        boolean matches(Configuration previous, Configuration latest) {
            return this == ANY
                    || (!listIdentities(latest).equals(listIdentities(previous))
                            && (this == OTHER_VOTERS || latest.isSettled()));
        }

        private static List<Identity> listIdentities(Configuration configuration) {
            return configuration.getVoters().stream().map(Member::identity).toList();
        }
    }

    /** A configuration entry, and the first machine that has logged it. */
    private record LoggedEntry(SimulatedNode node, Configuration configuration) {}

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final CheckedLoad load;
    private final StateLossInjector injector;
    private final RunStatistics statistics;
    private final RandomGenerator random;

    /** The entry that has ended the previous step. */
    private @Nullable LoggedEntry lastEntry;

    SplitBrainSchedule(
            SimulatedCluster cluster, CheckedLoad load, StateLossInjector injector, RunStatistics statistics) {
        this.cluster = cluster;
        this.load = load;
        this.injector = injector;
        this.statistics = statistics;
        simulation = cluster.getSimulation();
        random = simulation.getRandom().split();
    }

    /** Injects each of {@code losses} on one of {@code targets}, mostly on different ones. */
    void runSteps(List<Loss> losses, List<SimulatedNode> targets) {
        List<SimulatedNode> unusedTargets = new ArrayList<>(targets);
        for (int index = 0; index < losses.size(); index++) {
            SimulatedNode target =
                    drawTarget(unusedTargets.isEmpty() || random.nextInt(16) == 0 ? targets : unusedTargets);
            Loss loss = losses.get(index);
            Optional<SimulatedNode> replacedNode =
                    unusedTargets.stream().filter(injector::hasPredecessor).findFirst();
            if (loss == Loss.REPLACEMENT && replacedNode.isPresent()) {
                loss = Loss.RETURNING_PREDECESSOR;
                target = replacedNode.get();
            }
            unusedTargets.remove(target);
            SimulatedNode result = injector.injectLoss(loss, target);
            if (index == losses.size() - 1 && lastEntry != null && random.nextInt(4) > 0) {
                break;
            }
            lastEntry = null;
            if (random.nextInt(4) > 0) {
                // The other nodes admit the new disk.
                separateMachines(result == target ? List.of() : List.of(target));
                waitForConfigurationEntry();
            } else if (random.nextBoolean()) {
                runRandomStep();
            }
            if (lastEntry != null && random.nextInt(loss == Loss.REBOOT ? 2 : 6) == 0) {
                // The next loss meets an entry that is durable on some replicas only.
                partitionMachines();
                simulation.runFor(Duration.ofMillis(random.nextLong(200)));
            }
        }
        for (int stepCount = random.nextInt(4) == 0 ? random.nextInt(1, 3) : 0; stepCount > 0; stepCount--) {
            partitionMachines();
            simulation.runFor(Duration.ofMillis(random.nextLong(MAX_STEP_DURATION.toMillis())));
            runRandomStep();
        }
        partitionMachines();
        lastEntry = null;
        load.getWorkload().setWritesSuspended(false);
        simulation.runFor(Duration.ofMillis(random.nextLong(1500, 6000)));
    }

    /** Lets one node miss the next writes. It then knows no log position that the new snapshots lack. */
    void isolateRandomNode() {
        separateMachines(List.of(cluster.drawNode(random)));
        simulation.runFor(Duration.ofMillis(random.nextLong(500)));
        injector.takeSnapshots();
        simulation.runFor(Duration.ofMillis(random.nextLong(3000)));
    }

    /** Returns just after one of the next few configuration entries is logged, often before it is sent, or after a timeout. */
    void waitForConfigurationEntry() {
        EntryKind kind = EntryKind.values()[random.nextInt(EntryKind.values().length)];
        for (int count = kind == EntryKind.ANY ? random.nextInt(1, 5) : 1; count > 0; count--) {
            Map<Long, Configuration> configurations = collectConfigurations();
            simulation.runUntil(() -> (lastEntry = findNewEntry(configurations, kind)) != null, MAX_STEP_DURATION);
            if (lastEntry == null) {
                return;
            }
        }
        statistics.incrementCounter("partitions at a configuration entry");
        if (random.nextInt(3) == 0) {
            simulation.runFor(Duration.ofNanos(random.nextLong(100_000_000 >> random.nextInt(10))));
        }
    }

    private void runRandomStep() {
        if (random.nextBoolean()) {
            partitionMachines();
        } else {
            simulation.trace(() -> "each machine sends to a random machine of each node");
            simulation.getNetwork().setRouter(MachineRouters.createRandomChoice(cluster.listAllNodes(), random));
        }
        if (random.nextBoolean()) {
            injector.takeSnapshots();
        }
        if (random.nextBoolean()) {
            waitForConfigurationEntry();
        } else {
            simulation.runFor(Duration.ofMillis(random.nextLong(MAX_STEP_DURATION.toMillis())));
        }
    }

    /** Prefers the voters of the range that has just logged a configuration. */
    private SimulatedNode drawTarget(List<SimulatedNode> nodes) {
        List<SimulatedNode> voters = nodes.stream()
                .filter(node -> lastEntry != null && lastEntry.configuration.findMember(node.getNodeId()) != null)
                .toList();
        List<SimulatedNode> choices = voters.isEmpty() ? nodes : voters;
        return choices.get(random.nextInt(choices.size()));
    }

    /** Puts each extra machine opposite the member with its node ID. A leader with a new entry mostly keeps only extra machines. */
    private void partitionMachines() {
        List<SimulatedNode> side = new ArrayList<>();
        for (int attempt = 0;
                side.isEmpty() || side.size() == cluster.listAllNodes().size();
                attempt++) {
            boolean isolatesLeader = attempt == 0 && lastEntry != null && random.nextInt(3) > 0;
            side.clear();
            cluster.getNodes().stream()
                    .filter(node -> isolatesLeader ? node == lastEntry.node : random.nextBoolean())
                    .forEach(side::add);
            cluster.getExtraNodes().stream()
                    .filter(node -> !side.contains(cluster.getNode(node.getNodeId())))
                    .forEach(side::add);
        }
        separateMachines(side);
    }

    void separateMachines(List<SimulatedNode> side) {
        simulation.trace(() -> "partition " + side + " of " + cluster.listAllNodes());
        simulation.getNetwork().setRouter(MachineRouters.createPartition(cluster.listAllNodes(), side));
    }

    private Map<Long, Configuration> collectConfigurations() {
        Map<Long, Configuration> configurations = new HashMap<>();
        for (SimulatedNode node : cluster.listAllNodes()) {
            for (LocalReplica replica : node.getReplicas()) {
                configurations.merge(
                        replica.getDescriptor().getRangeId(),
                        ReplicaLogs.getLatestConfiguration(replica),
                        (first, second) -> first.generation() >= second.generation() ? first : second);
            }
        }
        return configurations;
    }

    private @Nullable LoggedEntry findNewEntry(Map<Long, Configuration> configurations, EntryKind kind) {
        for (SimulatedNode node : cluster.listAllNodes()) {
            for (LocalReplica replica : node.getReplicas()) {
                Configuration latest = ReplicaLogs.getLatestConfiguration(replica);
                Configuration previous =
                        configurations.getOrDefault(replica.getDescriptor().getRangeId(), latest);
                if (latest.generation() > previous.generation() && kind.matches(previous, latest)) {
                    return new LoggedEntry(node, latest);
                }
            }
        }
        return null;
    }
}
