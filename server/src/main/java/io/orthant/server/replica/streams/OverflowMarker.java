package io.orthant.server.replica.streams;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamPosition;
import io.orthant.client.api.StreamSegment;
import java.util.List;

/**
 * States that an increment of a stream's records from {@code firstOffset} to before {@code endOffset} has overflowed. A range stores
 * it as the position of a second stream, in the log entry that applies those records. The consumer deletes it once it has reported
 * the overflow, so a marker that it finds at its start stands for a report that may be lost.
 */
public record OverflowMarker(String stream, long firstOffset, long endOffset) {
    public static final String STREAM_SUFFIX = "/overflow";

    /** Returns the marker of an {@code advance} that has applied in {@code interval}. */
    public static OverflowMarker ofAdvance(StreamChange advance, IdInterval interval) {
        long firstOffset = PositionMap.ofExpected(advance).listSegments("", interval).stream()
                .mapToLong(segment -> segment.position().offset())
                .min()
                .orElseThrow();
        return new OverflowMarker(
                advance.stream(), firstOffset, advance.position().offset());
    }

    /** Returns the name under which the markers of {@code stream} are stored. */
    public static String getMarkerStream(String stream) {
        return stream + STREAM_SUFFIX;
    }

    /** @param markers the positions of {@link #getMarkerStream} */
    public static List<OverflowMarker> listMarkers(String stream, PositionMap markers) {
        return markers.listPositions().stream()
                .filter(position -> position.epoch() > 0)
                .map(position -> new OverflowMarker(stream, position.offset(), position.epoch()))
                .distinct()
                .toList();
    }

    /** The epoch is the end offset, so that a late deletion spares a later marker. */
    public StreamSegment toSegment(IdInterval interval) {
        return new StreamSegment(
                getMarkerStream(stream),
                interval.firstId(),
                interval.getToId(),
                new StreamPosition(endOffset, firstOffset, ""));
    }

    public static StreamChange createDeletion(String stream, long endOffset) {
        return StreamChange.ofDelete(getMarkerStream(stream), endOffset);
    }
}
