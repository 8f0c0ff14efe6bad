package io.orthant.server.replica.state;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.storage.DeferredCount;
import io.orthant.bitmap.storage.KnownUsers;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.SuppressionList;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.TagRecordExpiry;
import io.orthant.server.replica.tags.TagChange;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.replica.tags.TagVersions;
import io.orthant.server.replica.tags.TargetSizes;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The part of every range's state machine that stages operations on whole tags, and switches to their results. */
public final class TagStager {
    private final RangeStore store;
    private TagVersions versions;
    private @Nullable DeferredCount deferredCount;

    TagStager(TagVersions versions, RangeStore store) {
        this.versions = versions;
        this.store = store;
    }

    TagVersions getVersions() {
        return versions;
    }

    /**
     * Applies an ordinary update to both copies of a staged tag, so that it survives a commit as well as an abort. Returns the
     * count that {@code Operation.Update} describes.
     */
    long applyUpdates(UpdateBatch submittedBatch) {
        UpdateBatch batch = omitSkippedUsers(submittedBatch);
        List<TagChange> staged = versions.staged();
        IdSet unsuppressedUsers = staged.isEmpty() ? IdSet.EMPTY : findUnsuppressedUsers(batch);
        long changedUserCount = store.deferUpdates(
                batch,
                staged.isEmpty()
                        ? List.of()
                        : staged.stream().map(TagChange::targets).toList());
        for (TagChange change : staged) {
            if (change.addsUsers()) {
                maskRemovedUsers(change, batch, unsuppressedUsers);
            }
        }
        return batch.getPairCount() < submittedBatch.getPairCount()
                ? submittedBatch.getPairCount() - batch.getPairCount()
                : changedUserCount;
    }

    private UpdateBatch omitSkippedUsers(UpdateBatch batch) {
        return batch.skipsUnknownUsers() ? KnownUsers.omitUnknownUsers(store.getVersion(), batch) : batch;
    }

    /** Like {@link #stageOperation}, and passes on the count of a long save. */
    RangeState.Result applyStage(TagStep.Stage step) {
        long count = stageOperation(step);
        DeferredCount deferred = deferredCount;
        deferredCount = null;
        return deferred == null
                ? new RangeState.Result.Completed(Outcome.DONE, count)
                : new RangeState.Result.Deferred(deferred, new CompletableFuture<>());
    }

    /** Returns the reply that {@link TagStep.Stage} describes, unless it sets {@link #deferredCount}. */
    long stageOperation(TagStep.Stage step) {
        if (versions.isResolved(step.operationId())) {
            return TagStep.NOT_APPLIED;
        }
        TagOperation operation = step.operation();
        TagChange change =
                new TagChange(step.operationId(), operation.targets(), operation instanceof TagOperation.Replace);
        if (!versions.staged().contains(change)) {
            // The locks rule out both cases, unless the first range or this one has lost entries.
            if (versions.staged().stream().anyMatch(other -> blocksStaging(other, change))) {
                return TagStep.NOT_APPLIED;
            }
            abortOperations(other -> other.targets().overlaps(change.targets()));
            versions = versions.withStaged(change);
            switch (operation) {
                case TagOperation.Save save -> store.stageTag(save.tag(), Plan.compile(save.parseExpression()));
                case TagOperation.Replace(TagSet targets) -> stageEmptyTags(targets);
                case TagOperation.Drop _, TagOperation.DropIdle _, TagOperation.Define _ -> {}
            }
        }
        // Counted anew for a duplicate too: a remembered count would be wrong after a split.
        return switch (operation) {
            case TagOperation.Save save -> {
                deferredCount = store.findDeferredCount(save.tag());
                yield deferredCount == null ? store.countStagedMembers(save.tag()) : 0;
            }
            case TagOperation.DropIdle drop -> store.countActiveTags(drop.targets(), drop.maxIdleSeconds());
            case TagOperation.Replace _, TagOperation.Drop _, TagOperation.Define _ -> 0;
        };
    }

    /** Returns the number of skipped pairs, or {@link TagStep#NOT_APPLIED}. */
    long stageMembers(TagStep.StageMembers step) {
        TagChange change = versions.findStaged(step.operationId());
        if (change == null) {
            return TagStep.NOT_APPLIED;
        }
        UpdateBatch submittedBatch = UpdateBatch.wrap(step.batch());
        UpdateBatch batch = omitSkippedUsers(submittedBatch);
        store.stageInput(batch, change);
        return submittedBatch.getPairCount() - batch.getPairCount();
    }

    RangeState.Result measureTargets(TagStep.MeasureTargets step) {
        TagChange change = versions.findStaged(step.operationId());
        return change == null
                ? new RangeState.Result.Completed(Outcome.DONE, TagStep.NOT_APPLIED)
                : new RangeState.Result.Completed(
                        Outcome.DONE,
                        0,
                        TargetSizes.measureTargets(store, change.targets()).encode());
    }

    /** Returns 0 or {@link TagStep#NOT_APPLIED}. */
    long resolveOperation(TagStep.Resolve step) {
        long reply = 0;
        TagChange change = versions.findStaged(step.operationId());
        if (change != null && step.isCommitted()) {
            store.switchToStaged(change.toSwitch());
            discardAuxiliaryTags(change);
            versions = versions.withSwitched(change);
        } else if (change != null) {
            abortOperations(change::equals);
        } else if (!versions.isResolved(step.operationId())) {
            versions = versions.withResolved(step.operationId());
            reply = step.isCommitted() ? TagStep.NOT_APPLIED : 0;
        }
        // No further step comes for a completed operation. It is still staged only if its resolution was lost.
        long completedId = Math.max(step.completedId(), versions.completedId());
        abortOperations(other -> other.operationId() <= completedId);
        versions = versions.withCompletedId(completedId);
        return reply;
    }

