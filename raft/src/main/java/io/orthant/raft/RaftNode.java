package io.orthant.raft;

import io.orthant.raft.RaftMessage.Append;
import io.orthant.raft.RaftMessage.AppendAccepted;
import io.orthant.raft.RaftMessage.AppendRejected;
import io.orthant.raft.RaftMessage.Diverged;
import io.orthant.raft.RaftMessage.TimeoutNow;
import io.orthant.raft.RaftMessage.VoteKind;
import io.orthant.raft.RaftMessage.VoteRequest;
import io.orthant.raft.RaftMessage.VoteResponse;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
 * any                -> Follower              a higher term, this term's leader, a lost quorum or a state loss
 * </pre>
 */
public final class RaftNode {
    /** With ticks of 50 ms: a heartbeat every 100 ms, and an election after 700 to 1,200 ms of silence. */
    static final int HEARTBEAT_TICKS = 2;

    static final int ELECTION_TICKS = 14;

    /**
     * A commit index goes to disk with the next entry, or by itself after this pause. That lets an idle group serve reads
     * right after all its replicas restart.
     */
    private static final int COMMIT_WRITE_TICKS = 5;

    /** Far more terms than a group passes through between a snapshot of a disk and its restore. */
    public static final int MIN_SKIPPED_TERM_COUNT = 1 << 20;

    public interface Outbox {
        void send(int recipientId, RaftMessage message);
    }

    private final int replicaId;
    private final RaftLog log;
    private final RandomGenerator random;
    private final Outbox outbox;
    private final Durability durability;

    /** The replicas that have stored a vote during the current wait of an unverified replica, as far as it has seen. */
    private final Set<Integer> storedVoteReplicaIds = new HashSet<>();

    /** The replicas whose latest response to a vote request has reported a certain loss. */
    private final Set<Integer> lostReplicaIds = new HashSet<>();

    /** The stored commit index may lag behind a promised one, but the stored log does not. */
    private final long openedLastIndex;

    private Role role;
    private long term;
    private int votedFor;
    private long commitIndex;
    private long retainIndex;

    private int ticksSinceWrite;

    private StateLoss stateLoss;
    private long recoveredIndex;
    private long recoveryNonce;
    private boolean acceptsStateLoss;
    private boolean retainsHistory;
    private boolean hasAbandonedHistory;
    private boolean canCampaign = true;
    private RecoveryGate recoveryGate = RecoveryGate.OPEN;
    /** A granted request whose response waits for the vote to become durable. */
    private @Nullable VoteRequest grantedRequest;

