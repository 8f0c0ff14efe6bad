package io.orthant.server.coordinator.read.protocol;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Which saves, replaces and drops of the tags that a job reads have taken effect in some ranges. It lists the recent ones, and
 * bounds the others. See journal/tag-versions-in-reads.md.
 *
 * @param completedId all of these ranges include every committed operation up to this ID
 * @param omittedId no operation that is missing from {@code entries} has a higher ID
 * @param entries by ascending ID
 */
public record OperationDigest(long completedId, long omittedId, List<Entry> entries) {
    /** The identity of {@link #merge}. */
    public static final OperationDigest NO_RANGE = new OperationDigest(Long.MAX_VALUE, 0, List.of());

    /** {@code tag} is a target of the operation for error messages, or empty unless {@link Job#needsTagNames}. */
    public record Entry(long operationId, String tag, boolean isInAllRanges) {}

    /** Returns the digest of the ranges of both. */
    public OperationDigest merge(OperationDigest other) {
        if (equals(other) || other.equals(NO_RANGE)) {
            return this;
        }
        if (equals(NO_RANGE)) {
            return other;
        }
        Map<Long, Entry> entriesById = new TreeMap<>();
        entries.forEach(entry -> entriesById.put(entry.operationId, entry));
        Map<Long, Entry> merged = new TreeMap<>();
        for (Entry entry : other.entries) {
            Entry own = entriesById.remove(entry.operationId);
            boolean isInAllRanges = entry.isInAllRanges && own != null && own.isInAllRanges;
            merged.put(entry.operationId, new Entry(entry.operationId, entry.tag, isInAllRanges));
        }
        entriesById.forEach((operationId, own) -> merged.put(operationId, new Entry(operationId, own.tag, false)));
        return new OperationDigest(
                Math.min(completedId, other.completedId),
                Math.max(omittedId, other.omittedId),
                List.copyOf(merged.values()));
    }
}
