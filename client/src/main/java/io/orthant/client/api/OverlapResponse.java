package io.orthant.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Pairwise intersections: {@code counts[i][j]} users match both expression i and expression j. */
public record OverlapResponse(
        @Required long[][] counts,
        @Nullable List<String> unverifiedTags,
        @Nullable List<String> unknownTags,
        @Nullable List<String> missingDays,
        @Nullable String today)
        implements QueryResponse {
    public OverlapResponse(long[][] counts, @Nullable List<String> unverifiedTags, @Nullable List<String> unknownTags) {
        this(counts, unverifiedTags, unknownTags, null, null);
    }
}
