package io.orthant.testkit.simulator;

import io.orthant.raft.RaftMessage.Append;
import io.orthant.server.replica.protocol.ReplicaMessages.ChunkResponse;
import io.orthant.server.replica.protocol.ReplicaMessages.Envelope;
import io.orthant.server.replica.protocol.ReplicaMessages.RaftFrame;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.simulated.SimulatedDisk;
import io.orthant.server.simulated.SimulatedNetwork;
import io.orthant.server.simulated.SimulatedProcess;
import io.orthant.server.simulated.Simulation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Injects faults that keep all durable state. Each run enables a random subset, because a run with every kind of fault
 * seldom lets one kind go deep.
 */
final class FaultInjector {
    enum Fault {
        KILL,
        ORDERLY_STOP,
        POWER_LOSS,
        POWER_LOSS_IN_TASK,
        CLUSTER_POWER_LOSS,
        PAUSE,
        ISOLATION,
        PARTITION,
        ONE_WAY_CUT,
        UNRELIABLE_NETWORK,
        DELAYED_MESSAGE_TYPE,
        PARTIAL_APPENDS,
        SLOW_LINKS,
        SLOW_DISK,
        SLOW_WORKERS,
        FULL_DISK,
        FAILED_FSYNC,
        CLOCK_JUMP
    }

    private record Link(String senderNodeId, String receiverNodeId) {}

    /** The faults that interrupt a step of a protocol. */
    private static final List<Fault> INTERRUPTIONS = List.of(
            Fault.KILL,
            Fault.POWER_LOSS,
            Fault.POWER_LOSS_IN_TASK,
            Fault.POWER_LOSS_IN_TASK,
            Fault.CLUSTER_POWER_LOSS,
            Fault.PAUSE,
            Fault.ISOLATION);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final RandomGenerator random;
    private final RunStatistics statistics;
    private final List<Fault> enabledFaults = new ArrayList<>();
    private final Set<Runnable> pendingRepairs = new LinkedHashSet<>();
    private final List<Link> cutLinks = new ArrayList<>();
    private final long meanIntervalNanos;
    private final int acknowledgementsPerFault;
    private @Nullable Class<?> delayedType;
    private @Nullable String delayedNodeId;
    private int messagesUntilTypeChoice;
    private int messagesUntilFault;
    private @Nullable Package awaitedPackage;
    private int packageMessagesUntilFault;
    private int stopCount;
    private int orderlyStopCount;
    private boolean isActive;
    private boolean hasInjectedFault;

    FaultInjector(SimulatedCluster cluster, RunStatistics statistics) {
        this.cluster = cluster;
        this.statistics = statistics;
        simulation = cluster.getSimulation();
        network = simulation.getNetwork();
        random = simulation.getRandom().split();
        int inverseShare = 1 + random.nextInt(4);
        while (enabledFaults.isEmpty()) {
            Arrays.stream(Fault.values())
                    .filter(_ -> random.nextInt(inverseShare) == 0)
                    .forEach(enabledFaults::add);
        }
        meanIntervalNanos = 500_000_000L << random.nextInt(3);
        acknowledgementsPerFault = 8 << random.nextInt(4);
        long loadNanos = random.nextBoolean() ? 0 : random.nextLong(1_000_000_000);
        cluster.getNodes().forEach(node -> node.getMachine().setLoadNanos(loadNanos));
        network.setInterceptor(this::interceptMessage);
        scheduleFault();
    }

    void start() {
        isActive = true;
    }

    /** Interrupts the sender or the receiver of a message from {@code messagePackage}, after {@code skippedCount} of them. */
    void injectFaultAtMessage(Package messagePackage, int skippedCount) {
        awaitedPackage = messagePackage;
        packageMessagesUntilFault = skippedCount;
    }

    /** Ends all faults and starts every node. */
    void stop() {
        isActive = false;
        awaitedPackage = null;
        stopCount++;
        List.copyOf(pendingRepairs).forEach(this::runRepair);
        cluster.listAllNodes().forEach(SimulatedNode::start);
    }

    int getOrderlyStopCount() {
        return orderlyStopCount;
    }

    boolean hasInjectedFault() {
        return hasInjectedFault;
    }

    /** The moment after an acknowledgement tests durability and freshness hardest. */
    void handleAcknowledgement() {
        if (isActive && random.nextInt(acknowledgementsPerFault) == 0) {
            injectFault(drawTarget());
        }
    }

    private void scheduleFault() {
        simulation.schedule(random.nextLong(2 * meanIntervalNanos), () -> {
            if (isActive && random.nextBoolean()) {
                injectFault(drawTarget());
            } else if (isActive) {
                // Protocols send most of their messages in their critical steps, so this aims at those.
                messagesUntilFault = 1 + random.nextInt(200);
            }
            scheduleFault();
        });
    }

