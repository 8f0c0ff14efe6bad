package io.orthant.raft;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The members of a group. The {@code generation} rises by one with each configuration entry. */
public record Configuration(long generation, List<Member> members, int nextReplicaId) {
    public Configuration {
        members = List.copyOf(members);
    }

    /** Returns the configuration of a group that {@code nodeId} founds alone. */
    public static Configuration ofFounder(String nodeId) {
        return new Configuration(1, List.of(new Member(1, nodeId, true)), 2);
    }

    public List<Member> getVoters() {
        return getVoterCount() == members.size()
                ? members
                : members.stream().filter(Member::isVoter).toList();
    }

    public int getVoterCount() {
        int voterCount = 0;
        for (Member member : members) {
            voterCount += member.isVoter() ? 1 : 0;
        }
        return voterCount;
    }

    public boolean isOnlyVoter(int replicaId) {
        return getVoterCount() == 1 && hasVoter(replicaId);
    }

    public int getQuorumSize() {
        return getVoterCount() / 2 + 1;
    }

    public @Nullable Member findMember(int replicaId) {
        for (Member member : members) {
            if (member.replicaId() == replicaId) {
                return member;
            }
        }
        return null;
    }

    public @Nullable Member findMember(String nodeId) {
        for (Member member : members) {
            if (member.nodeId().equals(nodeId)) {
                return member;
            }
        }
        return null;
    }

    public boolean hasVoter(int replicaId) {
        Member member = findMember(replicaId);
        return member != null && member.isVoter();
    }

    /** Returns whether {@code replicaId} was a member of an earlier configuration and is not one of this. */
    public boolean hasRemoved(int replicaId) {
        return replicaId < nextReplicaId && findMember(replicaId) == null;
    }

    public Configuration withLearner(String nodeId) {
        List<Member> extended = new ArrayList<>(members);
        extended.add(new Member(nextReplicaId, nodeId, false));
        return new Configuration(generation + 1, extended, nextReplicaId + 1);
    }

    public Configuration withVoter(Member learner) {
        List<Member> promoted = new ArrayList<>(members);
        promoted.set(members.indexOf(learner), new Member(learner.replicaId(), learner.nodeId(), true));
        return new Configuration(generation + 1, promoted, nextReplicaId);
    }

    public Configuration withoutMember(Member member) {
        List<Member> remaining = new ArrayList<>(members);
        remaining.remove(member);
        return new Configuration(generation + 1, remaining, nextReplicaId);
    }

    public Configuration withNextGeneration() {
        return new Configuration(generation + 1, members, nextReplicaId);
    }
}
