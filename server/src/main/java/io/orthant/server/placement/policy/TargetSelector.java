package io.orthant.server.placement.policy;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Chooses the node for one more replica of a range: another zone first, then low load and existing peers. */
final class TargetSelector {
    /**
     * A node that shares a range or a group with a voter is preferred to one with this fraction of the mean load less. So the
     * replicas of a dead node spread over about five targets: each further one costs the leader two frames per update request.
     */
    private static final double PEER_BONUS = 0.2;

    private TargetSelector() {}

    /** Returns null if no node qualifies, or if all nodes of the best zones are busy with other moves. */
    static @Nullable NodeModel selectTarget(ClusterModel model, RangeModel range, List<NodeModel> otherVoters) {
        Set<NodeModel> peers = new HashSet<>();
        otherVoters.forEach(voter -> voter.ranges.forEach(shared -> peers.addAll(shared.voters)));
        otherVoters.forEach(voter -> voter.groups.forEach(peers::addAll));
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
            double score = getLoad(model, node) - (peers.contains(node) ? PEER_BONUS : 0);
            if (best == null || score < bestScore) {
                best = node;
                bestScore = score;
            }
        }
        return best;
    }

    /** Returns the node's replica load, in multiples of a normal node's bytes and writes. */
    private static double getLoad(ClusterModel model, NodeModel node) {
        return node.bytes / model.getMeanBytes() + node.writeRate / model.getReferenceWriteRate();
    }
}
