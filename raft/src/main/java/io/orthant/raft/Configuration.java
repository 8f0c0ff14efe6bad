package io.orthant.raft;

import io.orthant.raft.Member.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The members of a group. The {@code generation} rises by one with each configuration entry. */
public record Configuration(long generation, List<Member> members, int nextReplicaId) {
    public Configuration {
        members = List.copyOf(members);
    }

    /** Returns the configuration of a group that {@code nodeId} founds alone. */
    public static Configuration ofFounder(String nodeId, Identity identity) {
        return new Configuration(1, List.of(new Member(1, nodeId, Status.SETTLED, identity)), 2);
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

    /**
     * Returns whether the voters that satisfy {@code isSupporter} are a <em>quorum</em>: a majority of all voters that consists of
     * settled ones, or else all voters. The caller must count only the identity that a voter {@link Member#isHeldBy is held by}.
     */
    public boolean hasQuorum(Predicate<Member> isSupporter) {
        int supporterMask = 0;
        for (int index = 0; index < members.size(); index++) {
            Member member = members.get(index);
            supporterMask |= member.isVoter() && isSupporter.test(member) ? 1 << index : 0;
        }
        return hasQuorum(supporterMask);
    }

    /** Like {@link #hasQuorum(Predicate)}; bit i of {@code supporterMask} stands for the member at index i. */
    public boolean hasQuorum(int supporterMask) {
        int voterCount = 0;
        int supporterCount = 0;
        int settledCount = 0;
        for (int index = 0; index < members.size(); index++) {
            Member member = members.get(index);
            if (member.isVoter()) {
                int support = supporterMask >> index & 1;
                voterCount++;
                supporterCount += support;
                settledCount += member.isSettled() ? support : 0;
            }
        }
        return settledCount > voterCount / 2 || (voterCount > 0 && supporterCount == voterCount);
    }

    /** Returns the highest value that a quorum has reached, or 0. {@code values} has one element per member. */
    long getQuorumValue(long[] values) {
        long quorumValue = 0;
        for (long value : values) {
            if (value > quorumValue) {
                int supporterMask = 0;
                for (int index = 0; index < values.length; index++) {
                    supporterMask |= values[index] >= value ? 1 << index : 0;
                }
                quorumValue = hasQuorum(supporterMask) ? value : quorumValue;
            }
        }
        return quorumValue;
    }

    /** Returns whether every member is a settled voter or a {@code LEARNER}. */
    public boolean isSettled() {
        for (Member member : members) {
            if (!member.isSettled() && member.status() != Status.LEARNER) {
                return false;
            }
        }
        return true;
    }

    public boolean hasDemotedMember() {
        return members.stream().anyMatch(member -> member.status() == Status.DEMOTED);
    }

    /** Returns the nodes of the voters and of a demoted member, which becomes a voter again. */
    public List<String> listPermanentNodeIds() {
        return members.stream()
                .filter(member -> member.status() != Status.LEARNER)
                .map(Member::nodeId)
                .toList();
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
        extended.add(new Member(nextReplicaId, nodeId, Status.LEARNER, Identity.UNKNOWN));
        return new Configuration(generation + 1, extended, nextReplicaId + 1);
    }

    /**
     * Promotes {@code learner}. Up to the third, a new voter is pending, because an election among fewer voters does not intersect
     * every majority that includes it (journal/bugs/third-voter.md).
     */
    public Configuration withVoter(Member learner, Identity identity) {
        Status status = getVoterCount() < 3 ? Status.PENDING : Status.SETTLED;
        return withMember(new Member(learner.replicaId(), learner.nodeId(), status, identity));
    }

    /** Replaces the member that has the replica ID of {@code changed}. */
    public Configuration withMember(Member changed) {
        return withMembers(members.stream()
                .map(member -> member.replicaId() == changed.replicaId() ? changed : member)
                .toList());
    }

    /**
     * Returns whether {@code member} is one of three voters, and the other two are settled. It then leaves in two entries, of which
     * the first makes it pending, for the reason given in {@link #withVoter}.
     */
    public boolean canLeaveThreeVoters(Member member) {
        return member.isVoter() && getVoterCount() == 3 && hasQuorum(voter -> voter.replicaId() != member.replicaId());
    }

    Configuration withSettledVoters() {
        return withMembers(members.stream()
                .map(member -> member.isPending() ? member.withStatus(Status.SETTLED) : member)
                .toList());
    }

    Configuration withMembers(List<Member> changedMembers) {
        return new Configuration(generation + 1, changedMembers, nextReplicaId);
    }

    public Configuration withoutMember(Member member) {
        List<Member> remaining = new ArrayList<>(members);
        remaining.remove(member);
        return withMembers(remaining);
    }

    public Configuration withNextGeneration() {
        return withMembers(members);
    }
}
