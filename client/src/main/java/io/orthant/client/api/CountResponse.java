package io.orthant.client.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response to a count or a save.
 *
 * @param disclosedCount null if it is below {@code minAudienceSize}, which is null unless the caller's group has one
 */
public record CountResponse(
        @JsonProperty(value = "count", required = true) @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
        Long disclosedCount,

        @Nullable List<String> unverifiedTags,
        @Nullable List<String> unknownTags,
        @Nullable List<String> missingDays,
        @Nullable String today,
        @Nullable Long minAudienceSize)
        implements QueryResponse {
    public CountResponse {
        if (disclosedCount == null && minAudienceSize == null) {
            throw new IllegalArgumentException("count is null without min_audience_size");
        }
    }

    public CountResponse(
            long count,
            @Nullable List<String> unverifiedTags,
            @Nullable List<String> unknownTags,
            @Nullable List<String> missingDays,
            @Nullable String today) {
        this(count, unverifiedTags, unknownTags, missingDays, today, null);
    }

    public CountResponse(long count, @Nullable List<String> unverifiedTags, @Nullable List<String> unknownTags) {
        this(count, unverifiedTags, unknownTags, null, null);
    }

    /** Throws {@link SmallAudienceException} if the cluster has withheld it. */
    public long count() {
        return Disclosure.requireValue(disclosedCount, minAudienceSize);
    }
}
