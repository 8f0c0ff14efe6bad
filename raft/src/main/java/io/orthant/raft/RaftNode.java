package io.orthant.raft;

import io.orthant.raft.RaftMessage.Append;
import io.orthant.raft.RaftMessage.AppendAccepted;
import io.orthant.raft.RaftMessage.AppendRejected;
import io.orthant.raft.RaftMessage.Diverged;
import io.orthant.raft.RaftMessage.Quiesce;
import io.orthant.raft.RaftMessage.TimeoutNow;
import io.orthant.raft.RaftMessage.VoteKind;
import io.orthant.raft.RaftMessage.VoteRequest;
import io.orthant.raft.RaftMessage.VoteResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a group. After any input ({@link #tick}, {@link #handleMessage}, {@link #finishWrite}, an append) the
 * owner calls {@link #flush} and persists {@link #beginWrite}. It is not thread-safe.
 *
 * <pre>
 * Follower           -> Candidate (pre-vote)  the leader is silent
 * Follower           -> Candidate (transfer)  the leader sent TimeoutNow
 * Candidate          -> Candidate (pre-vote)  the attempt timed out
 * Candidate(pre-vote)-> Candidate (vote)      won; the term rises
 * Candidate          -> Leader                won
 * any                -> Follower              a higher term, this term's leader, a lost quorum or a new identity
 * </pre>
 */
public final class RaftNode {
    /** With ticks of 50 ms: a heartbeat every 100 ms, and an election after 700 to 1,200 ms of silence. */
    public static final int HEARTBEAT_TICKS = 2;

    static final int ELECTION_TICKS = 14;

    /** A silence that leaves time to wake a quiescent counterpart before any timeout. */
    public static final int LATE_TICKS = 8;

    /**
     * A commit index goes to disk with the next entry, or by itself after this pause. That lets an idle group serve reads
     * right after all its replicas restart.
     */
    private static final int COMMIT_WRITE_TICKS = 5;

    public interface Outbox {
        void send(int recipientId, RaftMessage message);

        /** Reports that the leader or a follower has been silent for {@link #LATE_TICKS}. It may be quiescent. */
        default void reportSilence(int replicaId) {}
    }

    private final int replicaId;
    private final RaftLog log;
    private final RandomGenerator random;
    private final Outbox outbox;
    private final Durability durability;

    /** By replica ID, the sender of the latest response to a vote request. */
    private final Map<Integer, Identity> respondentIdentities = new HashMap<>();

    /** The stored commit index may lag behind a promised one, but the stored log does not. */
    private final long openedLastIndex;

    private Role role;
    private long term;
    private int votedFor;
    private long commitIndex;
    private long retainIndex;

    private int ticksSinceWrite;

    private Identity identity;
    private boolean hasDiverged;
    private boolean canCampaign = true;
    private int absentVoterId;

    /** The attempt that has this term's vote. Two copies of a replica have one replica ID, so after a restart no request gets it again. */
    private long votedBallot;

    /** A granted request whose response waits for the vote to become durable. */
    private @Nullable VoteRequest grantedRequest;

    /** Opens a replica whose {@code log} and {@code hardState} are durable. */
    public RaftNode(
            int replicaId,
            long incarnationId,
            RaftLog log,
            HardState hardState,
            RandomGenerator random,
            Outbox outbox) {
        this.replicaId = replicaId;
        this.log = log;
        this.random = random;
        this.outbox = outbox;
        term = hardState.term();
        votedFor = hardState.votedFor();
        commitIndex = hardState.commitIndex();
        identity = new Identity(hardState.storeId(), incarnationId);
        hasDiverged = hardState.hasDiverged();
        durability = new Durability(hardState, log.getLastIndex());
        openedLastIndex = log.getLastIndex();
        role = new Follower(this);
    }

    public int getReplicaId() {
        return replicaId;
    }

    public RaftLog getLog() {
        return log;
    }

    public long getTerm() {
        return term;
    }

    public long getCommitIndex() {
        return commitIndex;
    }

    /** Returns the index through which the log is fsynced. It may be below the commit index. */
    public long getDurableIndex() {
        return durability.getDurableIndex();
    }

    /** Returns the commit index that a read must assume of this replica. It is never below an earlier promise. */
    public long getAttestedIndex() {
        return Math.max(commitIndex, Math.min(openedLastIndex, log.getLastIndex()));
    }

    /** Returns the index through which every member is known to have the log. */
    public long getRetainIndex() {
        return retainIndex;
    }

    /** Returns the leader role, or null if this replica does not lead. Each term has its own instance. */
    public @Nullable Leader getLeaderRole() {
        return role instanceof Leader leader ? leader : null;
    }

    /** Returns the ID of the current leader, or 0 if it is unknown. */
    public int getLeaderId() {
        return switch (role) {
            case Leader _ -> replicaId;
            case Follower follower -> follower.getLeaderId();
            case Candidate _ -> 0;
        };
    }

    public Identity getIdentity() {
        return identity;
    }

    /** Returns whether this replica counts toward a majority: its committed and its latest configuration name it as settled. */
    public boolean isSettledVoter() {
        return !hasDiverged
                && isSettledIn(log.getLatestConfiguration())
                && isSettledIn(log.getConfigurationAt(commitIndex));
    }

    /** Returns whether the latest configuration names this replica's identity, as a settled or a pending voter. */
    public boolean isNamed() {
        Member member = log.getLatestConfiguration().findMember(replicaId);
        return !hasDiverged && member != null && member.isHeldBy(identity);
    }

    /** Returns whether this replica is a voter that does not count toward a majority yet. */
    public boolean isRecovering() {
        return isVoter() && !isSettledVoter();
    }

    /** Returns the identity that last answered a vote request of this replica for {@code memberId}, or null. */
    public @Nullable Identity findRespondent(int memberId) {
        return memberId == replicaId ? identity : respondentIdentities.get(memberId);
    }

    /** Returns whether the group has stopped because it has two histories. */
    public boolean hasDiverged() {
        return hasDiverged;
    }

    /** A replica on a stalled disk should leave leadership to the others. */
    public void setCanCampaign(boolean canCampaign) {
        this.canCampaign = canCampaign;
    }

    public void tick() {
        ticksSinceWrite = Math.min(ticksSinceWrite + 1, COMMIT_WRITE_TICKS);
        if (!hasDiverged()) {
            role.tick();
            return;
        }
        for (Member member : log.getLatestConfiguration().members()) {
            if (member.replicaId() != replicaId) {
                send(member.replicaId(), new Diverged(term, false));
            }
        }
    }

    /**
     * Returns whether the owner may stop calling {@link #tick}; a leader then tells its followers. From then on, the owner must
     * detect the failure of the counterparts, and call {@link #resume} if it does or if {@link #isQuiescent} turns false.
     */
    public boolean tryQuiesce() {
        if (role instanceof Leader leader && hasNoPendingWork()) {
            leader.quiesceIfIdle();
        }
        return isQuiescent();
    }

    public boolean isQuiescent() {
        return role.isQuiescent() && hasNoPendingWork();
    }

    /** Ends the quiescence. A leader sends heartbeats with the next flush, which end that of its followers. */
    public void resume() {
        role.resume();
    }

    /** Reports that the node of the member {@code memberId} was silent for {@code ticks} while this replica was quiescent. */
    public void recordSilence(int memberId, int ticks) {
        role.recordSilence(memberId, ticks);
    }

    private boolean hasNoPendingWork() {
        return commitIndex == log.getLastIndex()
                && durability.getDurableIndex() == commitIndex
                && durability.getDurableState().commitIndex() == commitIndex
                && absentVoterId == 0
                && !hasDiverged;
    }

    /** Starts a pre-vote if this replica is a voter that does not lead. */
    public void campaign() {
        if (!(role instanceof Leader) && canCampaign && isVoter() && !hasDiverged()) {
            role = new Candidate(this, VoteKind.PRE_VOTE);
        }
    }

    /** Reports that the connection to the leader broke, which shortens the election timeout. */
    public void suspectLeader() {
        if (role instanceof Follower follower) {
            follower.suspectLeader();
        }
    }

    /** Reports a read of this replica. A follower that serves reads is told of each commit, so that it does not lag. */
    public void recordRead() {
        if (role instanceof Follower follower) {
            follower.recordRead();
        }
    }

    /** Reports that this replica has forgotten votes or entries. It counts toward no quorum until an entry names the new store (I6). */
    public void replaceStore(long storeId) {
        replaceIdentity(identity.withStoreId(storeId));
    }

    /** No other process may act under {@code incarnationId}, and this log must have all that was promised under it. */
    public void replaceIncarnation(long incarnationId) {
        replaceIdentity(identity.withIncarnationId(incarnationId));
    }

    private void replaceIdentity(Identity newIdentity) {
        identity = newIdentity;
        grantedRequest = null;
        becomeFollower(term);
    }

    /**
     * Reports that this replica is about to stop while the voter {@code absentVoterId} is down; 0 for none. The leader then demotes
     * that one, because the two others can elect unanimously after a reboot of this one, whereas three voters would need it.
     */
    public void setAbsentVoterId(int absentVoterId) {
        this.absentVoterId = absentVoterId;
    }

    public void handleMessage(int senderId, RaftMessage message) {
        if (hasDiverged) {
            return;
        }
        if (message instanceof Diverged diverged) {
            // A conflict report is stale once this log has committed an entry of a later term.
            if (diverged.isRecipientConflicting()
                    ? diverged.term() >= log.getTerm(commitIndex)
                    : log.getLatestConfiguration().findMember(senderId) != null) {
                handleDivergence();
            }
            return;
        }
        if (message instanceof VoteRequest request) {
            // The sender has missed its leader.
            role.resume();
            handleVoteRequest(senderId, request);
            return;
        }
        observeTerm(message.term());
        switch (message) {
            case VoteResponse response
            when role instanceof Candidate candidate -> {
                respondentIdentities.put(senderId, response.identity());
                candidate.handleResponse(senderId, response);
            }
            case Append append
            when append.term() < term ->
                send(senderId, new AppendRejected(term, append.previousIndex(), commitIndex, identity));
            case Append append -> {
                if (!(role instanceof Follower)) {
                    becomeFollower(term);
                }
                ((Follower) role).handleAppend(senderId, append);
            }
            case AppendAccepted response
            when response.term() == term && role instanceof Leader leader -> leader.handleAccepted(senderId, response);
            case AppendRejected response
            when response.term() == term && role instanceof Leader leader -> leader.handleRejected(senderId, response);
            case Quiesce quiesce
            when quiesce.term() == term && role instanceof Follower follower ->
                follower.handleQuiesce(senderId, quiesce);
            case TimeoutNow timeout
            when timeout.term() == term && canCampaign && isVoter() -> becomeCandidate(VoteKind.TRANSFER);
            default -> {}
        }
    }

    /**
     * Reports that the entry {@code (index, entryTerm)} is committed, as a replica in {@code senderTerm} knows. Returns
     * whether this replica needs the snapshot at that entry. If it has the entry it keeps its log, whose later entries
     * it may have acknowledged.
     */
    public boolean offerSnapshot(long senderTerm, long index, long entryTerm) {
        observeTerm(senderTerm);
        if (role instanceof Leader || hasDiverged()) {
            return false;
        }
        if (log.hasEntry(index, entryTerm)) {
            advanceCommit(index);
        }
        return index > commitIndex;
    }

    /** Replaces the log after {@link #offerSnapshot} returned true. The owner must persist the snapshot next. */
    public void restoreSnapshot(long index, long entryTerm, Configuration configuration) {
        durability.invalidateAfter(commitIndex);
        log.reset(index, entryTerm, configuration);
        commitIndex = index;
        if (role instanceof Candidate) {
            becomeFollower(term);
        }
    }

    /** Advances the indexes and sends the messages that are due. */
    public void flush() {
        if (grantedRequest != null && isVoteDurable()) {
            send(votedFor, createVoteResponse(grantedRequest.ballot(), true));
            grantedRequest = null;
        }
        Role flushedRole;
        do {
            flushedRole = role;
            if (role instanceof Leader leader) {
                leader.advanceIndexes();
            }
            role.flush();
        } while (role != flushedRole);
    }

    /** Returns the changes to persist, or null. The owner calls {@link #finishWrite} for each, in order. */
    public @Nullable LogWrite beginWrite() {
        long writtenCommitIndex = durability.getWrittenState().commitIndex();
        boolean isCommitDue =
                writtenCommitIndex < log.getLatestConfigurationIndex() || ticksSinceWrite == COMMIT_WRITE_TICKS;
        boolean isWritten = durability.getWrittenIndex() == log.getLastIndex()
                && durability.getWrittenState().equals(getHardState(isCommitDue ? commitIndex : writtenCommitIndex));
        return isWritten ? null : beginFullWrite(durability.getWrittenIndex());
    }

    /** Like {@link #beginWrite}, but with all entries after {@code index}, to be stored with a checkpoint at it. */
    public LogWrite beginFullWrite(long index) {
        HardState hardState = getHardState(commitIndex);
        durability.beginWrite(hardState, log.getLastIndex());
        ticksSinceWrite = 0;
        return new LogWrite(hardState, index + 1, log.getEntries(index + 1, log.getLastIndex(), Long.MAX_VALUE));
    }

    /** Reports that the oldest unfinished write has been fsynced. */
    public void finishWrite() {
        durability.finishWrite();
    }

    Durability getDurability() {
        return durability;
    }

    /**
     * Returns the index below which {@link #getAttestedIndex} never falls again, even after a power loss. A committed entry
     * needs only to be in the fsynced log. A configuration needs an fsynced commit index too, since splits and moves rely
     * on a restarted replica applying it.
     */
    long getPromisedIndex() {
        long durableCommitIndex = durability.getDurableState().commitIndex();
        return durableCommitIndex < log.getLatestConfigurationIndex()
                ? durableCommitIndex
                : Math.min(commitIndex, durability.getDurableIndex());
    }

    int getAbsentVoterId() {
        return absentVoterId;
    }

    boolean isSettledIn(Configuration configuration) {
        Member member = configuration.findMember(replicaId);
        return member != null && member.isSettled() && member.isHeldBy(identity);
    }

    boolean isVoteDurable() {
        HardState durableState = durability.getDurableState();
        return durableState.term() == term && durableState.votedFor() == votedFor;
    }

    void setRetainIndex(long index) {
        retainIndex = index;
    }

    void send(int recipientId, RaftMessage message) {
        outbox.send(recipientId, message);
    }

    void reportSilence(int memberId) {
        outbox.reportSilence(memberId);
    }

    int drawTicks(int minimum, int bound) {
        return random.nextInt(minimum, bound);
    }

    long drawBallot() {
        return random.nextLong() | 1;
    }

    void advanceCommit(long index) {
        commitIndex = Math.max(commitIndex, index);
    }

    void replaceEntries(long firstIndex, List<Entry> entries) {
        durability.invalidateAfter(firstIndex - 1);
        log.replaceSuffix(firstIndex, entries);
    }

    /** Stops this replica for good, because its group has committed different entries at one index. */
    public void handleDivergence() {
        hasDiverged = true;
        becomeFollower(term);
    }

    private VoteResponse createVoteResponse(long ballot, boolean isGranted) {
        return new VoteResponse(term, ballot, isGranted, identity);
    }

    void becomeFollower(long newTerm) {
        if (newTerm > term) {
            enterTerm(newTerm, 0);
        }
        role = new Follower(this);
    }

    void becomeCandidate(VoteKind kind) {
        enterTerm(term + 1, replicaId);
        role = new Candidate(this, kind);
    }

    void becomeLeader(@Nullable Configuration firstConfiguration) {
        role = new Leader(this, firstConfiguration);
    }

    private void enterTerm(long newTerm, int vote) {
        term = newTerm;
        votedFor = vote;
        votedBallot = 0;
        grantedRequest = null;
    }

    /** Reports that some node has seen {@code otherTerm} of this group. */
    public void observeTerm(long otherTerm) {
        if (otherTerm > term) {
            becomeFollower(otherTerm);
        }
    }

    /** Membership is not checked: a learner may have been promoted by an entry that it has not received yet. */
    private void handleVoteRequest(int senderId, VoteRequest request) {
        boolean hasLeader = role instanceof Leader || (role instanceof Follower follower && follower.hasRecentLeader());
        if (hasLeader && request.kind() != VoteKind.TRANSFER) {
            return;
        }
        long lastTerm = log.getTerm(log.getLastIndex());
        boolean isUpToDate = request.lastTerm() > lastTerm
                || (request.lastTerm() == lastTerm && request.lastIndex() >= log.getLastIndex());
        if (request.kind() == VoteKind.PRE_VOTE) {
            send(senderId, createVoteResponse(request.ballot(), isUpToDate && request.term() > term));
            return;
        }
        observeTerm(request.term());
        if (request.term() == term && isUpToDate && (votedFor == 0 || votedBallot == request.ballot())) {
            votedFor = senderId;
            votedBallot = request.ballot();
            grantedRequest = request;
            becomeFollower(term);
        } else {
            send(senderId, createVoteResponse(request.ballot(), false));
        }
    }

    private boolean isVoter() {
        return log.getLatestConfiguration().hasVoter(replicaId);
    }

    private HardState getHardState(long storedCommitIndex) {
        return new HardState(term, votedFor, storedCommitIndex, identity.storeId(), hasDiverged);
    }
}
