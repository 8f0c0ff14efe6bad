package io.orthant.server.coordinator.read.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a query: its computation, and the version on which each range runs it.
 *
 * @param operandCount the size of {@link Operand#listAll} of the expressions, optionally plus their {@link CheckedDays}; or 0 to
 *     skip the check for missing tags
 * @param pinId unless {@link #NO_PIN}, evaluators keep the evaluated versions under this ID for later requests
 * @param committedIds ascending; a range that has only staged one of these operations reads its staged copies
 * @param limit unless null, a range that has passed it reads a replaced version if it keeps one. The job must have a frame of its own
 * @param clientId the client that every node charges for the work
 */
public record Job(
        Computation computation,
        int operandCount,
        long pinId,
        List<Long> committedIds,
        @Nullable VersionLimit limit,
        long clientId) {
    public static final long NO_PIN = 0;

    /** Creates a job without the check for missing tags. */
    public Job(Computation computation) {
        this(computation, 0);
    }

    public Job(Computation computation, int operandCount) {
        this(computation, operandCount, NO_PIN, List.of(), null, 0);
    }

    public List<String> getExpressions() {
        return computation.expressions();
    }

    public int getValueCount() {
        return computation.getValueCount();
    }

    /** Returns the prefix whose tags the job reads, or later requests from the pinned versions, or null. */
    public @Nullable String findListedPrefix() {
        return switch (computation) {
            case Computation.CheckTags check -> check.listedPrefix();
            case Computation.ReadUser user -> user.prefix();
            default -> null;
        };
    }

    /** The first attempt of a count never ends in an error that names a tag, so its digests carry no text. */
    public boolean needsTagNames() {
        return pinId != NO_PIN || !committedIds.isEmpty();
    }

    public Job forAttempt(long newPinId, List<Long> newCommittedIds, @Nullable VersionLimit newLimit) {
        return new Job(computation, operandCount, newPinId, newCommittedIds, newLimit, clientId);
    }

    public Job withClientId(long newClientId) {
        return new Job(computation, operandCount, pinId, committedIds, limit, newClientId);
    }
}
