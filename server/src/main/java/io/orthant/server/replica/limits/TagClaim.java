package io.orthant.server.replica.limits;

import io.orthant.server.replica.range.ReplicaTicks;
import org.jspecify.annotations.Nullable;

/** Gives all of a node's free space for tag names to one leader at a time, for a write that exceeds that leader's share. */
final class TagClaim {
    /** Lets the other leaders learn of the claim, and the names that they have admitted arrive. */
    private static final int GRANT_TICKS = ReplicaTicks.TICKS_PER_SECOND / 5;

    /** Longer than the backoff of a refused write, and than the replication of an admitted one. */
    private static final int EXPIRY_TICKS = ReplicaTicks.TICKS_PER_SECOND;

    private @Nullable String claimantNodeId;
    private int ageTicks;
    private int silentTicks;

    /** The lowest node ID wins on every node, so two leaders never wait for each other. */
    void handleRequest(String nodeId) {
        if (claimantNodeId == null || nodeId.compareTo(claimantNodeId) < 0) {
            claimantNodeId = nodeId;
            ageTicks = 0;
        }
        if (nodeId.equals(claimantNodeId)) {
            silentTicks = 0;
        }
    }

    void tick() {
        ageTicks = Math.min(ageTicks + 1, GRANT_TICKS);
        if (claimantNodeId != null && ++silentTicks > EXPIRY_TICKS) {
            claimantNodeId = null;
        }
    }

    @Nullable
    String getClaimantNodeId() {
        return claimantNodeId;
    }

    boolean isGranted() {
        return claimantNodeId != null && ageTicks == GRANT_TICKS;
    }
}
