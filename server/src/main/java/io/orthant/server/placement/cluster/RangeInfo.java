package io.orthant.server.placement.cluster;

import io.orthant.raft.Member;
import io.orthant.server.replica.range.RangeDescriptor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A range's state for operators. The descriptor's learners are the targets of a move in progress.
 *
 * @param leaderNodeId null if no replica answered as the leader; {@code inSyncNodeIds} is then empty
 * @param inSyncNodeIds the voters that respond and have nearly the whole log
 */
public record RangeInfo(
        RangeDescriptor descriptor,
        @Nullable String leaderNodeId,
        long term,
        List<String> inSyncNodeIds,
        RangeLoad load) {
    public List<String> getVoterNodeIds() {
        return descriptor.configuration().getVoters().stream()
                .map(Member::nodeId)
                .toList();
    }
}
