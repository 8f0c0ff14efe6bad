package io.orthant.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts of several expressions, all from the same version of each range. */
public record CountsResponse(
        @Required long[] counts,
        @Nullable List<String> unverifiedTags,
        @Nullable List<String> unknownTags) {}
