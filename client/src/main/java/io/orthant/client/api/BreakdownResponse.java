package io.orthant.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The size of an audience and its users per tag, largest first, ties by name. */
public record BreakdownResponse(
        @Required long count,
        @Required List<TagCount> tags,
        @Nullable List<String> unverifiedTags,
        @Nullable List<String> unknownTags) {}
