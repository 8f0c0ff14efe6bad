package io.orthant.raft;

import io.orthant.raft.RaftMessage.Append;
import io.orthant.raft.RaftMessage.AppendAccepted;
import io.orthant.raft.RaftMessage.AppendRejected;
import io.orthant.raft.RaftMessage.Quiesce;
import java.util.List;

/** Copies the leader's log, and becomes a candidate when the leader is silent. */
final class Follower implements Role {
    /** A follower counts as serving reads for a second after the last one. */
    private static final int READ_TICKS = 20;

    private final RaftNode node;
    private final RaftLog log;
    private int leaderId;
    private int silentTicks;
    private int timeoutTicks;
    private int remainingReadTicks;
    /** The log equals that of this term's leader through this index. */
    private long verifiedIndex;

    private long conditionalCommitIndex;

    private long round;
    private boolean isResponseDue;
    private boolean isLeaderQuiescent;
    private long reportedIndex = -1;
    private long reportedPromisedIndex = -1;

    Follower(RaftNode node) {
        this.node = node;
        log = node.getLog();
        timeoutTicks = node.drawTicks(RaftNode.ELECTION_TICKS, RaftNode.ELECTION_TICKS + 10);
    }

    int getLeaderId() {
        return leaderId;
    }

    boolean hasRecentLeader() {
        return leaderId != 0 && silentTicks < RaftNode.ELECTION_TICKS;
    }

    /** Skips most of the election timeout; the leader's next message restores it. */
    void suspectLeader() {
        silentTicks = Math.max(silentTicks, timeoutTicks - node.drawTicks(2, 7));
        leaderId = 0;
    }

    void handleQuiesce(int senderId, Quiesce quiesce) {
        if (senderId == leaderId && quiesce.lastIndex() == log.getLastIndex()) {
            isLeaderQuiescent = true;
            silentTicks = 0;
        }
    }

    @Override
    public boolean isQuiescent() {
        return isLeaderQuiescent && leaderId != 0;
    }

    @Override
    public void resume() {
        isLeaderQuiescent = false;
    }

    @Override
    public void recordSilence(int memberId, int ticks) {
        if (memberId == leaderId) {
            silentTicks = Math.max(silentTicks, ticks);
        }
    }

    void recordRead() {
        remainingReadTicks = READ_TICKS;
    }

    @Override
    public void tick() {
        remainingReadTicks = Math.max(0, remainingReadTicks - 1);
        if (++silentTicks >= timeoutTicks) {
            leaderId = 0;
            node.campaign();
        } else if (silentTicks == RaftNode.LATE_TICKS && leaderId != 0) {
            node.reportSilence(leaderId);
        }
    }

    void handleAppend(int senderId, Append append) {
        if (conflictsWithCommittedEntries(append)) {
            node.handleDivergence();
            return;
        }
        leaderId = senderId;
        isLeaderQuiescent = false;
        silentTicks = 0;
        round = Math.max(round, append.round());
        long previousIndex = append.previousIndex();
        if (previousIndex > node.getCommitIndex() && !log.hasEntry(previousIndex, append.previousTerm())) {
            long hintIndex = previousIndex > log.getLastIndex() ? log.getLastIndex() : node.getCommitIndex();
            node.send(senderId, new AppendRejected(node.getTerm(), previousIndex, hintIndex, node.getIdentity()));
            return;
        }
        List<Entry> entries = append.entries();
        for (int offset = 0; offset < entries.size(); offset++) {
            long index = previousIndex + 1 + offset;
            if (index > node.getCommitIndex()
                    && !log.hasEntry(index, entries.get(offset).term())) {
                node.replaceEntries(index, entries.subList(offset, entries.size()));
                break;
            }
        }
        verifiedIndex = Math.max(verifiedIndex, previousIndex + entries.size());
        node.advanceCommit(Math.min(append.commitIndex(), verifiedIndex));
        conditionalCommitIndex = Math.max(conditionalCommitIndex, append.conditionalCommitIndex());
        node.setRetainIndex(append.retainIndex());
        isResponseDue |= append.isHeartbeat();
    }

    @Override
    public void flush() {
        HardState durableState = node.getDurability().getDurableState();
        // A crash before the term is durable would let an older leader overwrite the acknowledged entries.
        if (leaderId == 0 || durableState.term() != node.getTerm()) {
            return;
        }
        long matchIndex = Math.min(
                Math.max(verifiedIndex, node.getCommitIndex()),
                node.getDurability().getDurableIndex());
        inferCommit(Math.min(matchIndex, conditionalCommitIndex));
        long promisedIndex = node.getPromisedIndex();
        if (isResponseDue || matchIndex != reportedIndex || promisedIndex > reportedPromisedIndex) {
            isResponseDue = false;
            reportedIndex = matchIndex;
            reportedPromisedIndex = promisedIndex;
            node.send(
                    leaderId,
                    new AppendAccepted(
                            node.getTerm(),
                            matchIndex,
                            promisedIndex,
                            round,
                            remainingReadTicks > 0,
                            node.getAbsentVoterId(),
                            node.getIdentity()));
        }
    }

    /** Equal terms at one index imply equal logs before it, so the last committed index that {@code append} covers decides. */
    private boolean conflictsWithCommittedEntries(Append append) {
        long index = Math.min(
                node.getCommitIndex(), append.previousIndex() + append.entries().size());
        if (index < append.previousIndex() || index < log.getBaseIndex()) {
            return false;
        }
        int entryCount = (int) (index - append.previousIndex());
        long term = entryCount == 0
                ? append.previousTerm()
                : append.entries().get(entryCount - 1).term();
        return log.getTerm(index) != term;
    }

    /** Takes the decision that the leader will take on the response, for an index that both have fsynced. */
    private void inferCommit(long index) {
        if (index > node.getCommitIndex() && node.isSettledIn(log.getConfigurationAt(index))) {
            node.advanceCommit(index);
        }
    }
}
