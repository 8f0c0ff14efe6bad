package io.orthant.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts of several expressions, all from the same version of each range. */
public record CountsResponse(
        @Required long[] counts,
        @Nullable List<String> unverifiedTags,
        @Nullable List<String> unknownTags,
        @Nullable List<String> missingDays,
        @Nullable String today)
        implements QueryResponse {
    public CountsResponse(long[] counts, @Nullable List<String> unverifiedTags, @Nullable List<String> unknownTags) {
        this(counts, unverifiedTags, unknownTags, null, null);
    }
}