    /** Deletes the records that {@code expiry} covers if it is due, and returns the expiry that is pending afterwards. */
    TagRecordExpiry expireRecords(TagRecordExpiry expiry, long clockMillis) {
        if (expiry.isDue(versions, clockMillis)) {
            versions = versions.withForgottenId(expiry.operationId());
        }
        return expiry.computeNext(versions, store.getVersion(), clockMillis);
    }

    void expireCompletedDrops() {
        versions = versions.withAnonymousRecords(
                TagRecordExpiry.findLastDropId(versions, store.getVersion(), versions.completedId()));
    }

    /** After a loss of entries, a staged replace may lack members. Its later steps then reply {@link TagStep#NOT_APPLIED}. */
    void discardReplacements() {
        for (TagChange change : versions.staged()) {
            if (change.addsUsers()) {
                discardCopies(change);
                versions = versions.withoutStaged(change.operationId());
            }
        }
    }

    /** Returns the {@code ReplacementSets} in which {@code change} records an update that names a tag or a prefix. */
    public static List<String> listRecordingSets(TagChange change, UpdateBatch.Cursor update) {
        UpdateBatch.Kind kind = update.getKind();
        if (!change.addsUsers() || kind == UpdateBatch.Kind.ADD) {
            return List.of();
        }
        String tag = update.getTag();
        boolean isTarget = kind != UpdateBatch.Kind.UNASSIGN && change.targets().contains(tag);
        if (kind.hasPrefix() && change.targets().overlaps(TagSet.ofPrefix(update.getPrefix()))) {
            String assignments = change.getAssignmentsTag(update.getPrefix());
            return isTarget ? List.of(assignments, change.getOwnAssignmentsTag(tag)) : List.of(assignments);
        }
        return switch (kind) {
            case REMOVE, PUT -> isTarget ? List.of(change.getMaskTag(tag)) : List.of();
            case INCREMENT -> isTarget ? List.of(change.getIncrementsTag(tag)) : List.of();
            default -> List.of();
        };
    }

    private static boolean blocksStaging(TagChange staged, TagChange change) {
        return staged.operationId() == change.operationId()
                || (staged.operationId() > change.operationId()
                        && staged.targets().overlaps(change.targets()));
    }

    private void abortOperations(Predicate<TagChange> filter) {
        for (TagChange change : versions.staged()) {
            if (filter.test(change)) {
                discardCopies(change);
                versions = versions.withResolved(change.operationId());
            }
        }
    }

    private void discardCopies(TagChange change) {
        store.discardStaged(change.targets());
        discardAuxiliaryTags(change);
    }

    private void discardAuxiliaryTags(TagChange change) {
        if (change.addsUsers()) {
            store.discardStaged(TagSet.ofPrefix(change.getAuxiliaryPrefix()));
        }
    }

    /**
     * A replace is ordered at its {@code Stage} step, so members that arrive later must not undo an update since then. Its {@code
     * ReplacementSets} hold those. A suppressed user needs a mask only once the
     * suppression ends.
     */
    private void maskRemovedUsers(TagChange change, UpdateBatch batch, IdSet unsuppressedUsers) {
        UpdateBatch.Builder masks = new UpdateBatch.Builder();
        if (!unsuppressedUsers.isEmpty()) {
            masks.append(UpdateBatch.Kind.ADD, change.getMaskTag(UpdateBatch.NO_TAG), unsuppressedUsers);
        }
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            if (update.getKind() == UpdateBatch.Kind.DELETE_USERS) {
                masks.append(
                        UpdateBatch.Kind.ADD, change.getMaskTag(UpdateBatch.NO_TAG), IdSets.collect(update.getIds()));
            }
            for (String set : listRecordingSets(change, update)) {
                recordUpdate(masks, set, update);
            }
        }
        if (!masks.isEmpty()) {
            store.stageUpdates(masks.build());
        }
    }

    private static void recordUpdate(UpdateBatch.Builder sets, String set, UpdateBatch.Cursor update) {
        IdSet userIds = IdSets.collect(update.getIds());
        UpdateBatch.Kind kind = update.getKind();
        if (kind == UpdateBatch.Kind.REMOVE || kind == UpdateBatch.Kind.PUT) {
            sets.append(UpdateBatch.Kind.ADD, set, userIds);
            return;
        }
        long[] values = new long[(int) userIds.getCardinality()];
        Arrays.setAll(values, rank -> kind.hasValues() ? update.getValue(rank) : Decimals.ONE);
        sets.appendValues(UpdateBatch.Kind.INCREMENT, set, new IdValues(userIds, values));
    }

    /** Returns the users whose suppression {@code batch} will end. No request both starts and ends one. */
    private IdSet findUnsuppressedUsers(UpdateBatch batch) {
        IdSet users = IdSet.EMPTY;
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            if (update.getKind() == UpdateBatch.Kind.UNSUPPRESS_USERS) {
                users = IdSets.unite(
                        users, SuppressionList.selectUsers(store.getVersion(), IdSets.collect(update.getIds())));
            }
        }
        return users;
    }

    /** The other targets get a copy with their first member, and the switch empties those that have none. */
    private void stageEmptyTags(TagSet targets) {
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        targets.names().forEach(tag -> batch.append(UpdateBatch.Kind.CLEAR, tag));
        store.stageUpdates(batch.build());
    }
}
