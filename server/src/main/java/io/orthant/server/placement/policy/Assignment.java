package io.orthant.server.placement.policy;

import java.util.List;

/** The voters and leader that a range should have next. */
public record Assignment(long rangeId, List<String> voterNodeIds, String leaderNodeId, Reason reason) {
    public enum Reason {
        ADMIN,
        /** Too few or too many voters, a dead or draining node, or two voters in one zone. */
        REPAIR,
        FIRST_PLACEMENT,
        REPLICA_BALANCE,
        LEADER_BALANCE
    }
}
