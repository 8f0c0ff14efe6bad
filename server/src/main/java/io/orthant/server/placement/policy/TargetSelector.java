package io.orthant.server.placement.policy;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Chooses the node for one more replica of a range: no failed moves and disk space first, then another zone, its cell, low load and existing peers. */
final class TargetSelector {
    /**
     * A node that shares a range or a group with a voter is preferred to one with this fraction of the mean load less. So the
     * replicas of a dead node spread over about five targets: each further one costs the leader two frames per update request.
     */
    private static final double PEER_BONUS = 0.2;

    /** Likewise for a node in a voter's cell, since the cell's aggregator and relay exchange messages with every voter. */
    private static final double CELL_BONUS = 0.3;

    private TargetSelector() {}

    /** Returns null if no node qualifies, or if the best nodes are busy with other moves. */
    static @Nullable NodeModel selectTarget(ClusterModel model, RangeModel range, List<NodeModel> otherVoters) {
        Set<NodeModel> peers = new HashSet<>();
        otherVoters.forEach(voter -> voter.ranges.forEach(shared -> peers.addAll(shared.voters)));
        otherVoters.forEach(voter -> voter.groups.forEach(peers::addAll));
        NodeModel best = null;
        double bestScore = 0;
        int minZonePeers = Integer.MAX_VALUE;
        int minRisk = model.activeNodes.stream()
                .filter(node -> !otherVoters.contains(node))
                .mapToInt(TargetSelector::getRisk)
                .min()
                .orElse(0);
        for (NodeModel node : model.activeNodes) {
            int zonePeers = node.countZonePeers(otherVoters);
            if (zonePeers > minZonePeers || otherVoters.contains(node) || getRisk(node) > minRisk) {
                continue;
            }
            if (zonePeers < minZonePeers) {
                minZonePeers = zonePeers;
                best = null;
            }

            double score = getLoad(model, node)
                    - (peers.contains(node) ? PEER_BONUS : 0)
                    - (node.sharesCellWithAny(otherVoters) ? CELL_BONUS : 0);
            // The range waits for a busy node rather than leave its cell.
            score += model.hasMoveSlots(node, range) ? 0 : CELL_BONUS / 2;
            if (best == null || score < bestScore) {
                best = node;
                bestScore = score;
            }
        }
        return best != null && model.hasMoveSlots(best, range) ? best : null;
    }

    /** A lack of disk space counts as one failed move. */
    private static int getRisk(NodeModel node) {
        return node.facts.failedMoveCount() + (node.facts.hasDiskSpace() ? 0 : 1);
    }

    /** Returns the node's replica load, in multiples of a normal node's bytes and writes. */
    private static double getLoad(ClusterModel model, NodeModel node) {
        return node.bytes / model.getMeanBytes() + node.writeRate / model.getReferenceWriteRate();
    }
}
