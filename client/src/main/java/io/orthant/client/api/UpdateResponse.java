package io.orthant.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response to an update.
 *
 * @param updateCount the (tag, user) pairs submitted
 * @param deletions null unless the request deletes users
 * @param matches null unless the token adds only known users
 * @param overflows null unless some increments were not applied
 */
public record UpdateResponse(
        @Required long updateCount,
        @Nullable DeleteResponse deletions,
        @Nullable UserMatches matches,
        @Nullable List<Overflow> overflows) {}
