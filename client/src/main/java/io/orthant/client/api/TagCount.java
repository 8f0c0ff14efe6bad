package io.orthant.client.api;

import org.jspecify.annotations.Nullable;

/**
 * A tag and a number of its users.
 *
 * @param baseCount its users in the base of a breakdown; null without a base
 * @param index its share of the audience in percent of its share of the base, rounded to one decimal place; null without a base, or if
 *     the audience is empty or {@code baseCount} is 0
 */
public record TagCount(
        String tag,
        long count,
        @Nullable Long baseCount,
        @Nullable Double index) {
    public TagCount(String tag, long count) {
        this(tag, count, null, null);
    }
}
