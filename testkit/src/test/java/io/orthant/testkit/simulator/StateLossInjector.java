package io.orthant.testkit.simulator;

import io.orthant.server.replica.ReplicaLogs;
import io.orthant.server.simulated.SimulatedDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * Gives nodes an empty, damaged or old disk, on the same machine or on a second one (I6). A <em>round</em> of such faults begins in a
 * fully replicated cluster, and ends with one machine per node. It may have one {@link Loss#isCopy copy}.
 */
final class StateLossInjector {
    enum Loss {
        /** Loses only the proof that the disk is current. */
        REBOOT,
        /** The disk returns to a snapshot. */
        ROLLBACK,
        /** A snapshot of any age starts on a second machine. */
        CLONE,
        /** A second machine starts with an empty disk. */
        REPLACEMENT,
        /** The machine that an earlier round has replaced continues, restarts or reboots. */
        RETURNING_PREDECESSOR,
        EMPTY_DISK,
        DAMAGED_SEGMENT,
        MISSING_SEGMENT,
        DAMAGED_LOG,
        /** A zeroed sector, a truncated file or a missing one. */
        ERASED_LOG,
        /** Reads fail in some of the log's files and the small state files. */
        READ_ERRORS;

        /** Returns whether the result has the store ID of the original, so that nothing may reveal the loss. */
        boolean isCopy() {
            return this == ROLLBACK || this == CLONE;
        }
    }

    private static final int MAX_SNAPSHOT_COUNT = 4;

    private final SimulatedCluster cluster;
    private final CheckedLoad load;
    private final RunStatistics statistics;
    private final RandomGenerator random;
    private final Map<String, List<SimulatedDisk.Image>> snapshotsByNodeId = new HashMap<>();
    private final Map<String, SimulatedNode> predecessorsByNodeId = new HashMap<>();
    private final Set<String> lostNodeIds = new TreeSet<>();
    private final Set<String> copiedNodeIds = new TreeSet<>();

    StateLossInjector(SimulatedCluster cluster, CheckedLoad load, RunStatistics statistics) {
        this.cluster = cluster;
        this.load = load;
        this.statistics = statistics;
        random = cluster.getSimulation().getRandom().split();
    }

    void beginRound() {
        lostNodeIds.clear();
        copiedNodeIds.clear();
        takeSnapshots();
    }

    /** Returns the nodes that have lost state or had a second machine in this round. */
    Set<String> getLostNodeIds() {
        return lostNodeIds;
    }

    boolean hasCopy() {
        return !copiedNodeIds.isEmpty();
    }

    /** Takes none of a single node, since nothing can reveal the rollback of an only voter. */
    void takeSnapshots() {
        if (cluster.getNodes().size() == 1) {
            return;
        }
        for (SimulatedNode node : cluster.getNodes()) {
            List<SimulatedDisk.Image> snapshots =
                    snapshotsByNodeId.computeIfAbsent(node.getNodeId(), _ -> new ArrayList<>());
            if (snapshots.size() == MAX_SNAPSHOT_COUNT) {
                snapshots.remove(random.nextInt(snapshots.size()));
            }
            snapshots.add(node.getMachine().getDisk().copyImage());
        }
    }

    /** Deletes the snapshots and predecessors, whose cluster ID a recovery has superseded. */
    void deleteOldDisks() {
        snapshotsByNodeId.clear();
        predecessorsByNodeId.clear();
    }

    boolean hasPredecessor(SimulatedNode node) {
        return predecessorsByNodeId.containsKey(node.getNodeId());
    }

    /** Returns the machine that has the lost state: {@code node}, or a new extra one. */
    SimulatedNode injectLoss(Loss loss, SimulatedNode node) {
        cluster.getSimulation().trace(() -> "loss " + loss + " on " + node);
        statistics.incrementCounter("loss " + loss);
        if (loss == Loss.REBOOT) {
            node.getMachine().cutPower();
            node.start();
            return node;
        }
        lostNodeIds.add(node.getNodeId());
        load.getTokens().recordStateLoss(node);
        if (loss.isCopy()) {
            copiedNodeIds.add(node.getNodeId());
        }
        SimulatedNode target = switch (loss) {
            case CLONE, REPLACEMENT -> node.createDuplicate();
            case RETURNING_PREDECESSOR -> predecessorsByNodeId.remove(node.getNodeId());
            default -> node;
        };
        if (target != node) {
            cluster.getExtraNodes().add(target);
        } else if (random.nextInt(4) < (loss == Loss.ROLLBACK ? 3 : 2)) {
            node.getMachine().cutPower();
        } else {
            node.getMachine().killProcess();
        }
        SimulatedDisk disk = target.getMachine().getDisk();
        switch (loss) {
            case REBOOT -> {}
            case ROLLBACK -> disk.restoreImage(drawSnapshot(node));
            case CLONE ->
                disk.restoreImage(
                        random.nextInt(3) > 0 ? node.getMachine().getDisk().copyImage() : drawSnapshot(node));
            case REPLACEMENT, EMPTY_DISK -> disk.deleteAllFiles();
            case RETURNING_PREDECESSOR -> target.resume();
            case DAMAGED_SEGMENT -> drawFile(disk, "segment-", false).ifPresent(disk::flipBit);
            case MISSING_SEGMENT -> drawFile(disk, "segment-", false).ifPresent(disk::deleteFile);
            case READ_ERRORS ->
                disk.listFiles().stream()
                        .filter(name -> !name.startsWith("segment-") && random.nextBoolean())
                        .forEach(disk::makeUnreadable);
            case DAMAGED_LOG, ERASED_LOG -> damageLog(disk, loss);
        }
        target.start();
        return target;
    }

    /**
     * Keeps a random machine of each node. All other faults must have ended.
     *
     * @param keepsPredecessors false if the cluster had two nodes, of which an old disk outvotes a later empty one
     */
    void endRound(boolean keepsPredecessors) {
        requireDistinctIncarnations();
        for (SimulatedNode node : List.copyOf(cluster.getExtraNodes())) {
            if (random.nextBoolean()) {
                cluster.setMember(node);
            }
        }
        for (SimulatedNode node : cluster.getExtraNodes()) {
            if (keepsPredecessors) {
                stopPredecessor(node);
                predecessorsByNodeId.put(node.getNodeId(), node);
            } else {
                node.disable();
            }
        }
        cluster.getExtraNodes().clear();
        // Such a machine may be a copy, which would be a second one in a later round.
        predecessorsByNodeId.keySet().removeAll(copiedNodeIds);
        cluster.getSimulation().getNetwork().setRouter(null);
        cluster.getSimulation().trace(() -> "the remaining machines are " + cluster.getNodes());
    }

    private void requireDistinctIncarnations() {
        Set<Long> incarnationIds = new TreeSet<>();
        for (SimulatedNode node : cluster.listAllNodes()) {
            if (node.findCore() != null
                    && node.findCore().getReplicas().isStarted()
                    && !incarnationIds.add(
                            ReplicaLogs.getNodeIdentity(node.findCore().getReplicas())
                                    .incarnationId())) {
                throw new AssertionError(node + " has the incarnation of another process");
            }
        }
    }

    private void stopPredecessor(SimulatedNode node) {
        switch (random.nextInt(3)) {
            case 0 -> node.pause();
            case 1 -> node.getMachine().killProcess();
            default -> node.getMachine().cutPower();
        }
    }

    /** Prefers the latest, of which the fewest witnesses know that it is old. */
    private SimulatedDisk.Image drawSnapshot(SimulatedNode node) {
        List<SimulatedDisk.Image> snapshots = snapshotsByNodeId.get(node.getNodeId());
        return random.nextBoolean() ? snapshots.getLast() : snapshots.get(random.nextInt(snapshots.size()));
    }

    /** Half of the damage hits the end of the log, where no later batch reveals it. */
    private void damageLog(SimulatedDisk disk, Loss loss) {
        boolean isAtEnd = random.nextBoolean();
        drawFile(disk, "wal-", isAtEnd).ifPresent(name -> {
            int offset = isAtEnd ? disk.getFileSize(name) - 1 : random.nextInt(disk.getFileSize(name));
            if (loss == Loss.DAMAGED_LOG) {
                disk.damageSector(name, offset);
            } else if (random.nextInt(4) == 0) {
                disk.deleteFile(name);
            } else {
                disk.eraseSector(name, offset);
            }
            if (random.nextInt(4) == 0) {
                drawFile(disk, "log-end", true).ifPresent(disk::flipBit);
            }
        });
    }

    private Optional<String> drawFile(SimulatedDisk disk, String prefix, boolean isLast) {
        List<String> names = disk.listFiles().stream()
                .filter(name -> name.startsWith(prefix) && disk.getFileSize(name) > 0)
                .toList();
        return names.isEmpty()
                ? Optional.empty()
                : Optional.of(isLast ? names.getLast() : names.get(random.nextInt(names.size())));
    }
}
