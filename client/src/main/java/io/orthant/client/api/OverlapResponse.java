package io.orthant.client.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Pairwise intersections: {@code counts()[i][j]} users match both expression i and expression j. Those below {@code minAudienceSize} are null. */
public record OverlapResponse(
        @JsonProperty(value = "counts", required = true) @JsonSetter(nulls = Nulls.FAIL)
        List<List<@Nullable Long>> disclosedCounts,

        @Nullable List<String> unverifiedTags,
        @Nullable List<String> unknownTags,
        @Nullable List<String> missingDays,
        @Nullable String today,
        @Nullable Long minAudienceSize)
        implements QueryResponse {
    public OverlapResponse(
            long[][] counts,
            @Nullable List<String> unverifiedTags,
            @Nullable List<String> unknownTags,
            @Nullable List<String> missingDays,
            @Nullable String today) {
        this(
                Arrays.stream(counts).map(Disclosure::boxCounts).toList(),
                unverifiedTags,
                unknownTags,
                missingDays,
                today,
                null);
    }

    public OverlapResponse(long[][] counts, @Nullable List<String> unverifiedTags, @Nullable List<String> unknownTags) {
        this(counts, unverifiedTags, unknownTags, null, null);
    }

    /** Throws {@link SmallAudienceException} if the cluster has withheld one. */
    public long[][] counts() {
        return disclosedCounts.stream()
                .map(row -> Disclosure.requireCounts(row, minAudienceSize))
                .toArray(long[][]::new);
    }
}
