package io.orthant.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response to a count or a save.
 *
 * @param unverifiedTags tags that only unreachable ranges might know
 * @param unknownTags tags that were read as empty because the request allows unknown tags
 */
public record CountResponse(
        @Required long count,
        @Nullable List<String> unverifiedTags,
        @Nullable List<String> unknownTags) {}