    private long interceptMessage(String senderNodeId, String receiverNodeId, Record message) {
        if (message instanceof ChunkResponse chunk && chunk.offset() == 0) {
            statistics.incrementCounter("files sent in snapshots");
        }
        if (messagesUntilFault > 0 && --messagesUntilFault == 0) {
            SimulatedNode target = cluster.getNode(random.nextBoolean() ? senderNodeId : receiverNodeId);
            simulation.schedule(random.nextLong(1_000_000), () -> {
                if (isActive) {
                    injectFault(target);
                }
            });
        }
        if (message.getClass().getPackage() == awaitedPackage && packageMessagesUntilFault-- == 0) {
            SimulatedNode target = cluster.getNode(random.nextBoolean() ? senderNodeId : receiverNodeId);
            int stopCountAtMessage = stopCount;
            simulation.schedule(random.nextLong(1 + (50_000_000 >> random.nextInt(12))), () -> {
                if (stopCount == stopCountAtMessage) {
                    statistics.incrementCounter(
                            "interruptions at " + message.getClass().getSimpleName());
                    injectFault(INTERRUPTIONS.get(random.nextInt(INTERRUPTIONS.size())), target);
                }
            });
        }
        if (messagesUntilTypeChoice > 0 && --messagesUntilTypeChoice == 0) {
            delayedType = message.getClass();
            delayedNodeId = receiverNodeId;
        }
        return message.getClass() == delayedType && receiverNodeId.equals(delayedNodeId) ? drawDuration() : 0;
    }

    void injectFault(SimulatedNode node) {
        injectFault(enabledFaults.get(random.nextInt(enabledFaults.size())), node);
    }

    private void injectFault(Fault fault, SimulatedNode node) {
        hasInjectedFault = true;
        statistics.incrementCounter("fault " + fault);
        simulation.trace(() -> "fault " + fault + " on " + node);
        Runnable repair = beginFault(fault, node);
        // A method reference may be shared between faults, so each gets its own identity.
        Runnable pendingRepair = () -> {
            simulation.trace(() -> "end of " + fault + " on " + node);
            repair.run();
        };
        pendingRepairs.add(pendingRepair);
        simulation.schedule(drawDuration(), () -> runRepair(pendingRepair));
    }

    private void runRepair(Runnable repair) {
        if (pendingRepairs.remove(repair)) {
            repair.run();
        }
    }

    /** Returns the action that ends the fault. */
    private Runnable beginFault(Fault fault, SimulatedNode node) {
        SimulatedDisk disk = node.getMachine().getDisk();
        Runnable diskRepair = () -> {
            disk.clearFaults();
            node.start();
        };
        return switch (fault) {
            case KILL -> {
                node.getMachine().killProcess();
                yield node::start;
            }
            case ORDERLY_STOP -> {
                orderlyStopCount++;
                if (random.nextInt(3) == 0) {
                    node.disableHandover();
                }
                SimulatedProcess process = node.getMachine().findProcess();
                node.stopOrderly(random.nextBoolean() ? node.getMachine()::cutPower : () -> {});
                yield () -> {
                    if (node.getMachine().findProcess() == process) {
                        node.getMachine().killProcess();
                    }
                    node.start();
                };
            }
            case POWER_LOSS -> {
                node.getMachine().cutPower();
                yield node::start;
            }
            case POWER_LOSS_IN_TASK -> {
                if (random.nextInt(4) == 0) {
                    node.getMachine().killProcess();
                    node.start();
                }
                disk.cutPowerAfter(1 + random.nextInt(12));
                yield diskRepair;
            }
            case CLUSTER_POWER_LOSS -> {
                cluster.listAllNodes().forEach(target -> target.getMachine().cutPower());
                // The target returns last, so that the others must serve without what only it had.
                simulation.schedule(
                        random.nextLong(100_000_000),
                        () -> cluster.listAllNodes().stream()
                                .filter(other -> other != node)
                                .forEach(SimulatedNode::start));
                yield node::start;
            }
            case PAUSE -> {
                node.pause();
                yield node::resume;
            }
            case ISOLATION -> cutLinks(List.of(node), true, true);
            case PARTITION -> cutLinks(List.of(node, cluster.drawNode(random)), true, true);
            case ONE_WAY_CUT -> {
                boolean cutsOutgoing = random.nextBoolean();
                yield cutLinks(List.of(node), cutsOutgoing, !cutsOutgoing);
            }
            case UNRELIABLE_NETWORK -> {
                network.setFaults(new SimulatedNetwork.Faults(
                        random.nextDouble(0.3), random.nextDouble(0.3), random.nextDouble(0.5), 5_000_000_000L));
                yield () -> network.setFaults(SimulatedNetwork.Faults.NONE);
            }
            case DELAYED_MESSAGE_TYPE -> {
                messagesUntilTypeChoice = 1 + random.nextInt(20);
                yield () -> {
                    messagesUntilTypeChoice = 0;
                    delayedType = null;
                };
            }
            case PARTIAL_APPENDS -> {
                network.setRewriter((_, _, message) -> message instanceof RaftFrame frame
                        ? frame.withEnvelopes(frame.envelopes().stream()
                                .map(this::truncateAppend)
                                .toList())
                        : message);
                yield () -> network.setRewriter(null);
            }
            case SLOW_LINKS -> {
                // From 1 KB/s to 4 MB/s: the messages of a run are far smaller than real ones.
                setBandwidth(node, random.nextBoolean(), 1000L << random.nextInt(13));
                yield () -> {
                    setBandwidth(node, true, SimulatedNetwork.UNLIMITED_BANDWIDTH);
                    setBandwidth(node, false, SimulatedNetwork.UNLIMITED_BANDWIDTH);
                };
            }
            case SLOW_DISK -> {
                disk.setSyncLatencyNanos(drawDuration() / 2);
                yield diskRepair;
            }
            case SLOW_WORKERS -> {
                node.getMachine().setMaxWorkerDelayNanos(random.nextLong(50_000_000));
                yield () -> node.getMachine().setMaxWorkerDelayNanos(500_000);
            }
            case FULL_DISK -> {
                disk.setFreeBytes(random.nextLong(4096));
                yield diskRepair;
            }
            case FAILED_FSYNC -> {
                disk.failNextSync();
                yield diskRepair;
            }
            case CLOCK_JUMP -> {
                long deltaMillis = random.nextLong(-1L << 32, 1L << 32) >> random.nextInt(24);
                node.getMachine().shiftWallClock(deltaMillis);
                if (node.isRunning()) {
                    node.getMachine().findProcess().advanceClock(drawDuration());
                }
                yield random.nextBoolean() ? () -> {} : () -> node.getMachine().shiftWallClock(-deltaMillis);
            }
        };
    }

