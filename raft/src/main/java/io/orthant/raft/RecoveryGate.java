package io.orthant.raft;

import org.jspecify.annotations.Nullable;

/**
 * The owner's veto over an election whose winner may lack committed entries, because the intact voters that grant it do not
 * intersect every majority. State outside the group may depend on those entries.
 */
public interface RecoveryGate {
    /** For a group on which no other state depends. */
    RecoveryGate OPEN = new RecoveryGate() {
        @Override
        public boolean isRemoved(int replicaId) {
            return false;
        }

        @Override
        public FirstEntry requestFirstEntry() {
            return FirstEntry.EMPTY;
        }
    };

    /**
     * The first entry of a term. No recovering replica counts toward a read before it has committed that entry.
     *
     * @param configuration must have only voters that have granted the election
     */
    record FirstEntry(@Nullable Configuration configuration, byte[] payload) {
        static final FirstEntry EMPTY = new FirstEntry(null, new byte[0]);
    }

    /**
     * @param hasLostVoter the log is incomplete, or one voter has certainly lost its state and the intact ones do not intersect every
     *     majority. No node may be left then that could reveal a rollback of another voter
     * @param isMinority the voters with evidence of a loss are no majority, so nothing is lost if the unverified ones are current
     */
    record Damage(boolean hasLostVoter, boolean isMinority) {
        public static final Damage NONE = new Damage(false, true);
    }

    /** Returns whether a committed entry that the local log lacks has removed this voter, which therefore never votes. */
    boolean isRemoved(int replicaId);

    /** Returns whether the local log lacks committed entries that other voters may lack too, although none has lost state. */
    default boolean isLogIncomplete() {
        return false;
    }

    /**
     * Returns whether enough other voters have stored that this disk supersedes the node's earlier ones. Until then a recovering
     * follower counts toward no quorum, since an earlier disk may return and form a majority with the remaining voters.
     */
    default boolean isDiskWitnessed() {
        return true;
    }

    /** Returns null while the candidate must not lead. The candidate repeats the call at each tick. */
    @Nullable
    FirstEntry requestFirstEntry();

    /** Like {@link #requestFirstEntry()}, with what the votes show. */
    default @Nullable FirstEntry requestFirstEntry(Damage damage) {
        return requestFirstEntry();
    }

    /** Like {@link #requestFirstEntry}, for the first election after {@link RaftNode#trustDisk}. It must not wait for all members. */
    default @Nullable FirstEntry requestFirstEntryAfterTrust() {
        return requestFirstEntry();
    }
}
