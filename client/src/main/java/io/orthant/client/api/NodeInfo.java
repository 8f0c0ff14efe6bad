package io.orthant.client.api;

import org.jspecify.annotations.Nullable;

/** A member of the cluster. {@code state} is {@code up} while it serves. */
public record NodeInfo(
        String nodeId,
        String httpUrl,
        String state,
        @Nullable String zone) {}
