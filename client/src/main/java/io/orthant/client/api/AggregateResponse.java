package io.orthant.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of an audience's users, as decimals. The extremes and the mean are null if {@code count} is 0.
 *
 * @param count the users who have a value
 * @param mean rounded to 6 decimal places
 * @param histogram the users below the first bound, and then from each bound to below the next; null without bounds
 */
public record AggregateResponse(
        @Required long count,
        @Required String sum,
        @Nullable String minimum,
        @Nullable String maximum,
        @Nullable String mean,
        long @Nullable [] histogram,
        @Nullable List<String> unverifiedTags,
        @Nullable List<String> unknownTags,
        @Nullable List<String> missingDays,
        @Nullable String today)
        implements QueryResponse {}
