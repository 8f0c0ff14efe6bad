package io.orthant.kafka;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamSegment;
import io.orthant.client.api.StreamsResponse;
import io.orthant.client.api.Update;
import io.orthant.server.replica.streams.PositionMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Sends one request to {@code /v1/streams}. */
public interface StreamSender {
    CompletableFuture<StreamsResponse> changeStreams(List<StreamChange> changes, List<Update> updates);

    /** Sends the two halves of {@code changes} in turn if a node refuses them for their size. */
    default CompletableFuture<List<StreamSegment>> changeStreams(List<StreamChange> changes) {
        if (changes.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        return changeStreams(changes, List.of())
                .thenApply(StreamsResponse::segments)
                .exceptionallyCompose(failure -> {
                    OrthantException error = OrthantException.from(failure);
                    int halfCount = changes.size() / 2;
                    if (error.getCode() != ErrorCode.LIMIT_EXCEEDED
                            || !error.getFailedRanges().isEmpty()
                            || halfCount == 0) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    return changeStreams(changes.subList(0, halfCount))
                            .thenCompose(first -> changeStreams(changes.subList(halfCount, changes.size()))
                                    .thenApply(second -> Stream.concat(first.stream(), second.stream())
                                            .toList()));
                });
    }

    /** Returns the positions of the streams that start with one of {@code prefixes}, of which none starts another. */
    default CompletableFuture<Map<String, PositionMap>> readStreams(List<String> prefixes) {
        return changeStreams(prefixes.stream().map(StreamChange::ofRead).toList())
                .thenApplyAsync(PositionMap::groupByStream);
    }
}
