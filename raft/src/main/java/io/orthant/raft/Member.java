package io.orthant.raft;

/** One replica of a group. A group never reuses a {@code replicaId}; a member that is not a voter is a learner. */
public record Member(int replicaId, String nodeId, boolean isVoter) {}
