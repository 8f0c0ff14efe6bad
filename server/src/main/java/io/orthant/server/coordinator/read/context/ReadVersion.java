package io.orthant.server.coordinator.read.context;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.read.protocol.OperationDigest;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The saves, replaces and drops that a read includes. Every later read can include them too, since a committed operation is
 * staged or switched in every range.
 *
 * @param completedId every operation up to this ID is resolved in all ranges
 * @param committedIds the later operations on the tags that are read, ascending
 */
public record ReadVersion(long completedId, List<Long> committedIds) {
    static final ReadVersion INITIAL = new ReadVersion(0, List.of());

    private static final String UNNAMED_TAG = "a tag";

    /** Parses the result of {@link #toText}. */
    public static ReadVersion parseText(String text) {
        try {
            List<Long> ids = Stream.of(text.split("-", -1)).map(Long::parseLong).toList();
            return new ReadVersion(
                    ids.getFirst(), ids.stream().skip(1).sorted().distinct().toList());
        } catch (NumberFormatException e) {
            throw new OrthantException(
                    ErrorCode.INVALID_REQUEST, "\"version\" is not a value that /v1/export/plan returns", e);
        }
    }

    public String toText() {
        return Stream.concat(Stream.of(completedId), committedIds.stream())
                .map(String::valueOf)
                .collect(Collectors.joining("-"));
    }

    /** Returns the version that also has each operation that a range of {@code digest} has. */
    ReadVersion addOperations(OperationDigest digest) {
        // A range omits only operations that it knows to be complete.
        long newCompletedId = Math.max(completedId, Math.max(digest.completedId(), digest.omittedId()));
        if (committedIds.isEmpty() && digest.entries().isEmpty()) {
            return new ReadVersion(newCompletedId, committedIds);
        }
        return new ReadVersion(
                newCompletedId,
                Stream.concat(committedIds.stream(), digest.entries().stream().map(OperationDigest.Entry::operationId))
                        .filter(operationId -> operationId > newCompletedId)
                        .sorted()
                        .distinct()
                        .toList());
    }

    /**
     * Describes a tag on which the ranges of {@code digest} may disagree, or returns null. This version must have been known
     * before they were read.
     */
    @Nullable
    String findMixedTag(OperationDigest digest) {
        // The highest completedId of the ranges would be wrong: another range may have been read before that operation
        // began.
        return findTagAbove(Math.max(completedId, digest.completedId()), digest, entry -> !entry.isInAllRanges());
    }

    /** Describes a tag that may be newer in a range of {@code digest} than in this version, or returns null. */
    @Nullable
    String findNewerTag(OperationDigest digest) {
        return findTagAbove(completedId, digest, entry -> !committedIds.contains(entry.operationId()));
    }

    private static @Nullable String findTagAbove(
            long ignoredId, OperationDigest digest, Predicate<OperationDigest.Entry> filter) {
        for (OperationDigest.Entry entry : digest.entries()) {
            if (entry.operationId() > ignoredId && filter.test(entry)) {
                return entry.tag().isEmpty() ? UNNAMED_TAG : "tag " + TagNames.describe(entry.tag());
            }
        }
        return digest.omittedId() > ignoredId ? UNNAMED_TAG : null;
    }
}
