package io.orthant.server.placement.policy;

/**
 * What the policies know of a node.
 *
 * @param zone empty if the node shares a failure domain with no other
 * @param acceptsLeadership false for a while after the node has started or has lost a leadership by itself, and while it is degraded
 * @param hasDiskSpace if false, the node receives a replica only in a repair that has no other target
 * @param usedMoveSlots the sum of {@link ClusterModel#getMoveSlots} over the moves in which it sends or receives
 * @param failedMoveCount the recent moves to it that timed out
 */
public record NodeFacts(
        String nodeId,
        String zone,
        Condition condition,
        boolean acceptsLeadership,
        boolean hasDiskSpace,
        int usedMoveSlots,
        int failedMoveCount) {

    public enum Condition {
        ACTIVE,
        /** Keeps its replicas and receives none. */
        DOWN,
        /** Drained or removed by an operator, or low on disk space; its replicas are replaced. */
        DRAINING,
        /** Not running; its replicas are replaced. */
        DEAD
    }
}
