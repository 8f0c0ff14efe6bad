package io.orthant.server.replica.tags;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one version of a range knows of the operations on whole tags. Queries compare it between ranges. Its collections
 * never change.
 *
 * @param completedId every operation up to this ID is resolved in all ranges
 * @param forgottenId the highest operation ID whose record this range has deleted (I8); at most {@code completedId}
 * @param resolvedIds the operations above {@code completedId} that this range has switched or discarded
 * @param idsByTag the last switched operation that named each tag; for a dropped tag, this is its tombstone
 * @param idsByPrefix the same for operations on all tags of a prefix
 * @param userAddingIds the switched operations that may have added known users
 */
public record TagVersions(
        long completedId,
        long forgottenId,
        List<TagChange> staged,
        List<Long> resolvedIds,
        NavigableMap<String, Long> idsByTag,
        NavigableMap<String, Long> idsByPrefix,
        List<Long> userAddingIds) {
    public static final TagVersions EMPTY =
            new TagVersions(0, 0, List.of(), List.of(), new TreeMap<>(), new TreeMap<>(), List.of());

    /** An export fails if a record that is newer than its plan is deleted, so the records cover many operations. */
    public static final int MAX_RECORD_COUNT = 4096;

    private static final int RECORD_HEAP_BYTES = 128;

    /** Returns whether there is no record of a switched operation. */
    public boolean isEmpty() {
        return countRecords() == 0;
    }

    /** Returns the last switched operation on {@code tag} that has a record, or 0. */
    public long getOperationId(String tag) {
        long operationId = idsByTag.getOrDefault(tag, 0L);
        for (int length = 0; length <= tag.length() && !idsByPrefix.isEmpty(); length++) {
            operationId = Math.max(operationId, idsByPrefix.getOrDefault(tag.substring(0, length), 0L));
        }
        return operationId;
    }

    /** Visits the name and operation ID of each record that covers a tag of {@code prefix}; a prefix ends with "*". */
    public void forEachRecord(String prefix, ObjLongConsumer<String> visitor) {
        for (Map.Entry<String, Long> entry : idsByTag.tailMap(prefix).entrySet()) {
            if (!entry.getKey().startsWith(prefix)) {
                break;
            }
            visitor.accept(entry.getKey(), entry.getValue());
        }
        idsByPrefix.forEach((other, operationId) -> {
            if (other.startsWith(prefix) || prefix.startsWith(other)) {
                visitor.accept(other + "*", operationId);
            }
        });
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
        return new TagVersions(
                completedId, forgottenId, append(staged, change), resolvedIds, idsByTag, idsByPrefix, userAddingIds);
    }

    public TagVersions withSwitched(TagChange change) {
        long operationId = change.operationId();
        return new TagVersions(
                        completedId,
                        forgottenId,
                        staged,
                        resolvedIds,
                        putAll(idsByTag, change.targets().names(), operationId),
                        putAll(idsByPrefix, change.targets().prefixes(), operationId),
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
        return new TagVersions(completedId, forgottenId, others, newResolvedIds, idsByTag, idsByPrefix, userAddingIds);
    }

    /** Raises {@code completedId}, and deletes the oldest completed records beyond {@link #MAX_RECORD_COUNT}. */
    public TagVersions withCompletedId(long newCompletedId) {
        if (newCompletedId <= completedId) {
            return this;
        }
        long newForgottenId = Stream.of(idsByTag.values(), idsByPrefix.values(), userAddingIds)
                .flatMap(Collection::stream)
                .filter(operationId -> operationId <= newCompletedId)
                .sorted()
                .limit(Math.max(0, countRecords() - MAX_RECORD_COUNT))
                .reduce(forgottenId, Math::max);
        return retainRecords(newCompletedId, newForgottenId);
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
        NavigableMap<String, Long> ids = RecordMaps.copyMap(remaining.idsByTag);
        Stream.concat(idsByTag.values().stream(), idsByPrefix.values().stream())
                .filter(operationId -> operationId <= remaining.forgottenId)
                .forEach(operationId -> ids.put("\u0001" + operationId, operationId));
        return new TagVersions(
                completedId,
                remaining.forgottenId,
                staged,
                resolvedIds,
                RecordMaps.internMap(ids),
                remaining.idsByPrefix,
                remaining.userAddingIds);
    }

    private TagVersions retainRecords(long newCompletedId, long newForgottenId) {
        return new TagVersions(
                newCompletedId,
                newForgottenId,
                staged,
                retainAbove(resolvedIds, newCompletedId),
                retainAbove(idsByTag, newForgottenId),
                retainAbove(idsByPrefix, newForgottenId),
                retainAbove(userAddingIds, newForgottenId));
    }

    /** Returns an equal value that shares its records with those of the other ranges. */
    public TagVersions withInternedNames() {
        return new TagVersions(
                completedId,
                forgottenId,
                staged,
                resolvedIds,
                internKeys(idsByTag),
                internKeys(idsByPrefix),
                userAddingIds);
    }

    public long estimateEncodedBytes() {
        return TagOperation.estimateEncodedBytes(idsByTag.keySet())
                + TagOperation.estimateEncodedBytes(idsByPrefix.keySet())
                + staged.stream()
                        .mapToLong(change -> TagOperation.estimateEncodedBytes(change.targets()))
                        .sum();
    }

    /** Returns an upper bound: a record has a map entry, a boxed ID and a name of up to two bytes per character. */
    public long estimateHeapBytes() {
        return (long) RECORD_HEAP_BYTES * countRecords() + 2 * estimateEncodedBytes();
    }

    private static NavigableMap<String, Long> internKeys(NavigableMap<String, Long> ids) {
        NavigableMap<String, Long> copy = RecordMaps.copyMap(EMPTY.idsByTag);
        ids.forEach((key, operationId) -> copy.put(key.intern(), operationId));
        return RecordMaps.internMap(copy);
    }

    private int countRecords() {
        return idsByTag.size() + idsByPrefix.size() + userAddingIds.size();
    }

    private static <T> List<T> append(List<T> list, T element) {
        return Stream.concat(list.stream(), Stream.of(element)).toList();
    }

    private static NavigableMap<String, Long> putAll(
            NavigableMap<String, Long> ids, List<String> keys, long operationId) {
        if (keys.isEmpty()) {
            return ids;
        }
        NavigableMap<String, Long> copy = RecordMaps.copyMap(ids);
        keys.forEach(key -> copy.put(key, operationId));
        return RecordMaps.internMap(copy);
    }

    private static List<Long> retainAbove(List<Long> ids, long lastDeletedId) {
        return ids.stream().filter(operationId -> operationId > lastDeletedId).toList();
    }

    private static NavigableMap<String, Long> retainAbove(NavigableMap<String, Long> ids, long lastDeletedId) {
        if (ids.values().stream().allMatch(operationId -> operationId > lastDeletedId)) {
            return ids;
        }
        NavigableMap<String, Long> copy = RecordMaps.copyMap(ids);
        copy.values().removeIf(operationId -> operationId <= lastDeletedId);
        return RecordMaps.internMap(copy);
    }
}
