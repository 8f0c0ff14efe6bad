package io.orthant.client.api;

import java.util.List;

/** All members of the cluster. */
public record NodesResponse(@Required List<NodeInfo> nodes) {}
