package io.orthant.server.coordinator.read.fanout;

import java.util.Locale;

/** How the counts that enter at a node reach the replicas. */
public enum FanOut {
    /** The node sends a frame to each replica node itself. */
    DIRECT,
    /** The node forwards its counts to one of a few coordinators, whose number follows the load. */
    FORWARD,
    /** The node splits the ranges into slices, and sends its counts to an aggregator for each slice. */
    TREE,
    /** Like {@link #FORWARD}, and each coordinator is the root of a {@link #TREE}. */
    FORWARD_TREE,
    /** {@link #DIRECT} for a query that involves few nodes, then {@link #FORWARD}, then {@link #FORWARD_TREE}. */
    AUTOMATIC;

    /** Reads the system property {@code orthant.fanout}, which exists to compare the designs; see journal/fan-out.md. */
    public static FanOut readProperty() {
        return valueOf(System.getProperty("orthant.fanout", "automatic").toUpperCase(Locale.ROOT));
    }
}
