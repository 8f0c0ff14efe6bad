package io.orthant.kafka;

import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamSegment;
import io.orthant.client.api.StreamsResponse;
import io.orthant.client.api.Update;
import io.orthant.server.replica.streams.PositionMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Sends one request to {@code /v1/streams}. */
public interface StreamSender {
    CompletableFuture<StreamsResponse> changeStreams(List<StreamChange> changes, List<Update> updates);

    default CompletableFuture<List<StreamSegment>> changeStreams(List<StreamChange> changes) {
        return changes.isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : changeStreams(changes, List.of()).thenApply(StreamsResponse::segments);
    }

    /** Returns the positions of the streams that start with one of {@code prefixes}, of which none starts another. */
    default CompletableFuture<Map<String, PositionMap>> readStreams(List<String> prefixes) {
        return changeStreams(prefixes.stream().map(StreamChange::ofRead).toList())
                .thenApplyAsync(PositionMap::groupByStream);
    }
}
