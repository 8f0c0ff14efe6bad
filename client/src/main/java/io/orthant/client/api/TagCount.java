package io.orthant.client.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * A tag and a number of its users.
 *
 * @param disclosedCount null if it is below the caller's minimum audience size
 * @param baseCount its users in the base of a breakdown; null without a base, or below that size
 * @param index its share of the audience in percent of its share of the base, rounded to one decimal place; null without a base, or if
 *     the audience is empty, {@code baseCount} is 0, or a count is withheld
 */
public record TagCount(
        String tag,

        @JsonProperty(value = "count", required = true) @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
        Long disclosedCount,

        @Nullable Long baseCount,
        @Nullable Double index) {
    public TagCount(String tag, long count) {
        this(tag, count, null, null);
    }

    /** Throws {@link SmallAudienceException} if the cluster has withheld it. */
    public long count() {
        return Disclosure.requireValue(disclosedCount, null);
    }
}
