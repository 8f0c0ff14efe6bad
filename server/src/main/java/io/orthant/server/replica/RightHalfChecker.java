package io.orthant.server.replica;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Member;
import io.orthant.raft.RaftNode;
import io.orthant.server.replica.RecoveryMessages.LogPosition;
import io.orthant.server.replica.RightHalfMessages.ParentStep;
import io.orthant.server.replica.RightHalfMessages.RightHalfConflict;
import io.orthant.server.replica.RightHalfMessages.SupersededStep;
import io.orthant.server.transport.Transport;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a right half that its parent has abandoned with {@code --accept-data-loss}, and that a second use of the option has raised above
 * the parent's generation. No route tells it from the half of a later split, but its history lacks the parent's step. The half then stops
 * serving and campaigning, and the parent is reconciled again (journal/bug-second-step-revives-right-half.md).
 *
 * <p>If no parent contains the half, the later step wins. Its replicas stop in the same way until the nodes that have the earlier step get
 * the option anew (journal/bug-later-step-hides-earlier-history.md).
 */
final class RightHalfChecker {
    private static final Logger LOGGER = LoggerFactory.getLogger(RightHalfChecker.class);

    private static final int CHECK_TICKS = Replica.TICKS_PER_SECOND / 4;

    /** Outlasts a restart of the parent's nodes. The half serves again if the parent's history is discarded instead. */
    private static final int CONFLICT_EXPIRY_TICKS = 30 * Replica.TICKS_PER_SECOND;

    private final ReplicaRegistry host;
    private final Supplier<RecoveryDirectory> directory;
    private final BooleanSupplier acceptsDataLoss;
    private final Map<Replica, Long> conflictExpiryTicks = new HashMap<>();
    private final Map<Replica, Set<String>> contactNodeIds = new HashMap<>();
    private long tickCount;

    RightHalfChecker(ReplicaRegistry host, Supplier<RecoveryDirectory> directory, BooleanSupplier acceptsDataLoss) {
        this.acceptsDataLoss = acceptsDataLoss;
        this.host = host;
        this.directory = directory;
    }

    /** Returns whether a parent has recently shown that it continued without the history of {@code rightHalf}. */
    boolean hasConflict(@Nullable Replica rightHalf) {
        return conflictExpiryTicks.containsKey(rightHalf);
    }

    /** Takes a Raft message for a range inside the bounds of {@code parent}. Without a controller, its route can take long to arrive. */
    void recordContact(Replica parent, String senderNodeId) {
        contactNodeIds.computeIfAbsent(parent, _ -> new TreeSet<>()).add(senderNodeId);
    }

    void handleTick() {
        if (++tickCount % CHECK_TICKS == 0) {
            conflictExpiryTicks.values().removeIf(expiryTick -> expiryTick <= tickCount);
            host.getReplicas().stream()
                    .filter(replica -> replica.getDescriptor().hasAcceptedLoss())
                    .forEach(replica -> {
                        sendParentStep(replica);
                        sendSupersededStep(replica);
                    });
            contactNodeIds.clear();
        }
    }

    private void sendParentStep(Replica parent) {
        RangeDescriptor local = parent.getDescriptor();
        Set<String> nodeIds = new TreeSet<>(contactNodeIds.getOrDefault(parent, Set.of()));
        RangeDescriptor known = directory.get().findDescriptor(parent.getRangeId());
        if (known != null && known.interval().lastId() < local.interval().lastId()) {
            directory.get().listDescriptors().stream()
                    .filter(route -> isRightHalf(route, local) && route.getGeneration() > local.getGeneration())
                    .flatMap(route -> route.configuration().members().stream())
                    .forEach(member -> nodeIds.add(member.nodeId()));
        }
        LogPosition step = nodeIds.isEmpty() ? null : findAppliedStep(parent);
        if (step != null) {
            ParentStep message = new ParentStep(local, step);
            nodeIds.forEach(nodeId -> host.getTransport().send(nodeId, Transport.Lane.REPLICATION, message));
        }
    }

    private void sendSupersededStep(Replica replica) {
        RangeDescriptor local = replica.getDescriptor();
        if ((acceptsDataLoss.getAsBoolean() && !replica.getRaft().retainsHistory())
                || replica.isPreSplit()
                || !host.isSuperseded(local)) {
            return;
        }
        LogPosition step = TermHistory.collect(replica).findLastStep(replica.getAppliedIndex());
        if (step != null) {
            SupersededStep message = new SupersededStep(local, step);
            directory.get().listDescriptors().stream()
                    .filter(route -> supersedesRange(route, local))
                    .flatMap(route -> route.configuration().members().stream())
                    .map(Member::nodeId)
                    .distinct()
                    .forEach(nodeId -> host.getTransport().send(nodeId, Transport.Lane.REPLICATION, message));
        }
    }

