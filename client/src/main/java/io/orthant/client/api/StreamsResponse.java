package io.orthant.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The positions that the ranges of a request store after it, ordered by stream and ID. {@code overflows} is as in {@link UpdateResponse}.
 *
 * @param nextStream the {@code from_stream} of the next page of a read, or null
 */
public record StreamsResponse(
        List<StreamSegment> segments,
        @Nullable List<Overflow> overflows,
        @Nullable String nextStream) {
    public static final StreamsResponse EMPTY = new StreamsResponse(List.of(), null);

    public StreamsResponse(List<StreamSegment> segments, @Nullable List<Overflow> overflows) {
        this(segments, overflows, null);
    }
}
