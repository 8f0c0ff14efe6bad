package io.orthant.client.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts of several expressions, all from the same version of each range. Those below {@code minAudienceSize} are null. */
public record CountsResponse(
        @JsonProperty(value = "counts", required = true) @JsonSetter(nulls = Nulls.FAIL)
        List<@Nullable Long> disclosedCounts,

        @Nullable List<String> unverifiedTags,
        @Nullable List<String> unknownTags,
        @Nullable List<String> missingDays,
        @Nullable String today,
        @Nullable Long minAudienceSize)
        implements QueryResponse {
    public CountsResponse(
            long[] counts,
            @Nullable List<String> unverifiedTags,
            @Nullable List<String> unknownTags,
            @Nullable List<String> missingDays,
            @Nullable String today) {
        this(Disclosure.boxCounts(counts), unverifiedTags, unknownTags, missingDays, today, null);
    }

    public CountsResponse(long[] counts, @Nullable List<String> unverifiedTags, @Nullable List<String> unknownTags) {
        this(counts, unverifiedTags, unknownTags, null, null);
    }

    /** Throws {@link SmallAudienceException} if the cluster has withheld one. */
    public long[] counts() {
        return Disclosure.requireCounts(disclosedCounts, minAudienceSize);
    }
}
