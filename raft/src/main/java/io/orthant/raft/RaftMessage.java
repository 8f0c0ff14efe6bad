package io.orthant.raft;

import java.util.List;

/** A message between two replicas of a group. */
public sealed interface RaftMessage {
    long term();

    /**
     * Entries, a new commit index or a heartbeat.
     *
     * @param conditionalCommitIndex the leader has fsynced the log through this index, and forms a quorum with the identity
     *     that is named for the recipient; so an entry up to it commits when that identity fsyncs it. Otherwise 0
     * @param retainIndex every member has the log through this index
     * @param round echoed by the follower; proves that it still followed this leader after the round began
     */
    record Append(
            long term,
            long previousIndex,
            long previousTerm,
            List<Entry> entries,
            long commitIndex,
            long conditionalCommitIndex,
            long retainIndex,
            long round,
            boolean isHeartbeat)
            implements RaftMessage {
        public Append withoutEntries() {
            return new Append(
                    term,
                    previousIndex,
                    previousTerm,
                    List.of(),
                    commitIndex,
                    conditionalCommitIndex,
                    retainIndex,
                    round,
                    isHeartbeat);
        }
    }

    /**
     * Reports what the follower has fsynced.
     *
     * @param promisedIndex see {@link RaftNode#getPromisedIndex}
     * @param isServingReads the follower wants to learn of a commit even before its own fsync ends
     * @param absentVoterId see {@link RaftNode#setAbsentVoterId}
     */
    record AppendAccepted(
            long term,
            long matchIndex,
            long promisedIndex,
            long round,
            boolean isServingReads,
            int absentVoterId,
            Identity identity)
            implements RaftMessage {}

    /** The follower lacks the entry at {@code rejectedIndex}; its log may match through {@code hintIndex}. */
    record AppendRejected(long term, long rejectedIndex, long hintIndex, Identity identity) implements RaftMessage {}

    /**
     * Asks for a vote in {@code term}.
     *
     * @param ballot random for each attempt, so that two copies of a replica neither share a vote nor count each other's responses
     */
    record VoteRequest(long term, VoteKind kind, long ballot, long lastIndex, long lastTerm) implements RaftMessage {}

    enum VoteKind {
        PRE_VOTE,
        VOTE,
        /** A vote that the current leader asked for, so followers need not wait for its timeout. */
        TRANSFER
    }

    record VoteResponse(long term, long ballot, boolean isGranted, Identity identity) implements RaftMessage {}

    /** The leader sends no further heartbeats until it has work, and its log ends at {@code lastIndex}, which is committed. */
    record Quiesce(long term, long lastIndex) implements RaftMessage {}

    /** Tells an up-to-date follower to start an election at once. */
    record TimeoutNow(long term) implements RaftMessage {}

    /**
     * The group has committed different entries at one index, and must stop.
     *
     * @param isRecipientConflicting the sender leads, and lacks entries that the recipient has committed
     */
    record Diverged(long term, boolean isRecipientConflicting) implements RaftMessage {}
}
