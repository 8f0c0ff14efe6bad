package io.orthant.client.api;

import java.util.List;

/** The result of a revocation; {@code pendingNodeIds} are the nodes that have not stored it yet. */
public record RevocationResponse(@Required List<String> pendingNodeIds) {}
