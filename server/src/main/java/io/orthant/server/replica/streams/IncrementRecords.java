package io.orthant.server.replica.streams;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.ValueUpdates;
import io.orthant.client.api.StreamPosition;
import io.orthant.client.api.StreamSegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Which batches of each import of increments a range has applied. A record is a position in the range's {@link StreamTable}, so splits,
 * recoveries and backups keep it with the values. Its offset is the index after the last applied batch, its metadata the import's digest,
 * and its epoch the range's clock at the last step, plus 1.
 */
public final class IncrementRecords {
    /** An hour above the documented day. */
    public static final long RETENTION_MILLIS = TimeUnit.HOURS.toMillis(25);

    /** Leaves a fifth of the table to Kafka. */
    private static final int MAX_STREAM_COUNT = StreamTable.MAX_STREAM_COUNT / 5 * 4;

    private static final String STREAM_PREFIX = "\u0004increment/";

    private IncrementRecords() {}

    public static boolean isRecord(String stream) {
        return stream.startsWith(STREAM_PREFIX);
    }

    public static boolean hasCapacity(StreamTable streams, IncrementStep step) {
        return streams.getStreamCount() < MAX_STREAM_COUNT
                || getPositions(streams, step).getMaxEpoch() > 0;
    }

    public static boolean hasOtherDigest(StreamTable streams, IncrementStep step) {
        return getPositions(streams, step).listPositions().stream()
                .anyMatch(
                        position -> position.epoch() > 0 && !position.metadata().equals(step.digest()));
    }

    /** Returns the updates of {@code batch} that the range lacks. That is a part of them only if a restore has joined ranges. */
    public static UpdateBatch selectMissingUpdates(
            StreamTable streams, IncrementStep step, UpdateBatch batch, IdInterval interval) {
        PositionMap positions = getPositions(streams, step);
        if (positions.getMaxOffset() <= step.batchIndex()) {
            return batch;
        }
        UpdateBatch.Builder missing = new UpdateBatch.Builder();
        for (StreamSegment segment : positions.listSegments("", interval)) {
            if (segment.position().offset() <= step.batchIndex()) {
                appendPairs(missing, batch, IdInterval.ofHalfOpen(segment.fromId(), segment.toId()));
            }
        }
        return batch.skipsUnknownUsers() ? missing.build().restrictToKnownUsers() : missing.build();
    }

    private static void appendPairs(UpdateBatch.Builder target, UpdateBatch batch, IdInterval interval) {
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            List<ValueUpdates.Pair> pairs = ValueUpdates.listPairs(update).stream()
                    .filter(pair -> interval.contains(pair.getPosition()))
                    .toList();
            if (!pairs.isEmpty()) {
                ValueUpdates.appendPairs(target, update, pairs);
            }
        }
    }

    public static StreamTable recordStep(
            StreamTable streams, IncrementStep step, IdInterval interval, long clockMillis) {
        return streams.withSegments(
                getPositions(streams, step).listSegments(STREAM_PREFIX + step.importKey(), interval).stream()
                        .map(segment -> withPosition(
                                segment,
                                new StreamPosition(
                                        clockMillis + 1,
                                        Math.max(segment.position().offset(), step.batchIndex() + 1),
                                        step.digest())))
                        .toList());
    }

    /**
     * A restored record has the clock of another cluster, so it counts as written when the range opened.
     *
     * @param openingClockMillis the clock when a restore opened the range, or 0
     */
    public static StreamTable expireRecords(
            StreamTable streams, IdInterval interval, long clockMillis, long openingClockMillis) {
        List<StreamSegment> changed = new ArrayList<>();
        for (StreamSegment segment : streams.listSegments(STREAM_PREFIX, interval)) {
            StreamPosition position = segment.position();
            if (position.epoch() > clockMillis + 1) {
                changed.add(withPosition(
                        segment, new StreamPosition(openingClockMillis + 1, position.offset(), position.metadata())));
            } else if (clockMillis - Math.max(position.epoch(), openingClockMillis) > RETENTION_MILLIS) {
                changed.add(withPosition(segment, StreamPosition.ABSENT));
            }
        }
        return streams.withSegments(changed);
    }

    private static PositionMap getPositions(StreamTable streams, IncrementStep step) {
        return streams.getPositions(STREAM_PREFIX + step.importKey());
    }

    private static StreamSegment withPosition(StreamSegment segment, StreamPosition position) {
        return new StreamSegment(segment.stream(), segment.fromId(), segment.toId(), position);
    }
}
