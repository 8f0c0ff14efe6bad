package io.orthant.server.replica.streams;

import io.orthant.client.api.StreamSegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Joins adjacent segments of equal positions, one range at a time, so that the decoded replies of all ranges are never on the heap together. */
public final class SegmentJoiner {
    /** The objects of a segment, or its field names and numbers in JSON. */
    private static final int SEGMENT_OVERHEAD_BYTES = 128;

    private final Map<String, List<StreamSegment>> segmentsByStream = new TreeMap<>();
    private long byteCount;

    /** Returns about the size of {@code segment} on the heap or in a response. */
    static long estimateBytes(StreamSegment segment) {
        return estimateBytes(segment.stream()) + segment.position().metadata().length();
    }

    /** Returns the same for a segment of {@code stream} without metadata. */
    public static long estimateBytes(String stream) {
        return (long) SEGMENT_OVERHEAD_BYTES + stream.length();
    }

    /** Joins the encoded segments of disjoint ranges, which may be in any order. */
    public static List<StreamSegment> joinReplies(List<byte[]> replies) {
        Map<Long, byte[]> repliesByUserId = new TreeMap<>();
        for (byte[] reply : replies) {
            List<StreamSegment> segments = StreamTable.decodeSegments(reply);
            if (!segments.isEmpty()) {
                repliesByUserId.put(segments.getFirst().fromId(), reply);
            }
        }
        SegmentJoiner joiner = new SegmentJoiner();
        for (byte[] reply : repliesByUserId.values()) {
            StreamTable.decodeSegments(reply).forEach(joiner::addSegment);
        }
        return joiner.listSegments();
    }

    /** The segments of a stream are joined if they arrive by ascending ID. */
    public void addSegment(StreamSegment segment) {
        List<StreamSegment> segments = segmentsByStream.computeIfAbsent(segment.stream(), _ -> new ArrayList<>(1));
        StreamSegment last = segments.isEmpty() ? null : segments.getLast();
        if (last != null
                && Objects.equals(last.toId(), segment.fromId())
                && last.position().equals(segment.position())) {
            segments.set(
                    segments.size() - 1,
                    new StreamSegment(last.stream(), last.fromId(), segment.toId(), last.position()));
        } else {
            segments.add(segment);
            byteCount += estimateBytes(segment);
        }
    }

    /** Returns the estimated size of the joined segments. */
    public long getByteCount() {
        return byteCount;
    }

    /** Returns the segments, ordered by stream and ID. */
    public List<StreamSegment> listSegments() {
        return segmentsByStream.values().stream()
                .flatMap(segments -> segments.stream().sorted(Comparator.comparingLong(StreamSegment::fromId)))
                .toList();
    }
}
