package io.orthant.client.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One cell for each combination of labels. The label of the last dimension varies fastest. The count and the sum of a cell below
 * {@code minAudienceSize} are null, and so is the sum of fewer values other than 0.
 *
 * @param labels the tags or names of each dimension
 * @param sums decimals; null unless the request has a value
 */
public record CrosstabResponse(
        @Required List<List<String>> labels,

        @JsonProperty(value = "counts", required = true) @JsonSetter(nulls = Nulls.FAIL)
        List<@Nullable Long> disclosedCounts,

        @Nullable List<@Nullable String> sums,
        @Nullable List<String> unverifiedTags,
        @Nullable List<String> unknownTags,
        @Nullable List<String> missingDays,
        @Nullable String today,
        @Nullable Long minAudienceSize)
        implements QueryResponse {
    /** Throws {@link SmallAudienceException} if the cluster has withheld one. */
    public long[] counts() {
        return Disclosure.requireCounts(disclosedCounts, minAudienceSize);
    }
}
