package io.orthant.server.replica.group;

import io.orthant.raft.Configuration;
import io.orthant.raft.Leader;
import io.orthant.raft.Member;
import io.orthant.raft.Member.Status;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves a range's members toward a set of nodes during one leadership term. Each step follows from the current
 * configuration alone, so a new leader continues wherever the previous one stopped. The {@link Leader#findVoterUpdate updates of
 * the voters' identities} come first, and need no request.
 */
final class MemberChange {
    /** A move adds one voter to this number for a moment. The election rules are proved for no more. */
    static final int MAX_STABLE_VOTER_COUNT = 3;

    /** Longer than the transfer of a large range; after it a learner that nobody waits for is removed. */
    private static final long TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(3);
    /** Bounds the callbacks of a caller that keeps repeating its request. */
    private static final int MAX_CALLBACK_COUNT = 16;

    private static final byte[] NO_COMMAND = new byte[0];

    private final EventLoop loop;
    private final LeaderTerm term;
    private final Leader leader;
    private final Consumer<String> removalListener;
    private final Queue<Consumer<Outcome>> callbacks = new ArrayDeque<>();
    private Set<String> targetNodeIds = Set.of();
    private long requestNanos;
    private @Nullable String removedNodeId;
    private int checkedTicks;

    /** @param removalListener receives the node of a removed member once the removal is acknowledged */
    MemberChange(EventLoop loop, LeaderTerm term, Consumer<String> removalListener) {
        this.loop = loop;
        this.term = term;
        leader = term.leader();
        this.removalListener = removalListener;
        requestNanos = loop.getNanoTime();
    }

    boolean isActive() {
        return !callbacks.isEmpty();
    }

    void request(Set<String> nodeIds, Consumer<Outcome> callback) {
        if (nodeIds.isEmpty() || nodeIds.size() > MAX_STABLE_VOTER_COUNT) {
            throw new IllegalArgumentException("a range has 1 to " + MAX_STABLE_VOTER_COUNT + " voters: " + nodeIds);
        }
        if (!targetNodeIds.equals(nodeIds) || callbacks.size() >= MAX_CALLBACK_COUNT) {
            finish(Outcome.BUSY);
        }
        targetNodeIds = new TreeSet<>(nodeIds);
        requestNanos = loop.getNanoTime();
        callbacks.add(callback);
        term.scheduleFlush();
    }

    void finish(Outcome outcome) {
        List<Consumer<Outcome>> finished = List.copyOf(callbacks);
        callbacks.clear();
        finished.forEach(callback -> callback.accept(outcome));
    }

    void advance() {
        Configuration configuration = term.raft().getLog().getLatestConfiguration();
        boolean isCheckDue = leader.getElapsedTicks() != checkedTicks;
        if (!isActive() && !isCheckDue && configuration.isSettled() && removedNodeId == null) {
            return;
        }
        checkedTicks = leader.getElapsedTicks();
        boolean isExpired = loop.getNanoTime() - requestNanos > TIMEOUT_NANOS;
        if (isExpired) {
            finish(Outcome.BUSY);
        }
        if (!term.canChangeConfiguration()) {
            return;
        }
        if (removedNodeId != null) {
            removalListener.accept(removedNodeId);
            removedNodeId = null;
        }
        // A move waits for the promotion of a demoted member, which is neither a learner to remove nor a missing voter.
        boolean isMoving = isActive() && !configuration.hasDemotedMember();
        for (Member member : configuration.members()) {
            if (isMoving ? isReadyToLeave(configuration, member) : isExpired && member.status() == Status.LEARNER) {
                removeMember(configuration, member);
                return;
            }
        }
        Configuration update = leader.findVoterUpdate();
        if (update != null) {
            append(update);
            return;
        }
        if (!isMoving) {
            return;
        }
        if (configuration.getVoterCount() > targetNodeIds.size()) {
            removeSurplusVoter(configuration);
        } else {
            addMissingVoter(configuration);
        }
    }

    private boolean isReadyToLeave(Configuration configuration, Member member) {
        return !targetNodeIds.contains(member.nodeId())
                && (!member.isVoter()
                        || (member.isPending()
                                && targetNodeIds.size() < configuration.getVoterCount()
                                && member.replicaId() != term.raft().getReplicaId()
                                && configuration.canLeaveThreeVoters(member)));
    }

    private void removeSurplusVoter(Configuration configuration) {
        int ownId = term.raft().getReplicaId();
        // A failed voter goes first and the leader last.
        Member surplus = configuration.getVoters().stream()
                .filter(voter -> !targetNodeIds.contains(voter.nodeId()))
                .min(Comparator.comparingInt(
                        voter -> voter.replicaId() == ownId ? 2 : leader.isInSync(voter.replicaId()) ? 1 : 0))
                .orElseThrow();
        if (surplus.replicaId() == ownId) {
            for (Member voter : configuration.getVoters()) {
                leader.transferLeadership(voter.replicaId());
            }
            if (leader.isTransferring()) {
                term.scheduleFlush();
            }
        } else if (leader.hasInSyncQuorum(configuration.withoutMember(surplus))) {
            if (configuration.canLeaveThreeVoters(surplus)) {
                append(configuration.withMember(surplus.withStatus(Status.PENDING)));
            } else {
                removeMember(configuration, surplus);
            }
        }
    }

    private void addMissingVoter(Configuration configuration) {
        boolean isComplete = true;
        for (String nodeId : targetNodeIds) {
            Member member = configuration.findMember(nodeId);
            if (member == null && hasEveryLiveVoterCommittedConfiguration(configuration)) {
                append(configuration.withLearner(nodeId));
                return;
            }
            if (member != null && !member.isVoter() && leader.isInSync(member.replicaId())) {
                Configuration promoted = configuration.withVoter(member, leader.getIdentity(member.replicaId()));
                if (leader.hasInSyncQuorum(promoted)) {
                    append(promoted);
                    return;
                }
            }
            isComplete &= member != null && member.isVoter();
        }
        if (isComplete) {
            finish(Outcome.DONE);
        }
    }

    /** Keeps a move from starting while a voter has yet to reach the last split. */
    private boolean hasEveryLiveVoterCommittedConfiguration(Configuration configuration) {
        long index = term.raft().getLog().getLatestConfigurationIndex();
        return configuration.getVoters().stream()
                .map(Member::replicaId)
                .allMatch(voterId -> !leader.isAdvancing(voterId) || leader.hasCommitted(voterId, index));
    }

    private void removeMember(Configuration configuration, Member member) {
        append(configuration.withoutMember(member));
        removedNodeId = member.nodeId();
    }

    private void append(Configuration configuration) {
        leader.append(configuration, NO_COMMAND);
        term.scheduleFlush();
    }
}
