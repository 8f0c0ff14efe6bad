package io.orthant.server.replica.range;

/** How much free space a node's disk has, from most to least. Each level includes the consequences of those before it. */
public enum DiskLevel {
    AMPLE,

    /** Placement gives the node no further replicas. */
    TIGHT,

    /** The node's ranges refuse bulk writes, and placement moves them to nodes with space. */
    LOW,

    /** Only a reserve is left. A range that has no quorum without such nodes accepts only drops and deletions of users. */
    FULL;

    public boolean hasReached(DiskLevel level) {
        return compareTo(level) >= 0;
    }
}