    /** A sender that only lags has no entry that the later history lacks. The history of a removed sender cannot return. */
    void handleSupersededStep(String senderNodeId, SupersededStep message) {
        if (directory.get().isNodeRemoved(senderNodeId)) {
            return;
        }
        for (Replica replica : host.getReplicas()) {
            if (supersedesRange(replica.getDescriptor(), message.descriptor())
                    && lacksStep(replica, message.step())
                    && stopReplica(replica)) {
                LOGGER.error(
                        "The replica of range {} has stopped serving, because it lacks the writes that range {} on node {} has"
                                + " acknowledged since another --accept-data-loss. Restore a backup, or restart all nodes of"
                                + " both with --accept-data-loss, which normally keeps this history and quarantines those writes."
                                + " To keep them instead, see 'Limits of the detection' in docs/guarantees.md",
                        replica.getDescriptor().interval(),
                        message.descriptor().interval(),
                        senderNodeId);
            }
        }
    }

    private static boolean supersedesRange(RangeDescriptor later, RangeDescriptor earlier) {
        return later.interval().overlaps(earlier.interval()) && earlier.precedesReconciliation(later.configuration());
    }

    private static boolean lacksStep(Replica replica, LogPosition step) {
        return !replica.isPreSplit()
                && TermHistory.collect(replica).lacksEntry(step, RemovalChecker.getCommittedEntry(replica));
    }

    /** Returns whether {@code replica} had no conflict before. */
    private boolean stopReplica(Replica replica) {
        return conflictExpiryTicks.put(replica, tickCount + CONFLICT_EXPIRY_TICKS) == null;
    }

    void handleParentStep(String senderNodeId, ParentStep message) {
        // The sender may not know yet that a later step has replaced its own.
        if (host.isSuperseded(message.parent())) {
            return;
        }
        for (Replica replica : host.getReplicas()) {
            if (!isRightHalf(replica.getDescriptor(), message.parent())
                    || replica.getDescriptor().getGeneration()
                            <= message.parent().getGeneration()
                    || !lacksStep(replica, message.step())) {
                continue;
            }
            if (stopReplica(replica)) {
                LOGGER.error(
                        "The replica of range {} has stopped serving, because range {} on node {} has continued without its"
                                + " split after --accept-data-loss. Restore a backup, or restart all nodes of both ranges with"
                                + " --accept-data-loss, which quarantines the files of this replica",
                        replica.getDescriptor().interval(),
                        message.parent().interval(),
                        senderNodeId);
            }
            host.getTransport().send(senderNodeId, Transport.Lane.REPLICATION, new RightHalfConflict(message));
        }
    }

    /** The entry of the reconciliation repeats the split. Only a follower may have met the half. */
    void handleConflict(RightHalfConflict conflict) {
        RangeDescriptor reported = conflict.cause().parent();
        Replica parent = host.findReplica(reported.getRangeId());
        if (parent != null
                && parent.getRaft().getLeaderId() != 0
                && parent.getDescriptor().equals(reported)
                && parent.getRaft().getLog().getLatestConfiguration().equals(reported.configuration())
                && conflict.cause().step().equals(findAppliedStep(parent))) {
            requestReconciliation(parent);
        }
    }

    /** Skipped terms send the next election through the {@link RangeReconciler}. */
    static void requestReconciliation(Replica replica) {
        RaftNode raft = replica.getRaft();
        raft.observeTerm(raft.getTerm() + RaftNode.MIN_SKIPPED_TERM_COUNT);
        raft.campaign();
        replica.scheduleFlush();
    }

    /** Every right half that is split from the applied bounds has this entry. Null also if a later step has superseded the replica. */
    private @Nullable LogPosition findAppliedStep(Replica parent) {
        return parent.isPreSplit() || host.isSuperseded(parent.getDescriptor())
                ? null
                : TermHistory.collect(parent).findLastStep(parent.getAppliedIndex());
    }

    private static boolean isRightHalf(RangeDescriptor descriptor, RangeDescriptor parent) {
        IdInterval interval = descriptor.interval();
        return !interval.isEmpty()
                && descriptor.getRangeId() != parent.getRangeId()
                && parent.interval().contains(interval.firstId());
    }
}
