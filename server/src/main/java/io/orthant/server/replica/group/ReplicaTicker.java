package io.orthant.server.replica.group;

import io.orthant.raft.Member;
import io.orthant.raft.RaftLog;
import io.orthant.raft.RaftNode;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.ReplicaTicks;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One replica's side of the {@link TickScheduler}: it passes the ticks on, and decides whether the replica may be quiescent. */
final class ReplicaTicker {
    private final Replica.Host host;
    private final Replica replica;
    private final RaftNode raft;
    private long tickCommitIndex;
    private int stalledTicks;
    private boolean isQuiescent;

    ReplicaTicker(Replica.Host host, Replica replica) {
        this.host = host;
        this.replica = replica;
        raft = replica.getRaft();
    }

    boolean isQuiescent() {
        return isQuiescent;
    }

    /** Returns the heap of the uncommitted entries if none has committed for a second, and otherwise 0. */
    long getStalledBytes() {
        RaftLog log = raft.getLog();
        return stalledTicks < ReplicaTicks.TICKS_PER_SECOND
                ? 0
                : log.getBytesBetween(raft.getCommitIndex(), log.getLastIndex());
    }

    void activateIfBusy() {
        if (isQuiescent && !(raft.isQuiescent() && hasNoPendingWork())) {
            host.getTickScheduler().activateReplica(replica);
        }
    }

    /** Returns null if this replica needs further ticks, and otherwise the nodes that {@link TickScheduler} must watch for it. */
    @Nullable
    List<String> tryQuiesce(boolean avoidsLeadership) {
        if (raft.getCommitIndex() != raft.getLog().getLastIndex()
                || !hasNoPendingWork()
                || (avoidsLeadership && replica.isLeader())) {
            return null;
        }
        if (replica.isLeader() ? listPeerNodeIds().anyMatch(host.getChannel()::hasBacklog) : !raft.isQuiescent()) {
            return null;
        }
        isQuiescent = raft.tryQuiesce();
        if (!isQuiescent) {
            return null;
        }
        return (replica.isLeader() ? listPeerNodeIds() : Stream.ofNullable(replica.getLeaderNodeId())).toList();
    }

    void resume() {
        isQuiescent = false;
        raft.resume();
        replica.scheduleFlush();
    }

    void recordSilence(String nodeId, int ticks) {
        Member member = replica.getLatestConfiguration().findMember(nodeId);
        if (member != null) {
            raft.recordSilence(member.replicaId(), ticks);
        }
    }

    /** The controller confirms its leadership continuously, so the system range always has work. */
    private boolean hasNoPendingWork() {
        return replica.getAppliedIndex() == raft.getCommitIndex()
                && stalledTicks == 0
                && !replica.getApplier().isLoading()
                && replica.getRangeId() != RangeDescriptor.SYSTEM_RANGE_ID
                && !replica.isClockAdvanceDue()
                && !replica.isChangingMembers();
    }

    Stream<String> listPeerNodeIds() {
        return replica.getLatestConfiguration().members().stream()
                .filter(member -> member.replicaId() != raft.getReplicaId())
                .map(Member::nodeId);
    }

    void tick(boolean avoidsLeadership) {
        boolean isStalled = raft.getCommitIndex() == tickCommitIndex
                && tickCommitIndex < raft.getLog().getLastIndex();
        stalledTicks = isStalled ? Math.min(stalledTicks + 1, ReplicaTicks.TICKS_PER_SECOND) : 0;
        tickCommitIndex = raft.getCommitIndex();
        raft.setCanCampaign(!avoidsLeadership && !replica.getApplier().isLoading());
        if (replica.getPersistence().isDurable()) {
            raft.tick();
        }
        replica.proposeClockAdvanceIfDue();
        if (avoidsLeadership) {
            replica.getDescriptor()
                    .configuration()
                    .members()
                    .forEach(member -> replica.transferLeadership(member.nodeId()));
        }
        replica.scheduleFlush();
    }
}