    /** Opens a replica whose {@code log} and {@code hardState} are durable. */
    public RaftNode(int replicaId, RaftLog log, HardState hardState, RandomGenerator random, Outbox outbox) {
        this.replicaId = replicaId;
        this.log = log;
        this.random = random;
        this.outbox = outbox;
        term = hardState.term();
        votedFor = hardState.votedFor();
        commitIndex = hardState.commitIndex();
        stateLoss = hardState.stateLoss();
        recoveredIndex = hardState.recoveredIndex();
        recoveryNonce = recoveredIndex == HardState.RECOVERING ? drawNonce() : 0;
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

    public boolean isRecovering() {
        return recoveryNonce != 0;
    }

    /** Returns whether this replica is recovering only because its machine has rebooted. */
    public boolean isUnverified() {
        return isRecovering() && stateLoss == StateLoss.UNVERIFIED;
    }

    /** Returns the other voters that have stored no vote in the elections that this unverified replica has seen; empty before the first. */
    public List<Member> listVotersWithoutStoredVote() {
        return storedVoteReplicaIds.isEmpty()
                ? List.of()
                : log.getLatestConfiguration().getVoters().stream()
                        .filter(voter ->
                                voter.replicaId() != replicaId && !storedVoteReplicaIds.contains(voter.replicaId()))
                        .toList();
    }

    /** Returns the voters whose latest response to a vote request has reported a certain loss. */
    public List<Member> listLostVoters() {
        return log.getLatestConfiguration().getVoters().stream()
                .filter(voter -> lostReplicaIds.contains(voter.replicaId()))
                .toList();
    }

    /** Returns whether the group has stopped because it has two histories. Only {@link #setAcceptsStateLoss} resumes it. */
    public boolean hasDiverged() {
        return stateLoss == StateLoss.DIVERGED;
    }

    /** Returns whether the group continues without entries that this replica has committed. The owner must rebuild it. */
    public boolean hasAbandonedHistory() {
        return hasAbandonedHistory;
    }

    /** Returns the evidence that this replica once processed {@code index} and has forgotten what followed from it. */
    public StateLoss getStateLossAt(long index) {
        return index <= recoveredIndex ? stateLoss : StateLoss.NONE;
    }

    /** A replica on a stalled disk should leave leadership to the others. */
    public void setCanCampaign(boolean canCampaign) {
        this.canCampaign = canCampaign;
    }

    public void setRecoveryGate(RecoveryGate recoveryGate) {
        this.recoveryGate = recoveryGate;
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

    /** Excludes this replica from all quorums until it has caught up (I6). */
    public void beginRecovery(StateLoss evidence) {
        if (!isRecovering() || evidence.isStrongerThan(stateLoss)) {
            stateLoss = evidence;
        }
        recoveredIndex = HardState.RECOVERING;
        recoveryNonce = drawNonce();
        becomeFollower(term);
    }

    /**
     * True downgrades a certain state loss or a divergence, so that a unanimous election can adopt the newest remaining log. Until
     * the next call, a history that conflicts with the leader's is then abandoned instead of stopping the group.
     */
    public void setAcceptsStateLoss(boolean acceptsStateLoss) {
        this.acceptsStateLoss = acceptsStateLoss;
        if (acceptsStateLoss && stateLoss.isStrongerThan(StateLoss.SUSPECTED) && !(retainsHistory && hasDiverged())) {
            stateLoss = StateLoss.SUSPECTED;
        }
    }

    /** From now on, a conflict with the committed entries stops this replica despite {@link #setAcceptsStateLoss}. It is not stored. */
    public void retainHistory() {
        retainsHistory = true;
    }

    public boolean retainsHistory() {
        return retainsHistory;
    }

    /**
     * Ends the recovery of an {@link #isUnverified} replica on the operator's word that its disk is current. If that is wrong, the
     * skipped terms keep new entries distinguishable from the forgotten ones.
     */
    public void trustDisk() {
        if (isUnverified()) {
            stateLoss = StateLoss.NONE;
            recoveredIndex = 0;
            recoveryNonce = 0;
            becomeFollower(term + random.nextInt(MIN_SKIPPED_TERM_COUNT, 2 * MIN_SKIPPED_TERM_COUNT));
        }
    }

    /** Drops the entries from {@code firstIndex} on, unless a leader is known. The owner must have proof that a later leader overwrote them. */
    public void discardUncommittedEntries(long firstIndex) {
        if (firstIndex > commitIndex && getLeaderId() == 0) {
            replaceEntries(firstIndex, List.of());
            becomeFollower(term);
        }
    }

    /**
     * Moves this log toward a newer one, in which {@code entries} follow the entry {@code (previousIndex, previousTerm)}. If this log lacks
     * that entry, it only drops what conflicts with it, and the caller asks again. Returns false and changes nothing if a leader is
     * known, or if a committed entry conflicts.
     *
     * @param previousIndex {@link RaftLog#findLastPossibleMatch} of the newer log for this log's last entry
     * @param entries not empty
     */
    public boolean appendUncommittedEntries(long previousIndex, long previousTerm, List<Entry> entries) {
        boolean isMatching = log.hasEntry(previousIndex, previousTerm);
        long keptIndex = isMatching ? previousIndex : log.findLastPossibleMatch(previousIndex - 1, previousTerm);
        if (keptIndex < commitIndex || getLeaderId() != 0) {
            return false;
        }
        // The election after trustDisk must still pass the gate.
        long termGap = hasSkippedTerms() ? MIN_SKIPPED_TERM_COUNT : 0;
        replaceEntries(keptIndex + 1, isMatching ? entries : List.of());
        becomeFollower(Math.max(term, log.getTerm(log.getLastIndex()) + termGap));
        return true;
    }

    public void handleMessage(int senderId, RaftMessage message) {
        if (hasDiverged() || hasAbandonedHistory) {
            return;
        }
        if (message instanceof Diverged diverged) {
            // A conflict report is stale once this log has committed an entry of a later term.
            if (diverged.isRecipientConflicting()
                    ? diverged.term() >= log.getTerm(commitIndex)
                    : log.getLatestConfiguration().findMember(senderId) != null) {
                handleDivergence(diverged.isRecipientConflicting());
            }
            return;
        }
        if (message instanceof VoteRequest request) {
            handleVoteRequest(senderId, request);
            return;
        }
        observeTerm(message.term());
        switch (message) {
            case VoteResponse response
            when role instanceof Candidate candidate -> {
                lostReplicaIds.remove(senderId);
                if (response.stateLoss() == StateLoss.CERTAIN) {
                    lostReplicaIds.add(senderId);
                }
                candidate.handleResponse(senderId, response);
            }
            case Append append
            when append.term() < term ->
                send(senderId, new AppendRejected(term, append.previousIndex(), commitIndex, recoveryNonce));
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
            case TimeoutNow timeout
            when timeout.term() == term && canCampaign && isVoter() && !isRecovering() ->
                becomeCandidate(VoteKind.TRANSFER);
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

    /**
     * Returns whether every quorum must include the voter {@code replicaId}. Two voters hold a unanimous election even if one has lost
     * its disk, so a third voter replaces neither until its promotion is committed (journal/bug-third-voter.md).
     */
    boolean isRequiredVoter(int replicaId) {
        if (commitIndex >= log.getLatestConfigurationIndex()) {
            return false;
        }
        Configuration committed = log.getConfigurationAt(commitIndex);
        return committed.getVoterCount() == 2 && committed.hasVoter(replicaId);
    }

    /** Returns whether some voter has called {@link #trustDisk} since the last entry. Its term carries that across restarts. */
    boolean hasSkippedTerms() {
        return term - log.getTerm(log.getLastIndex()) >= MIN_SKIPPED_TERM_COUNT;
    }

    void recordStoredVote(int voterId) {
        if (isUnverified()) {
            storedVoteReplicaIds.add(voterId);
        }
    }

    RecoveryGate getRecoveryGate() {
        return recoveryGate;
    }

    long getRecoveryNonce() {
        return recoveryNonce;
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

    int drawTicks(int minimum, int bound) {
        return random.nextInt(minimum, bound);
    }

    long drawNonce() {
        return random.nextLong() | 1;
    }

    void advanceCommit(long index) {
        commitIndex = Math.max(commitIndex, index);
    }

    void replaceEntries(long firstIndex, List<Entry> entries) {
        durability.invalidateAfter(firstIndex - 1);
        log.replaceSuffix(firstIndex, entries);
    }

    /** @param isConflicting this replica has committed entries that the leader lacks */
    public void handleDivergence(boolean isConflicting) {
        if (!acceptsStateLoss || (isConflicting && retainsHistory)) {
            beginRecovery(StateLoss.DIVERGED);
        } else if (isConflicting) {
            hasAbandonedHistory = true;
            beginRecovery(StateLoss.CERTAIN);
        }
    }

    void finishRecovery(int leaderId) {
        recoveryNonce = 0;
        recoveredIndex = commitIndex;
        // The forgotten state may have held a vote in this term.
        if (votedFor == 0) {
            votedFor = leaderId;
        }
    }

    VoteResponse createVoteResponse(long ballot, boolean isGranted) {
        StateLoss evidence = isRecovering() && !isUnverified() ? stateLoss : StateLoss.NONE;
        return new VoteResponse(term, ballot, isGranted, evidence, recoveryNonce);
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

    void becomeLeader(Map<Integer, VoteResponse> unanimousVotes, RecoveryGate.FirstEntry firstEntry) {
        role = new Leader(this, unanimousVotes, firstEntry);
    }

    private void enterTerm(long newTerm, int vote) {
        term = newTerm;
        votedFor = vote;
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
        // A candidate asks for votes only once its own is durable.
        recordStoredVote(senderId);
        observeTerm(request.term());
        if (request.term() == term && isUpToDate && (votedFor == 0 || votedFor == senderId)) {
            votedFor = senderId;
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
        return new HardState(term, votedFor, storedCommitIndex, stateLoss, recoveredIndex);
    }
}
