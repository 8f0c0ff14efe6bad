package io.orthant.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message between two replicas of a group. */
public sealed interface RaftMessage {
    long term();

    /**
     * Entries, a new commit index or a heartbeat.
     *
     * @param conditionalCommitIndex the leader has fsynced the log through this index, and forms a majority with the
     *     recipient; so an entry up to it commits when the recipient fsyncs it. Otherwise 0
     * @param retainIndex every member has the log through this index
     * @param round echoed by the follower; proves that it still followed this leader after the round began
     * @param grant present while a majority has confirmed this leader to a recovering follower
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
            boolean isHeartbeat,
            @Nullable RecoveryGrant grant)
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
                    isHeartbeat,
                    grant);
        }
    }

    /** The recovery identified by {@code nonce} is complete once the follower has committed {@code index}. */
    record RecoveryGrant(long nonce, long index) {}

    /**
     * Reports what the follower has fsynced.
     *
     * @param promisedIndex see {@link RaftNode#getPromisedIndex}
     * @param recoveryNonce nonzero while the follower is recovering
     * @param isServingReads the follower wants to learn of a commit even before its own fsync ends
     */
    record AppendAccepted(
            long term, long matchIndex, long promisedIndex, long round, long recoveryNonce, boolean isServingReads)
            implements RaftMessage {}

    /** The follower lacks the entry at {@code rejectedIndex}; its log may match through {@code hintIndex}. */
    record AppendRejected(long term, long rejectedIndex, long hintIndex, long recoveryNonce) implements RaftMessage {}

    /**
     * Asks for a vote in {@code term}.
     *
     * @param ballot random for each attempt, so that a response to an attempt before a state loss is not counted
     */
    record VoteRequest(long term, VoteKind kind, long ballot, long lastIndex, long lastTerm) implements RaftMessage {}

    enum VoteKind {
        PRE_VOTE,
        VOTE,
        /** A vote that the current leader asked for, so followers need not wait for its timeout. */
        TRANSFER
    }

    /**
     * With a {@code recoveryNonce} other than 0, a grant counts only in a unanimous election.
     *
     * @param stateLoss {@code NONE} also stands for {@code UNVERIFIED}, which earlier releases cannot decode
     */
    record VoteResponse(long term, long ballot, boolean isGranted, StateLoss stateLoss, long recoveryNonce)
            implements RaftMessage {
        StateLoss getGrade() {
            return stateLoss == StateLoss.NONE && recoveryNonce != 0 ? StateLoss.UNVERIFIED : stateLoss;
        }
    }

    /** Tells an up-to-date follower to start an election at once. */
    record TimeoutNow(long term) implements RaftMessage {}

    /**
     * The group has committed different entries at one index, and must stop.
     *
     * @param isRecipientConflicting the sender leads, and lacks entries that the recipient has committed
     */
    record Diverged(long term, boolean isRecipientConflicting) implements RaftMessage {}
}
