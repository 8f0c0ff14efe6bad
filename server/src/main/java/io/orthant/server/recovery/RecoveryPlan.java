package io.orthant.server.recovery;

import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.PlacementMessages.Metadata;
import io.orthant.server.replica.recovery.RangePlan;
import java.util.List;

/**
 * The cluster that a recovery founds.
 *
 * @param ranges the system range, and then the others by ascending IDs
 * @param incompleteTags the tags and prefixes whose last committed save, replace or drop some range lacks
 */
public record RecoveryPlan(
        long clusterId, List<NodeInfo> participants, List<RangePlan> ranges, List<String> incompleteTags) {
    /** The system range adopts it. */
    Metadata getMetadata() {
        return new Metadata(
                ranges.getFirst().reconcile().metadataVersion(),
                ranges.getFirst().reconcile().metadata());
    }

    boolean hasParticipant(String nodeId) {
        return participants.stream().anyMatch(node -> node.nodeId().equals(nodeId));
    }
}
