package io.orthant.server.placement.policy;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Chooses the node for one more replica of a range: another zone first, then its cell, low load and existing peers. */
final class TargetSelector {
    /**
     * A node in a voter's cell is preferred to one that holds this many ranges less. During a first load, cells differ by
     * up to three replicas per node, because each gets one leader per node at a time.
     */
    private static final double CELL_BONUS_RANGES = 3;
    /**
     * A node that already shares a range with a voter is preferred to one that holds this many ranges less. Appends and
     * attestations between two nodes share messages, so fewer peers mean fewer messages.
     */
    private static final double PEER_BONUS_RANGES = 0.7;

    /**
     * The preference ends at this many shared ranges. Without a limit, nodes form disjoint triples, and the leaders and
     * the repair of a failed node fall on only two others.
     */
    private static final int MAX_PREFERRED_SHARED_RANGES = 4;

    /** Beyond that limit a node is avoided a little; equal loads would otherwise keep choosing the same triples. */
    private static final double CROWDED_PEER_PENALTY_RANGES = 0.3;

    private TargetSelector() {}

    /** Returns null if no node qualifies, or if all nodes of the best zones are busy with other moves. */
    static @Nullable NodeModel selectTarget(ClusterModel model, RangeModel range, List<NodeModel> otherVoters) {
        Set<NodeModel> peers = new HashSet<>();
        otherVoters.forEach(voter -> voter.ranges.forEach(shared -> peers.addAll(shared.voters)));
        NodeModel best = null;
        double bestScore = 0;
        int minZonePeers = Integer.MAX_VALUE;
        for (NodeModel node : model.activeNodes) {
            int zonePeers = node.countZonePeers(otherVoters);
            if (zonePeers > minZonePeers || otherVoters.contains(node)) {
                continue;
            }
            if (zonePeers < minZonePeers) {
                minZonePeers = zonePeers;
                best = null;
            }
            if (!model.hasMoveSlots(node, range)) {
                continue;
            }
            double score = getLoad(model, node);
            if (node.sharesCellWithAny(otherVoters)) {
                score -= CELL_BONUS_RANGES * range.bytes / model.getMeanBytes();
            }
            if (peers.contains(node)) {
                score -= getPeerBonus(node, otherVoters) * range.bytes / model.getMeanBytes();
            }
            if (best == null || score < bestScore) {
                best = node;
                bestScore = score;
            }
        }
        return best;
    }

    /** Returns the node's replica load, in multiples of a normal node's bytes and writes. */
    static double getLoad(ClusterModel model, NodeModel node) {
        return node.bytes / model.getMeanBytes() + node.writeRate / model.getReferenceWriteRate();
    }

    private static double getPeerBonus(NodeModel node, List<NodeModel> otherVoters) {
        double bonusRanges = 0;
        for (NodeModel voter : otherVoters) {
            int sharedCount = node.countSharedRanges(voter);
            if (sharedCount >= MAX_PREFERRED_SHARED_RANGES) {
                bonusRanges -= CROWDED_PEER_PENALTY_RANGES;
            } else if (sharedCount > 0) {
                bonusRanges += PEER_BONUS_RANGES;
            }
        }
        return bonusRanges;
    }
}
