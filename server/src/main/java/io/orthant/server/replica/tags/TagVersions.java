package io.orthant.server.replica.tags;

import io.netty.buffer.ByteBufUtil;
import io.orthant.bitmap.expression.TagInterval;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one version of a range knows of the operations on whole tags. Queries compare it between ranges. Its collections
 * never change.
 *
 * @param completedId every operation up to this ID is resolved in all ranges
 * @param forgottenId the highest operation ID whose record this range has deleted (I8); at most {@code completedId}
 * @param resolvedIds the operations above {@code completedId} that this range has switched or discarded
 * @param records always {@link TagRecords}, which the codec encodes as a list
 * @param userAddingIds the switched operations that may have added known users
 */
public record TagVersions(
        long completedId,
        long forgottenId,
        List<TagChange> staged,
        List<Long> resolvedIds,
        List<TagRecord> records,
        List<Long> userAddingIds) {
    public static final TagVersions EMPTY = new TagVersions(0, 0, List.of(), List.of(), TagRecords.EMPTY, List.of());

    /** An export fails if a record that is newer than its plan is deleted, so the records cover many operations. */
    public static final int MAX_RECORD_COUNT = 4096;

    private static final int RECORD_HEAP_BYTES = 128;
    private static final long RECORD_ENCODED_BYTES = 4;

    public TagVersions {
        records = TagRecords.copyOf(records);
    }

    /** Returns whether there is no record of a switched operation. */
    public boolean isEmpty() {
        return countRecords() == 0;
    }

    /** Returns the last switched operation on {@code tag} that has a record, or 0. */
    public long getOperationId(String tag) {
        return getRecordTree().getOperationId(tag);
    }

    /** Visits each record that covers a tag of {@code prefix}. */
    public void forEachRecord(String prefix, Consumer<TagRecord> visitor) {
        if (!records.isEmpty()) {
            getRecordTree().forEachOverlap(TagInterval.ofPrefix(prefix), visitor);
        }
    }

    public @Nullable TagChange findStaged(long operationId) {
        return staged.stream()
                .filter(change -> change.operationId() == operationId)
                .findFirst()
                .orElse(null);
    }

    public boolean isResolved(long operationId) {
        return operationId <= completedId || resolvedIds.contains(operationId);
    }

    /** Returns the highest ID up to which this range has resolved every operation. */
    public long computeResolvedPrefixId() {
        long operationId = completedId;
        for (long resolvedId : resolvedIds.stream().sorted().toList()) {
            operationId = resolvedId == operationId + 1 ? resolvedId : operationId;
        }
        return operationId;
    }

    public TagVersions withStaged(TagChange change) {
        return new TagVersions(completedId, forgottenId, append(staged, change), resolvedIds, records, userAddingIds);
    }

    public TagVersions withSwitched(TagChange change) {
        long operationId = change.operationId();
        return new TagVersions(
                        completedId,
                        forgottenId,
                        staged,
                        resolvedIds,
                        getRecordTree()
                                .withRecords(change.targets()
                                        .streamIntervals()
                                        .map(tags -> TagRecord.of(tags, operationId))),
                        change.addsUsers() ? append(userAddingIds, operationId) : userAddingIds)
                .withResolved(operationId);
    }

    /** Returns the state in which the operation is not staged, and cannot be staged again. */
    public TagVersions withResolved(long operationId) {
        return withoutStaged(operationId, append(resolvedIds, operationId));
    }

    /** Returns the state in which the operation is neither staged nor resolved. */
    public TagVersions withoutStaged(long operationId) {
        return withoutStaged(operationId, resolvedIds);
    }

    private TagVersions withoutStaged(long operationId, List<Long> newResolvedIds) {
        List<TagChange> others = staged.stream()
                .filter(change -> change.operationId() != operationId)
                .toList();
        return new TagVersions(completedId, forgottenId, others, newResolvedIds, records, userAddingIds);
    }

    /** Raises {@code completedId}, and deletes the oldest completed records beyond {@link #MAX_RECORD_COUNT}. */
    public TagVersions withCompletedId(long newCompletedId) {
        if (newCompletedId <= completedId) {
            return this;
        }
        TagVersions versions = retainRecords(newCompletedId, forgottenId);
        while (versions.countRecords() > MAX_RECORD_COUNT) {
            long oldestId = versions.userAddingIds.stream()
                    .reduce(versions.getRecordTree().getMinOperationId(), Math::min);
            if (oldestId > newCompletedId) {
                break;
            }
            versions = versions.withForgottenId(oldestId);
        }
        return versions;
    }

    /** Deletes the records up to {@code operationId}, which must not exceed {@code completedId}. */
    public TagVersions withForgottenId(long operationId) {
        return retainRecords(completedId, Math.max(forgottenId, operationId));
    }

    /**
     * Like {@link #withForgottenId}, but keeps the IDs of the deleted records under keys that are no valid tag name, until
     * {@code completedId} rises. A recovery needs them as evidence of committed operations.
     */
    public TagVersions withAnonymousRecords(long lastOperationId) {
        TagVersions remaining = withForgottenId(lastOperationId);
        Stream<TagRecord> anonymous = records.stream()
                .map(TagRecord::operationId)
                .filter(operationId -> operationId <= remaining.forgottenId)
                .distinct()
                .map(operationId -> new TagRecord("\u0001" + operationId, null, operationId));
        return new TagVersions(
                completedId,
                remaining.forgottenId,
                staged,
                resolvedIds,
                remaining.getRecordTree().withRecords(anonymous),
                remaining.userAddingIds);
    }

    private TagVersions retainRecords(long newCompletedId, long newForgottenId) {
        return new TagVersions(
                newCompletedId,
                newForgottenId,
                staged,
                retainAbove(resolvedIds, newCompletedId),
                getRecordTree().retainAbove(newForgottenId),
                retainAbove(userAddingIds, newForgottenId));
    }

    public long estimateEncodedBytes() {
        return records.stream()
                        .mapToLong(entry -> RECORD_ENCODED_BYTES
                                + ByteBufUtil.utf8Bytes(entry.fromName())
                                + ByteBufUtil.utf8Bytes(Objects.requireNonNullElse(entry.toName(), "")))
                        .sum()
                + staged.stream()
                        .mapToLong(change -> TagOperation.estimateEncodedBytes(change.targets()))
                        .sum();
    }

    /** Returns an upper bound: a record has a node of the tree, and names of up to two bytes per character. */
    public long estimateHeapBytes() {
        return (long) RECORD_HEAP_BYTES * countRecords() + 2 * estimateEncodedBytes();
    }

    private TagRecords getRecordTree() {
        return (TagRecords) records;
    }

    private int countRecords() {
        return records.size() + userAddingIds.size();
    }

    private static <T> List<T> append(List<T> list, T element) {
        return Stream.concat(list.stream(), Stream.of(element)).toList();
    }

    private static List<Long> retainAbove(List<Long> ids, long lastDeletedId) {
        return ids.stream().filter(operationId -> operationId > lastDeletedId).toList();
    }
}
