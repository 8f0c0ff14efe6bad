package io.orthant.client.api;

/** The HTTP header with a cluster ID. A response names the node's cluster, and a request may name the one that it expects. */
public final class ClusterHeader {
    public static final String NAME = "orthant-cluster";

    private ClusterHeader() {}
}
