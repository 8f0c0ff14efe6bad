package io.orthant.server.replica.range;

import io.orthant.raft.Configuration;
import io.orthant.server.replica.tags.TagChange;
import io.orthant.server.trace.Trace;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A replica on this node, as the coordinator and placement see it. Only the event loop may call it. */
public interface LocalReplica {
    interface WriteCallback {
        /** The operation defines the meaning of {@code count}. */
        void onOutcome(Outcome outcome, long count);

        /** Precedes {@link #onOutcome} for an operation whose reply has more than a count. */
        default void onPayload(byte[] payload) {}

        default Trace getTrace() {
            return Trace.DISABLED;
        }
    }

    /** Returns the descriptor at the applied index. */
    RangeDescriptor getDescriptor();

    @Nullable
    String getLeaderNodeId();

    boolean isLeader();

    /** Returns whether this replica leads and has applied an entry of its term, so that its view includes all earlier terms. */
    boolean hasAppliedOwnTerm();

    /**
     * Returns whether the applied configuration names this replica. A recovery assigns new replica IDs, so the result is false while
     * the view is from the previous cluster.
     */
    boolean hasAppliedOwnMembership();

    /** Starts a round of heartbeats and returns its number, which is positive and valid within this term; 0 unless this replica leads. */
    long startLeaderRound();

    /** Returns the last round in which a majority has followed this leader, or 0. */
    long getConfirmedLeaderRound();

    ReplicaStatus getStatus();

    /** Returns, oldest first, the first ID of the chunk of one random pair from each of the last small updates. */
    long[] getRecentWrittenIds();

    /** Returns null while the replica must not count toward a quorum (I6), or lags behind a right half on this node. */
    @Nullable
    Attestation attest();

    /** Returns the last configuration in the log, which may be uncommitted. */
    Configuration getLatestConfiguration();

    /** Returns the applied version without its data, however stale. */
    ReadView getView();

    /**
     * Leases the newest version, with the {@code leaderTerm} of an earlier view; null once the replica is closed. Any thread may call it.
     * Updates wait for the lease to end. If they have their turn now, the future completes afterwards on their thread, so its
     * dependent actions must be short.
     */
    CompletableFuture<@Nullable ViewLease> leaseView(long leaderTerm);

    /** Returns the newest version at once, or null while it is being edited and after the close. Updates copy it instead of waiting. */
    @Nullable
    ViewLease tryLeaseView();

    /** Returns null unless one of the last versions that this replica has published had exactly {@code appliedIndex}. */
    @Nullable
    AppliedPosition findPosition(long appliedIndex);

    /**
     * Passes the applied version, without its data, to {@code callback} once it includes {@code minimumIndex} and all that this replica
     * may have acknowledged or, unless it leads, knows to be committed; usually before this method returns. Passes null if that takes over a second,
     * if the replica closes, or at once if it is a follower with a long backlog.
     */
    void awaitView(long minimumIndex, Consumer<@Nullable ReadView> callback);

    /** Adds to the evaluation cost that placement balances. Any thread may call it. */
    void recordEvaluation(long nanos);

    /** Proposes {@code write} and calls {@code callback} exactly once, possibly before this method returns. */
    void proposeWrite(Write write, WriteCallback callback);

    /**
     * Splits the range at {@code atId}, a multiple of 65,536. The outcome is {@code BUSY} during a move, and while a
     * live follower lags; and {@code PRODUCER_LIMIT} if a member has no heap for the second half.
     */
    void proposeSplit(long atId, Consumer<Outcome> callback);

    /**
     * Changes the members, one step at a time, until the voters are exactly {@code nodeIds}. A later call with other
     * nodes takes over, and the earlier one ends with {@code BUSY}. A leader that is not in {@code nodeIds} transfers its
     * leadership before the last step and reports {@code NOT_LEADER}; the caller repeats the call on the new leader.
     */
    void changeMembers(Set<String> nodeIds, Consumer<Outcome> callback);

    /** Starts a leadership transfer if this replica leads and {@code nodeId} is an in-sync voter. */
    void transferLeadership(String nodeId);

    /**
     * Sets the only listener for the version before each switch to a save, replace or drop. It runs on a worker, and may read that
     * version only until it returns.
     */
    void setSwitchListener(BiConsumer<ReadView, TagChange> listener);
}
