package io.orthant.server.coordinator.read.protocol;

import io.orthant.server.codec.OptionalField;
import io.orthant.server.replica.range.RestoreFence;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What each range computes for one query.
 *
 * @param arguments expressions as text, unless the kind says otherwise
 * @param operandCount the size of {@link Operand#listAll} of the expressions, or 0 to skip the check for missing tags
 * @param pinId unless {@link #NO_PIN}, evaluators keep the evaluated versions under this ID for later requests
 * @param listedPrefix unless null, later requests read all tags with this prefix from the pinned versions
 * @param committedIds ascending; a range that has only staged one of these operations reads its staged copies
 * @param clientId the client that every node charges for the work
 * @param limit unless null, a range that has passed it reads a replaced version if it keeps one. The job must have a frame of its own
 * @param reportsResolvedPrefix if true, the {@code completedId} of a digest also covers what its range alone has resolved. The job
 *     must read all ranges
 */
public record Job(
        Kind kind,
        List<String> arguments,
        int operandCount,
        long pinId,
        @Nullable String listedPrefix,
        List<Long> committedIds,
        long clientId,
        @OptionalField(1) @Nullable VersionLimit limit,
        @OptionalField(2) @Nullable Boolean reportsResolvedPrefix) {
    public static final long NO_PIN = 0;

    /** Keeps the replies of 1,000 ranges to one {@link Kind#READ_IDLE_TIMES} within some tens of MB. */
    public static final int IDLE_TIMES_PAGE_SIZE = 512;

    public enum Kind {
        /** One value per expression. */
        COUNT,
        /** One value per pair of expressions, row by row. */
        OVERLAP,
        /** No values: only the check for missing tags, and pinning. */
        CHECK_TAGS,
        /** The names of tags that resemble the only argument, a tag name. */
        SUGGEST_TAGS,
        /** One value: the heap that saving the only expression as a tag would take. */
        MEASURE_SAVE,
        /** The values of the range's {@link RestoreFence}. */
        READ_FENCE,
        /** A page of tag names, and the idle seconds of each as its value. The arguments are a prefix and the first name. */
        READ_IDLE_TIMES
    }

    public Job(Kind kind, List<String> arguments, int operandCount, long pinId) {
        this(kind, arguments, operandCount, pinId, null, List.of(), 0, null, null);
    }

    public int getValueCount() {
        return switch (kind) {
            case COUNT, MEASURE_SAVE -> arguments.size();
            case OVERLAP -> arguments.size() * arguments.size();
            case READ_IDLE_TIMES -> IDLE_TIMES_PAGE_SIZE;
            case READ_FENCE -> RestoreFence.getValueCount();
            case CHECK_TAGS, SUGGEST_TAGS -> 0;
        };
    }

    /** The first attempt of a count never ends in an error that names a tag, so its digests carry no text. */
    public boolean needsTagNames() {
        return pinId != NO_PIN || !committedIds.isEmpty();
    }

    public Job withListedPrefix(String prefix) {
        return new Job(
                kind, arguments, operandCount, pinId, prefix, committedIds, clientId, limit, reportsResolvedPrefix);
    }

    public Job forAttempt(long newPinId, List<Long> newCommittedIds, @Nullable VersionLimit newLimit) {
        return new Job(
                kind,
                arguments,
                operandCount,
                newPinId,
                listedPrefix,
                newCommittedIds,
                clientId,
                newLimit,
                reportsResolvedPrefix);
    }

    public Job withClientId(long newClientId) {
        return new Job(
                kind,
                arguments,
                operandCount,
                pinId,
                listedPrefix,
                committedIds,
                newClientId,
                limit,
                reportsResolvedPrefix);
    }

    public Job withResolvedPrefix() {
        return new Job(kind, arguments, operandCount, pinId, listedPrefix, committedIds, clientId, limit, true);
    }
}
