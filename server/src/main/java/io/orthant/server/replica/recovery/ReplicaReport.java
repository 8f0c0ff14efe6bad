package io.orthant.server.replica.recovery;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Configuration;
import io.orthant.raft.HardState;
import io.orthant.raft.RaftLog;
import io.orthant.server.replica.range.Command;
import io.orthant.server.replica.range.LogPosition;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.RestoreFence;
import io.orthant.server.replica.state.OperationEvidence;
import io.orthant.server.replica.state.RangeState;
import io.orthant.server.replica.state.ReconciliationKeys;
import io.orthant.server.replica.state.TermHistory;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.replica.tags.TagVersions;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a recovery needs to know of one replica. Without a leader, a replica cannot apply the entries whose commit it has not
 * learned, so these are only decoded.
 *
 * @param descriptor at {@code appliedEntry}
 * @param terms through {@code lastEntry}
 * @param splitIndexes by first ID of the right half, the indexes of the splits after {@code appliedEntry}
 * @param metadata after {@code lastEntry}; empty unless this is a replica of the system range
 */
public record ReplicaReport(
        RangeDescriptor descriptor,
        Configuration committedConfiguration,
        Configuration latestConfiguration,
        int replicaId,
        long storeId,
        long term,
        boolean isPreSplit,
        LogPosition appliedEntry,
        LogPosition lastEntry,
        TermHistory terms,
        Map<Long, Long> splitIndexes,
        TagProgress tags,
        RestoreFence restoreFence,
        Map<String, String> metadata) {

    /**
     * The operations on whole tags after the last entry.
     *
     * @param stagedReplaceIds those of {@code stagedIds} that are replaces, whose members arrive in further entries
     */
    public record TagProgress(
            long completedId, Set<Long> resolvedIds, Set<Long> stagedIds, Set<Long> stagedReplaceIds) {}

    /** Also adds what the replica proves of the operations on whole tags to {@code operations}. */
    static ReplicaReport create(
            int replicaId,
            HardState state,
            ReadView view,
            @Nullable RangeImage image,
            RaftLog log,
            OperationEvidence.Builder operations) {
        boolean isSystemRange = view.descriptor().interval().isEmpty();
        Map<String, String> metadata = new TreeMap<>(isSystemRange ? view.metadata() : Map.of());
        Map<Long, Long> splitIndexes = new TreeMap<>();
        TagVersions versions = view.tagVersions();
        TagProgress tags = new TagProgress(
                versions.completedId(), new TreeSet<>(versions.resolvedIds()), new TreeSet<>(), new TreeSet<>());
        versions.staged().forEach(change -> addStaged(tags, change.operationId(), change.addsUsers()));
        operations.addView(view);
        for (long index = view.appliedIndex() + 1; index <= log.getLastIndex(); index++) {
            switch (RangeState.decodeCommand(log.getEntry(index))) {
                case Command.Split(long atId, boolean _) -> splitIndexes.put(atId, index);
                case Command.Reconcile reconcile
                when isSystemRange ->
                    metadata = new TreeMap<>(
                            ReconciliationKeys.adoptNewerMetadata(metadata, index, log.getTerm(index), reconcile));
                case Command.Reconcile reconcile -> {
                    for (Command.LostSplit split : reconcile.lostSplits()) {
                        splitIndexes.put(split.atId(), index);
                    }
                    operations.addId(reconcile.operationId());
                }
                case Command.ApplyWrite apply
                when isSystemRange && apply.write().operation() instanceof Operation.PutMetadata put ->
                    metadata.compute(put.key(), (_, _) -> put.value());
                case Command.ApplyWrite apply
                when apply.write().operation() instanceof Operation.ChangeTags change -> {
                    operations.addStep(change.step());
                    if (change.step() instanceof TagStep.Stage stage) {
                        addStaged(tags, stage.operationId(), stage.operation() instanceof TagOperation.Replace);
                    } else if (change.step() instanceof TagStep.Resolve resolve) {
                        tags.resolvedIds().add(resolve.operationId());
                    }
                }
                case null, default -> {}
            }
        }
        return new ReplicaReport(
                view.descriptor(),
                log.getConfigurationAt(state.commitIndex()),
                log.getLatestConfiguration(),
                replicaId,
                state.storeId(),
                state.term(),
                view.attributes().isPreSplit(),
                LogPosition.ofEntry(log, view.appliedIndex()),
                LogPosition.ofEntry(log, log.getLastIndex()),
                TermHistory.collect(image, log, log.getLastIndex()),
                splitIndexes,
                tags,
                view.attributes().fence(),
                metadata);
    }

    private static void addStaged(TagProgress tags, long operationId, boolean isReplace) {
        tags.stagedIds().add(operationId);
        if (isReplace) {
            tags.stagedReplaceIds().add(operationId);
        }
    }

    public IdInterval getInterval() {
        return descriptor.interval();
    }

    /** Returns whether this log certainly lacks {@code entry} in the history of {@code userId}, which ends where a split takes that ID. */
    public boolean lacksEntry(LogPosition entry, long userId) {
        return terms.lacksEntry(entry, lastEntry)
                || splitIndexes.entrySet().stream()
                        .anyMatch(split -> split.getKey() <= userId && split.getValue() < entry.index());
    }
}
