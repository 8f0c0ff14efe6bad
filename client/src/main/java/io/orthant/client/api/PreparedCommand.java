package io.orthant.client.api;

import org.jspecify.annotations.Nullable;

/**
 * The response to an admin command with {@code prepare}.
 *
 * @param fencingToken null during an upgrade, while the placement controller issues none
 */
public record PreparedCommand(@Nullable String fencingToken) {}
