package io.orthant.kafka;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.StringId;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamPosition;
import io.orthant.client.api.StreamSegment;
import io.orthant.client.api.Update;
import io.orthant.server.ingest.batch.IdScheme;
import io.orthant.server.replica.streams.PositionMap;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a consumer knows of the offsets that the ranges store for one stream. These are lower bounds, unless a range has returned to an
 * earlier state. A range that gets no update keeps its offset, since it lacks no record.
 *
 * <p>The consumer reads from the lowest offset, omits the users whose range has the record already, and sends the offsets that it
 * has assumed. A range with another offset applies nothing. If that offset is higher, the request is built again. If it is lower, this
 * object is stale: the consumer has omitted or passed records that the range lacks, and must start anew.
 */
public final class RangeOffsets {
    private final String stream;
    private final long epoch;
    private final IdScheme idScheme;
    private PositionMap positions;
    private long maxOffset;
    private boolean isStale;

    /** @param positions all must have the same epoch */
    public RangeOffsets(String stream, PositionMap positions, IdScheme idScheme) {
        this.stream = stream;
        this.idScheme = idScheme;
        epoch = positions.getMaxEpoch();
        setPositions(positions.withoutMetadata());
    }

    public long getEpoch() {
        return epoch;
    }

    public long getMinOffset() {
        return positions.getMinOffset();
    }

    public long getMaxOffset() {
        return maxOffset;
    }

    /** Returns whether {@code segment} has a higher offset than is known of one of its IDs. */
    boolean isAhead(StreamSegment segment) {
        return !positions.matchesSegment(segment, (stored, known) -> stored.offset() <= known.offset());
    }

    public boolean isStale() {
        return isStale;
    }

    /** Returns the part of the record at {@code offset} that is not applied, or null. The first range has an update without users. */
    public @Nullable Update omitAppliedUsers(long offset, Update update) {
        if (offset >= maxOffset) {
            return update;
        }
        LongPredicate isDue = userId -> positions.getPosition(userId).offset() <= offset;
        if (update.getUserCount() == 0) {
            return isDue.test(0) ? update : null;
        }
        Update remainder = update.selectUsers(index -> isDue.test(
                index < update.userIds().length
                        ? update.userIds()[index]
                        : StringId.parse(update.formatUserId(index), idScheme.hash())
                                .getPosition()));
        return remainder.getUserCount() == 0 ? null : remainder;
    }

    /** The request must hold every update before {@code next} that is not acknowledged, after {@link #omitAppliedUsers}. */
    public StreamChange createAdvance(StreamPosition next) {
        return positions.createAdvance(stream, IdInterval.ALL, next);
    }

    /**
     * Takes the response to {@code advance}, and returns whether all its ranges have reached the new offset. Responses may arrive in any
     * order, since each is compared with its own request.
     */
    public boolean recordResponse(StreamChange advance, List<StreamSegment> segments) {
        PositionMap expected = PositionMap.ofExpected(advance);
        isStale |= !segments.stream()
                .allMatch(segment -> expected.matchesSegment(
                        segment, (stored, assumed) -> stored.epoch() == epoch && stored.offset() >= assumed.offset()));
        if (isStale) {
            return false;
        }
        setPositions(positions.combineWith(
                PositionMap.ofSegments(segments),
                (known, stored) -> stored.offset() > known.offset() ? stored : known));
        return segments.stream()
                .allMatch(segment ->
                        segment.position().offset() >= advance.position().offset());
    }

    private void setPositions(PositionMap newPositions) {
        positions = newPositions;
        maxOffset = newPositions.getMaxOffset();
    }
}
