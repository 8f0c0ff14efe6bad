package io.orthant.client.api;

import org.jspecify.annotations.Nullable;

/**
 * The cursor that the cluster stores for a producer. Without one, {@code sequence} is 0 and {@code value} is empty.
 *
 * @param tagPrefix that of the request's token; each prefix has its own producers and cursors
 */
public record CursorResponse(
        @Required long sequence,
        @Required String value,
        @Nullable String tagPrefix) {}
