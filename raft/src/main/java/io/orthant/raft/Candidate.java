package io.orthant.raft;

import io.orthant.raft.RaftMessage.VoteKind;
import io.orthant.raft.RaftMessage.VoteRequest;
import io.orthant.raft.RaftMessage.VoteResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a pre-vote or an election. A candidate wins with a quorum of the identities that its configuration names, even if
 * its own is not among them.
 *
 * <p>It also wins <em>unanimously</em>: with a grant for every voter, each from the store that the configuration names. It then has the
 * newest log of all stores, which holds every committed entry unless two of them were rolled back. That is how a group gets a leader after a
 * power loss. The first entry of the term transfers the votes to the identities that have granted (journal/replica-identity.md).
 */
final class Candidate implements Role {
    private final RaftNode node;
    private final VoteKind kind;
    private final long ballot;
    private final int timeoutTicks;
    private final Configuration configuration;

    /** The members whose grants a unanimous election needs. */
    private final List<Member> electors;

    private final Map<Integer, Identity> grants = new HashMap<>();
    private int elapsedTicks;
    private boolean isRequestDue = true;

    Candidate(RaftNode node, VoteKind kind) {
        this.node = node;
        this.kind = kind;
        ballot = node.drawBallot();
        // Shorter than a follower's timeout, so that one split vote does not double the stall of writes.
        timeoutTicks = node.drawTicks(6, RaftNode.ELECTION_TICKS);
        configuration = node.getLog().getLatestConfiguration();
        // The disk of an only voter may have been rolled back to before the promotion of a learner.
        Configuration committed = node.getLog().getConfigurationAt(node.getCommitIndex());
        electors = configuration.members().stream()
                .filter(member -> member.isVoter()
                        || (configuration.getVoterCount() == 1 && committed.findMember(member.replicaId()) != null))
                .toList();
    }

    @Override
    public void tick() {
        if (!isOwnVoteDurable()) {
            return;
        }
        // Repeating the request reaches a right half that did not exist yet, and a voter whose timeout has now passed.
        isRequestDue = true;
        if (++elapsedTicks >= timeoutTicks) {
            node.campaign();
        }
    }

    @Override
    public void flush() {
        if (!isRequestDue || !isOwnVoteDurable()) {
            return;
        }
        isRequestDue = false;
        RaftLog log = node.getLog();
        long term = node.getTerm() + (kind == VoteKind.PRE_VOTE ? 1 : 0);
        VoteRequest request = new VoteRequest(term, kind, ballot, log.getLastIndex(), log.getTerm(log.getLastIndex()));
        for (Member elector : electors) {
            if (elector.replicaId() != node.getReplicaId() && !hasNamedGrant(elector)) {
                node.send(elector.replicaId(), request);
            }
        }
        handleResponse(node.getReplicaId(), new VoteResponse(node.getTerm(), ballot, true, node.getIdentity()));
    }

    void handleResponse(int senderId, VoteResponse response) {
        Member sender = configuration.findMember(senderId);
        if (response.ballot() != ballot || !response.isGranted() || sender == null || hasNamedGrant(sender)) {
            return;
        }
        grants.put(senderId, response.identity());
        if (!grants.containsKey(node.getReplicaId())) {
            return;
        }
        if (configuration.hasQuorum(this::hasNamedGrant)) {
            win(Map.of(node.getReplicaId(), node.getIdentity()));
        } else if (isUnanimous()) {
            win(grants);
        }
    }

    private boolean isUnanimous() {
        if (!electors.stream().allMatch(elector -> grants.containsKey(elector.replicaId()))) {
            return false;
        }
        List<Member> voters = configuration.getVoters();
        return voters.stream().allMatch(voter -> voter.hasSettledStore(getGrant(voter))) || admitsNewStore(voters);
    }

    /**
     * Both of two voters have every committed entry, so one that is known to be current admits any store. A replaced machine that still
     * runs seems current too, which a group of three members must tolerate beside an empty disk.
     */
    private boolean admitsNewStore(List<Member> voters) {
        return voters.size() == 2
                && !configuration.hasDemotedMember()
                && voters.stream().anyMatch(voter -> voter.isSettled() && hasNamedGrant(voter));
    }

    private void win(Map<Integer, Identity> holders) {
        if (kind == VoteKind.PRE_VOTE) {
            node.becomeCandidate(VoteKind.VOTE);
        } else {
            node.becomeLeader(transferVotes(holders));
        }
    }

    /** Returns the configuration that names {@code holders}, or null if the current one does. */
    private @Nullable Configuration transferVotes(Map<Integer, Identity> holders) {
        List<Member> members = configuration.members().stream()
                .map(member -> member.isVoter() && holders.containsKey(member.replicaId()) && !hasNamedGrant(member)
                        ? member.withHolder(getGrant(member))
                        : member)
                .toList();
        return members.equals(configuration.members()) ? null : configuration.withMembers(members);
    }

    private boolean hasNamedGrant(Member member) {
        Identity holder = grants.get(member.replicaId());
        return holder != null && member.isHeldBy(holder);
    }

    private Identity getGrant(Member member) {
        return Objects.requireNonNull(grants.get(member.replicaId()));
    }

    private boolean isOwnVoteDurable() {
        return kind == VoteKind.PRE_VOTE || node.isVoteDurable();
    }
}
