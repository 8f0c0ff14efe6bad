package io.orthant.server.replica;

import io.orthant.server.replica.LogRecords.PositionGap;
import java.util.List;
import java.util.Map;

/**
 * Accompanies a node's attestations, so that a read recognizes an old disk before a Raft frame has told that disk's node.
 *
 * @param position the node's durable log position
 * @param gaps the positions that its boots have skipped
 * @param peerPositions by node ID, a position of the latest known disk of each other member of the attested ranges
 */
public record DiskReport(long position, List<PositionGap> gaps, Map<String, Long> peerPositions) {
    /** Returns whether {@code witnessReport} knows a history of {@code nodeId}, the sender of this report, that its disk lacks. */
    public boolean isSupersededBy(String nodeId, DiskReport witnessReport) {
        Long seenPosition = witnessReport.peerPositions.get(nodeId);
        return seenPosition != null
                && (seenPosition > position || gaps.stream().anyMatch(gap -> gap.contains(seenPosition)));
    }
}
