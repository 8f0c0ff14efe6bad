package io.orthant.client.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The size of an audience and its users per tag, in the order of the {@link TagSelection}. Numbers below {@code minAudienceSize} are null.
 *
 * @param baseCount the size of the base; null without one
 */
public record BreakdownResponse(
        @JsonProperty(value = "count", required = true) @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
        Long disclosedCount,

        @Required List<TagCount> tags,
        @Nullable List<String> unverifiedTags,
        @Nullable List<String> unknownTags,
        @Nullable List<String> missingDays,
        @Nullable String today,
        @Nullable Long baseCount,
        @Nullable Long minAudienceSize)
        implements QueryResponse {
    public BreakdownResponse(
            long count,
            List<TagCount> tags,
            @Nullable List<String> unverifiedTags,
            @Nullable List<String> unknownTags) {
        this(count, tags, unverifiedTags, unknownTags, null, null, null, null);
    }

    /** Throws {@link SmallAudienceException} if the cluster has withheld it. */
    public long count() {
        return Disclosure.requireValue(disclosedCount, minAudienceSize);
    }
}
