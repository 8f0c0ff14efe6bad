package io.orthant.server.coordinator.write.protocol;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.client.ErrorCode;
import io.orthant.client.FailedRange;
import io.orthant.client.OrthantException;
import io.orthant.server.replica.range.RestoreFence;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.streams.StreamTable;
import java.util.List;

/**
 * The end state of a request. It is durable everywhere outside {@code failures}.
 *
 * @param count the sum of the counts of the acknowledged parts
 * @param payloads those of the acknowledged parts that have one, in no particular order
 * @param failures disjoint and ascending
 */
public record WriteResult(long count, List<byte[]> payloads, boolean hasAcknowledgedPart, List<Failure> failures) {
    /** Ends the detail of an error with {@code failed_ranges}. */
    public static final String PARTLY_DURABLE_CLAUSE = "; the request is durable outside failed_ranges";

    /** Starts the detail of an error that lasts until an operator frees disk space. */
    public static final String LOW_DISK_CLAUSE =
            "a replica's disk is nearly full, so the write is refused; its node has logged how much free space it needs";

    /** Why a part was not acknowledged. */
    public enum Cause {
        /** The range has no leader. */
        UNAVAILABLE,
        /** The leader or the relay refused the part for lack of resources. */
        BUSY,
        TIMEOUT,
        STALE_SEQUENCE,
        PRODUCER_LIMIT,
        /** A restore has closed the range. */
        FENCED,
        TAG_LIMIT,
        LOW_DISK,
        /** Like {@code LOW_DISK}, but waiting for a replica to move is futile. */
        READ_ONLY
    }

    /** @param mayApply false only if every attempt was certainly not sent or was refused */
    public record Failure(IdInterval interval, Cause cause, boolean mayApply) {}

    public static WriteResult ofRejection(IdInterval interval, Cause cause) {
        return new WriteResult(0, List.of(), false, List.of(new Failure(interval, cause, false)));
    }

    private boolean hasCause(Cause cause) {
        return failures.stream().anyMatch(failure -> failure.cause() == cause);
    }

    private boolean lacksDiskSpace() {
        return hasCause(Cause.LOW_DISK) || hasCause(Cause.READ_ONLY);
    }

    /** Returns whether backpressure alone stopped the request, before any of it could apply. */
    public boolean isOverloaded() {
        return !hasAcknowledgedPart
                && !failures.isEmpty()
                && failures.stream()
                        .allMatch(failure -> (failure.cause() == Cause.BUSY
                                        || failure.cause() == Cause.LOW_DISK
                                        || failure.cause() == Cause.READ_ONLY)
                                && !failure.mayApply());
    }

    /** Returns the API error of a result that has failures. */
    public OrthantException toException(WriteOptions options) {
        // Only if nothing else failed: a consumer that replays a log relies on all other parts being durable.
        boolean isStale = failures.stream().allMatch(failure -> failure.cause() == Cause.STALE_SEQUENCE);
        if (isStale && !hasAcknowledgedPart) {
            return options.createStaleSequenceError();
        }
        if (isOverloaded()) {
            return new OrthantException(
                    ErrorCode.OVERLOADED,
                    (lacksDiskSpace() ? LOW_DISK_CLAUSE : "the replicas are at their write limit")
                            + "; nothing was applied");
        }
        List<FailedRange> failedRanges = failures.stream()
                .map(failure -> new FailedRange(
                        failure.interval().firstId(),
                        failure.interval().getToId(),
                        failure.mayApply() ? FailedRange.Outcome.UNKNOWN : FailedRange.Outcome.REJECTED))
                .toList();
        String location =
                IdInterval.describeAll(failures.stream().map(Failure::interval).toList()) + PARTLY_DURABLE_CLAUSE;
        if (isStale) {
            return new OrthantException(
                    ErrorCode.CONFLICT,
                    "sequence " + options.sequence()
                            + " is stale in only some ranges. If earlier attempts did not apply there,"
                            + " send only their users with a higher sequence. Refused for IDs " + location,
                    failedRanges);
        }
        if (hasCause(Cause.PRODUCER_LIMIT)) {
            return new OrthantException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "too many producer IDs within a day, or streams: the limit is " + Write.MAX_PRODUCER_COUNT + " and "
                            + StreamTable.MAX_STREAM_COUNT
                            + " per range, and a sixth of the heap per node; reuse a producer_id, or send none, and delete retired Kafka groups."
                            + " Refused for IDs " + location,
                    failedRanges);
        }
        if (hasCause(Cause.TAG_LIMIT)) {
            return new OrthantException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "too many tags: their names may take a sixth of a node's heap, at "
                            + TagDictionary.NAME_OVERHEAD_BYTES
                            + " bytes each plus their length; drop tags, write only to existing ones, or raise the heap."
                            + " While a replace runs, a removal from one of its tags needs a name too."
                            + " Refused for IDs " + location,
                    failedRanges);
        }
        if (hasCause(Cause.FENCED)) {
            // Not a conflict, which tells a producer that its request is already applied.
            return new OrthantException(ErrorCode.RANGE_UNAVAILABLE, RestoreFence.CLOSED_DETAIL, failedRanges);
        }
        if (lacksDiskSpace() && !hasCause(Cause.UNAVAILABLE)) {
            return new OrthantException(
                    ErrorCode.TIMEOUT, LOW_DISK_CLAUSE + ". No acknowledgement for IDs " + location, failedRanges);
        }
        return hasCause(Cause.UNAVAILABLE)
                ? new OrthantException(
                        ErrorCode.RANGE_UNAVAILABLE, "no leader with a majority for IDs " + location, failedRanges)
                : new OrthantException(
                        ErrorCode.TIMEOUT,
                        "no acknowledgement within timeout_ms="
                                + options.timeout().toMillis() + " for IDs " + location,
                        failedRanges);
    }
}