    /** As if the leader had divided the entries between two messages, of which the second is lost. */
    private Envelope truncateAppend(Envelope envelope) {
        if (!(envelope.message() instanceof Append append) || append.entries().size() < 2) {
            return envelope;
        }
        statistics.incrementCounter("partial appends");
        return new Envelope(
                envelope.rangeId(),
                envelope.senderId(),
                envelope.recipientId(),
                new Append(
                        append.term(),
                        append.previousIndex(),
                        append.previousTerm(),
                        append.entries()
                                .subList(0, random.nextInt(1, append.entries().size())),
                        append.commitIndex(),
                        append.conditionalCommitIndex(),
                        append.retainIndex(),
                        append.round(),
                        append.isHeartbeat()));
    }

    private void setBandwidth(SimulatedNode node, boolean isOutgoing, long bytesPerSecond) {
        for (SimulatedNode other : cluster.getNodes()) {
            network.setBandwidth(
                    (isOutgoing ? node : other).getNodeId(), (isOutgoing ? other : node).getNodeId(), bytesPerSecond);
        }
    }

    /** Cuts links between {@code side} and the other nodes; one time in three, only some of them. */
    private Runnable cutLinks(List<SimulatedNode> side, boolean cutsOutgoing, boolean cutsIncoming) {
        boolean isPartial = random.nextInt(3) == 0;
        List<Link> links = new ArrayList<>();
        for (SimulatedNode outside : cluster.getNodes()) {
            if (side.stream().anyMatch(inside -> inside.getNodeId().equals(outside.getNodeId()))
                    || (isPartial && random.nextBoolean())) {
                continue;
            }
            for (SimulatedNode inside : side) {
                if (cutsOutgoing) {
                    links.add(new Link(inside.getNodeId(), outside.getNodeId()));
                }
                if (cutsIncoming) {
                    links.add(new Link(outside.getNodeId(), inside.getNodeId()));
                }
            }
        }
        if (random.nextBoolean()) {
            links.forEach(link -> network.dropMessagesInFlight(link.senderNodeId, link.receiverNodeId));
        }
        cutLinks.addAll(links);
        applyCuts();
        return () -> {
            links.forEach(cutLinks::remove);
            applyCuts();
        };
    }

    private void applyCuts() {
        network.healLinks();
        cutLinks.forEach(link -> network.cutLink(link.senderNodeId, link.receiverNodeId));
    }

    /** Half of the targets lead a range. */
    private SimulatedNode drawTarget() {
        SimulatedNode node = cluster.drawAnyNode(random);
        List<? extends LocalReplica> replicas = List.copyOf(node.getReplicas());
        String leaderNodeId = replicas.isEmpty()
                ? null
                : replicas.get(random.nextInt(replicas.size())).getLeaderNodeId();
        return leaderNodeId != null && random.nextBoolean() ? cluster.getNode(leaderNodeId) : node;
    }

    /** From milliseconds to several election timeouts. */
    private long drawDuration() {
        return random.nextLong(1 + (5_000_000_000L >> (random.nextBoolean() ? 0 : random.nextInt(10))));
    }
}
