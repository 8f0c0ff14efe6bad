package io.orthant.client.api;

import org.jspecify.annotations.Nullable;

/** {@code provider} is null if the cluster has none. */
public record SignOnResponse(@Nullable SignOnSettings provider) {}
