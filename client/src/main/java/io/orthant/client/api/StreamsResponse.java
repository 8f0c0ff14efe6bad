package io.orthant.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The positions that the ranges of a request store after it, ordered by stream and ID. {@code overflows} is as in {@link UpdateResponse}. */
public record StreamsResponse(
        List<StreamSegment> segments, @Nullable List<Overflow> overflows) {
    public static final StreamsResponse EMPTY = new StreamsResponse(List.of(), null);
}
