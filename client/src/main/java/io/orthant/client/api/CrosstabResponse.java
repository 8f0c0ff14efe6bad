package io.orthant.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One cell for each combination of labels. The label of the last dimension varies fastest.
 *
 * @param labels the tags or names of each dimension
 * @param sums decimals; null unless the request has a value
 */
public record CrosstabResponse(
        @Required List<List<String>> labels,
        @Required long[] counts,
        @Nullable List<String> sums,
        @Nullable List<String> unverifiedTags,
        @Nullable List<String> unknownTags,
        @Nullable List<String> missingDays,
        @Nullable String today)
        implements QueryResponse {}
