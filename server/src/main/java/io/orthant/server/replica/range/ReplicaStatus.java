package io.orthant.server.replica.range;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's state and load, for placement and monitoring. Counters start at 0 when the replica opens or splits.
 *
 * @param inSyncNodeIds on a leader, the learners and the settled voters that respond and have nearly the whole log
 * @param isRecovering the replica is a voter that does not count toward a majority yet
 * @param writtenPairCount pairs applied by small updates, that is, without bulk imports
 */
public record ReplicaStatus(
        RangeDescriptor descriptor,
        long term,
        @Nullable String leaderNodeId,
        List<String> inSyncNodeIds,
        boolean isRecovering,
        long appliedIndex,
        long storedBytes,
        long writtenPairCount,
        long evaluationNanos) {}
