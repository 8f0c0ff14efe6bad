package io.orthant.client.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of an audience's users, as decimals. The extremes and the mean are null if the count is 0. Below {@code
 * minAudienceSize}, the count or a bucket is null. So are the sum, the extremes and the mean if fewer users have a value other than 0.
 *
 * @param disclosedCount the users who have a value
 * @param mean rounded to 6 decimal places
 * @param disclosedHistogram the users below the first bound, and then from each bound to below the next; null without bounds
 */
public record AggregateResponse(
        @JsonProperty(value = "count", required = true) @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
        Long disclosedCount,

        @JsonProperty(value = "sum", required = true) @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
        String disclosedSum,

        @Nullable String minimum,
        @Nullable String maximum,
        @Nullable String mean,
        @JsonProperty("histogram") @Nullable List<@Nullable Long> disclosedHistogram,
        @Nullable List<String> unverifiedTags,
        @Nullable List<String> unknownTags,
        @Nullable List<String> missingDays,
        @Nullable String today,
        @Nullable Long minAudienceSize)
        implements QueryResponse {
    /** Throws {@link SmallAudienceException} if the cluster has withheld it. */
    public long count() {
        return Disclosure.requireValue(disclosedCount, minAudienceSize);
    }

    /** Throws {@link SmallAudienceException} if the cluster has withheld it. */
    public String sum() {
        return Disclosure.requireValue(disclosedSum, minAudienceSize);
    }

    /** Throws {@link SmallAudienceException} if the cluster has withheld a bucket. */
    public long @Nullable [] histogram() {
        return disclosedHistogram == null ? null : Disclosure.requireCounts(disclosedHistogram, minAudienceSize);
    }
}
