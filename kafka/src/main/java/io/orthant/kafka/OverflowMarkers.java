package io.orthant.kafka;

import io.orthant.client.api.StreamChange;
import io.orthant.server.replica.streams.OverflowMarker;
import io.orthant.server.replica.streams.PositionMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Deletes the {@link OverflowMarker}s of a stream's reported overflows, and reads those that another writer has left. Never blocks. */
final class OverflowMarkers {
    private final TopicPartition partition;
    private final String stream;
    private final StreamSender sender;
    private final Map<Long, RetriedCall<?>> deletionsByEndOffset = new HashMap<>();
    private @Nullable RetriedCall<List<OverflowMarker>> read;
    private boolean needsRead;

    OverflowMarkers(TopicPartition partition, String stream, StreamSender sender) {
        this.partition = partition;
        this.stream = stream;
        this.sender = sender;
    }

    void deleteMarker(long endOffset) {
        List<StreamChange> deletion = List.of(OverflowMarker.createDeletion(stream, endOffset));
        deletionsByEndOffset.put(
                endOffset,
                new RetriedCall<>(
                        partition + ": confirming the report of an overflow again",
                        () -> sender.changeStreams(deletion)));
    }

    void pollDeletions() {
        deletionsByEndOffset.values().removeIf(call -> call.pollResult() != null);
    }

    /** Records that another writer has advanced a range. The next overflow there would replace its marker. */
    void requestRead() {
        needsRead = true;
    }

    boolean hasPendingRead() {
        return needsRead || read != null;
    }

    boolean isIdle() {
        return deletionsByEndOffset.isEmpty() && !hasPendingRead();
    }

    /** Returns the unreported markers that a finished read has found. No request with records may be in flight. */
    List<OverflowMarker> pollRead() {
        if (read == null && needsRead) {
            needsRead = false;
            Set<Long> reportedEndOffsets = Set.copyOf(deletionsByEndOffset.keySet());
            String markerStream = OverflowMarker.getMarkerStream(stream);
            read =
                    new RetriedCall<>(
                            partition + ": reading the overflows of another process again",
                            () -> sender.readStreams(List.of(markerStream))
                                    .thenApply(streams -> OverflowMarker.listMarkers(
                                                    stream, streams.getOrDefault(markerStream, PositionMap.ABSENT))
                                            .stream()
                                            .filter(marker -> !reportedEndOffsets.contains(marker.endOffset()))
                                            .toList()));
        }
        List<OverflowMarker> markers = read == null ? List.of() : read.pollResult();
        if (markers == null) {
            return List.of();
        }
        read = null;
        return markers;
    }
}
