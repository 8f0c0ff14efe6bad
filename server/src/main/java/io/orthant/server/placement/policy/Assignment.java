package io.orthant.server.placement.policy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;

/** The voters and leader that a range should have next. */
public record Assignment(long rangeId, List<String> voterNodeIds, String leaderNodeId, Reason reason) {
    public enum Reason {
        ADMIN,
        /** Too few or too many voters, a dead or draining node, or two voters in one zone. */
        REPAIR,
        FIRST_PLACEMENT,
        /** The voters are not a replica group. */
        REGROUP,
        REPLICA_BALANCE,
        LEADER_BALANCE
    }

    /**
     * Returns the voters after the next step, which replaces one voter, the leader last. The replacement is from a zone that the other
     * voters lack, so that the loss of a zone leaves a majority at every step.
     */
    public List<String> selectNextVoters(
            List<String> currentNodeIds, String currentLeaderNodeId, UnaryOperator<String> zoneOf) {
        List<String> receivers = voterNodeIds.stream()
                .filter(nodeId -> !currentNodeIds.contains(nodeId))
                .toList();
        if (receivers.size() <= 1 || currentNodeIds.size() != voterNodeIds.size()) {
            return voterNodeIds;
        }
        List<String> next = new ArrayList<>(currentNodeIds);
        next.remove(currentNodeIds.stream()
                .filter(nodeId -> !voterNodeIds.contains(nodeId))
                .min(Comparator.comparing(currentLeaderNodeId::equals))
                .orElseThrow());
        List<String> zones =
                next.stream().map(zoneOf).filter(zone -> !zone.isEmpty()).toList();
        next.add(receivers.stream()
                .min(Comparator.comparing(nodeId -> zones.contains(zoneOf.apply(nodeId))))
                .orElseThrow());
        return next;
    }
}
