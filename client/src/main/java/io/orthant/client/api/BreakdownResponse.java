package io.orthant.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The size of an audience and its users per tag, in the order of the {@link TagSelection}. {@code baseCount} is the size of its base, or null. */
public record BreakdownResponse(
        @Required long count,
        @Required List<TagCount> tags,
        @Nullable List<String> unverifiedTags,
        @Nullable List<String> unknownTags,
        @Nullable List<String> missingDays,
        @Nullable String today,
        @Nullable Long baseCount)
        implements QueryResponse {
    public BreakdownResponse(
            long count,
            List<TagCount> tags,
            @Nullable List<String> unverifiedTags,
            @Nullable List<String> unknownTags) {
        this(count, tags, unverifiedTags, unknownTags, null, null, null);
    }
}
