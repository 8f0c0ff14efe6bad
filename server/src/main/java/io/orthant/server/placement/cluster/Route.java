package io.orthant.server.placement.cluster;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.replica.range.RangeDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * Where a range was last known to be. Both bounds are real range bounds, but the range may have split or moved since.
 * For the other half of a split that is not known yet, the members are those of the parent.
 */
public record Route(RangeDescriptor descriptor, @Nullable String leaderNodeId) {
    public IdInterval getInterval() {
        return descriptor.interval();
    }

    public long getRangeId() {
        return descriptor.getRangeId();
    }

    /** Returns the leader if one is known, and otherwise a voter, which can name the leader. */
    public String getPreferredNodeId() {
        return leaderNodeId != null
                ? leaderNodeId
                : descriptor.configuration().getVoters().getFirst().nodeId();
    }
}
