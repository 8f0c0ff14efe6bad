package io.orthant.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The response to a count or a save. */
public record CountResponse(
        @Required long count,
        @Nullable List<String> unverifiedTags,
        @Nullable List<String> unknownTags,
        @Nullable List<String> missingDays,
        @Nullable String today)
        implements QueryResponse {
    public CountResponse(long count, @Nullable List<String> unverifiedTags, @Nullable List<String> unknownTags) {
        this(count, unverifiedTags, unknownTags, null, null);
    }
}
