package io.orthant.raft;

import io.orthant.raft.RaftMessage.Append;
import io.orthant.raft.RaftMessage.AppendAccepted;
import io.orthant.raft.RaftMessage.AppendRejected;
import io.orthant.raft.RaftMessage.Diverged;
import io.orthant.raft.RaftMessage.RecoveryGrant;
import io.orthant.raft.RaftMessage.TimeoutNow;
import io.orthant.raft.RaftMessage.VoteResponse;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Replicates the log, and derives the commit index and the acknowledged index from the members' responses. */
public final class Leader implements Role {
    /** Small enough that a catch-up does not delay other groups' messages on the shared connection. */
    private static final long MAX_APPEND_BYTES = 1 << 20;
    /** Above this size, waiting for the leader's fsync costs more than the commit round that it saves. */
    private static final long MAX_WITHHELD_BYTES = 256 << 10;

    /** A member that missed five heartbeats is treated as down. */
    private static final int LIVE_TICKS = 5 * RaftNode.HEARTBEAT_TICKS;

    /** Far above the fsync of a busy disk. */
    private static final int STALL_TICKS = 10 * LIVE_TICKS;

    /** Bounds the wait for a member that stores entries, but too slowly to catch up. */
    private static final int MAX_LAG_TICKS = 3 * STALL_TICKS;

    /** A member stores no entry while it receives a snapshot. */
    private static final int SNAPSHOT_STALL_TICKS = 12 * STALL_TICKS;
    /** Above the longest election timeout: stepping down earlier would not get the group a new leader sooner. */
    private static final int CHECK_QUORUM_TICKS = 2 * RaftNode.ELECTION_TICKS;

    private final RaftNode node;
    private final RaftLog log;
    private final long firstIndexOfTerm;
    private final Map<Integer, Progress> progresses = new TreeMap<>();
    private long acknowledgedIndex;
    private long round;
    private int elapsedTicks;
    private int transfereeId;
    private int transferTicks;
    private boolean isTimeoutNowSent;
    /** The commit index at the last two ticks; a member that has reached the older one is in sync. */
    private long recentCommitIndex;

    private long inSyncIndex;

    /** The last index at the last tick. Entries through it no longer wait for the leader's fsync. */
    private long tickLastIndex;

    private boolean isDiskSlow;

    Leader(RaftNode node, Map<Integer, VoteResponse> unanimousVotes, RecoveryGate.FirstEntry firstEntry) {
        this.node = node;
        log = node.getLog();
        firstIndexOfTerm = log.getLastIndex() + 1;
        recentCommitIndex = node.getCommitIndex();
        inSyncIndex = recentCommitIndex;
        updateMembers();
        progresses.forEach((replicaId, progress) -> {
            VoteResponse vote = unanimousVotes.get(replicaId);
            if (vote != null) {
                progress.recoveryNonce = vote.recoveryNonce();
                progress.recoveryIndex = firstIndexOfTerm;
                progress.requiredEchoRound = vote.recoveryNonce() == 0 ? 0 : ++round;
            }
        });
        appendEntry(firstEntry.configuration(), firstEntry.payload());
    }

    /** Returns the highest index that a majority has promised to attest. Only writes up to it are final. */
    public long getAcknowledgedIndex() {
        return acknowledgedIndex;
    }

    public boolean hasCommittedOwnTerm() {
        return node.getCommitIndex() >= firstIndexOfTerm;
    }

    public boolean isTransferring() {
        return transfereeId != 0;
    }

    /** Returns whether a new entry is likely to commit, so that a write can be refused instead of left in doubt. */
    public boolean hasLiveQuorum() {
        return hasQuorumWithin(LIVE_TICKS);
    }

    /** Starts a round, which the next appends and heartbeats carry, and returns its number. */
    public long startRound() {
        return ++round;
    }

    /** Returns the last round that a majority has echoed. No later term had a leader when that round started. */
    public long getConfirmedRound() {
        return getQuorumValue(round, progress -> progress.echoedRound);
    }

    public boolean canChangeConfiguration() {
        return hasCommittedOwnTerm() && acknowledgedIndex >= log.getLatestConfigurationIndex() && !isTransferring();
    }

    public boolean isLive(int replicaId) {
        Progress progress = progresses.get(replicaId);
        return progress == null ? replicaId == node.getReplicaId() : progress.silentTicks < LIVE_TICKS;
    }

    /** Returns whether waiting for the member helps. One on a stalled disk or a slow link is live, since it answers heartbeats. */
    public boolean isAdvancing(int replicaId) {
        Progress progress = progresses.get(replicaId);
        if (progress == null || !isLive(replicaId)) {
            return isLive(replicaId);
        }
        return progress.needsSnapshot
                ? Math.max(progress.stalledTicks, progress.lagTicks) < SNAPSHOT_STALL_TICKS
                : progress.stalledTicks < STALL_TICKS && progress.lagTicks < MAX_LAG_TICKS;
    }

    /** Returns whether the member is live, is not recovering, and has committed all but the last moment's entries. */
    public boolean isInSync(int replicaId) {
        Progress progress = progresses.get(replicaId);
        if (progress == null) {
            return replicaId == node.getReplicaId() && !node.isRecovering();
        }
        return isLive(replicaId)
                && !progress.isProbing
                && progress.recoveryNonce == 0
                && progress.promisedIndex >= inSyncIndex;
    }

    public boolean hasCommitted(int replicaId, long index) {
        Progress progress = progresses.get(replicaId);
        return (progress == null ? node.getCommitIndex() : progress.promisedIndex) >= index;
    }

    /** Returns the index through which another member is known to have the log. */
    public long getMatchIndex(int replicaId) {
        return Objects.requireNonNull(progresses.get(replicaId)).matchIndex;
    }

    /** Lets the member catch up from {@code entries}, which the owner extends whenever it trims the log. Null ends that. */
    public void setSpilledEntries(int replicaId, @Nullable SpilledEntries entries) {
        Progress progress = progresses.get(replicaId);
        if (progress != null) {
            progress.spilledEntries = entries;
        }
    }

    public boolean needsSnapshot(int replicaId) {
        Progress progress = progresses.get(replicaId);
        return progress != null && progress.needsSnapshot && isLive(replicaId);
    }

    /** Appends an entry and returns its index. A {@code configuration} requires {@link #canChangeConfiguration}. */
    public long append(@Nullable Configuration configuration, byte[] payload) {
        if (configuration != null && !canChangeConfiguration()) {
            throw new IllegalStateException("configuration change at index " + log.getLatestConfigurationIndex()
                    + " is not acknowledged; acknowledgedIndex=" + acknowledgedIndex);
        }
        return appendEntry(configuration, payload);
    }

    private long appendEntry(@Nullable Configuration configuration, byte[] payload) {
        node.replaceEntries(log.getLastIndex() + 1, List.of(new Entry(node.getTerm(), configuration, payload)));
        if (configuration != null) {
            updateMembers();
        }
        return log.getLastIndex();
    }

    /** Starts a transfer to an in-sync voter. The caller appends nothing while {@link #isTransferring}. */
    public void transferLeadership(int replicaId) {
        if (!isTransferring()
                && replicaId != node.getReplicaId()
                && log.getLatestConfiguration().hasVoter(replicaId)
                && isInSync(replicaId)) {
            transfereeId = replicaId;
            transferTicks = 0;
            isTimeoutNowSent = false;
        }
    }

    /** The member's node is up but has no such replica. */
    public void handleMissingReplica(int replicaId) {
        Progress progress = progresses.get(replicaId);
        if (progress != null) {
            progress.isProbing = true;
            progress.matchIndex = 0;
            progress.promisedIndex = 0;
            progress.silentTicks = Progress.NEVER_RESPONDED;
        }
    }

    @Override
    public void tick() {
        elapsedTicks++;
        isDiskSlow = node.getDurability().getDurableIndex() < tickLastIndex;
        tickLastIndex = log.getLastIndex();
        boolean isHeartbeatDue = elapsedTicks % RaftNode.HEARTBEAT_TICKS == 0;
        for (Progress progress : progresses.values()) {
            progress.silentTicks = Math.min(progress.silentTicks + 1, Progress.NEVER_RESPONDED);
            boolean isStalled =
                    progress.matchIndex == progress.stalledIndex && progress.matchIndex < node.getCommitIndex();
            progress.stalledTicks = isStalled ? Math.min(progress.stalledTicks + 1, SNAPSHOT_STALL_TICKS) : 0;
            progress.stalledIndex = progress.matchIndex;
            progress.isHeartbeatDue |= progress.isProbing && elapsedTicks < LIVE_TICKS;
            if (isHeartbeatDue) {
                progress.scheduleHeartbeat();
            }
        }
        progresses.forEach(this::updateLagTicks);
        if (elapsedTicks % (2 * RaftNode.HEARTBEAT_TICKS) == 0) {
            inSyncIndex = recentCommitIndex;
            recentCommitIndex = node.getCommitIndex();
        }
        if (isTransferring() && ++transferTicks > LIVE_TICKS) {
            transfereeId = 0;
        }
        if (!hasQuorumWithin(CHECK_QUORUM_TICKS)) {
            node.becomeFollower(node.getTerm());
        }
    }

    private void updateLagTicks(int replicaId, Progress progress) {
        if (isLive(replicaId)) {
            progress.lagTicks = Math.clamp(progress.lagTicks + (isInSync(replicaId) ? -1 : 1), 0, SNAPSHOT_STALL_TICKS);
        }
    }

    void handleAccepted(int senderId, AppendAccepted response) {
        // A follower reports its committed entries as matching, since a leader has all of them.
        if (response.matchIndex() > log.getLastIndex()) {
            node.send(senderId, new Diverged(node.getTerm(), true));
            node.handleDivergence(false);
            return;
        }
        Progress progress = recordResponse(senderId, response.recoveryNonce());
        if (progress == null) {
            return;
        }
        progress.isServingReads = response.isServingReads();
        // The next append carries the grant.
        progress.isHeartbeatDue |=
                progress.echoedRound < progress.requiredEchoRound && response.round() >= progress.requiredEchoRound;
        progress.echoedRound = Math.max(progress.echoedRound, response.round());
        if (response.matchIndex() > progress.matchIndex) {
            progress.hasAcceptedEntries = true;
            progress.doubleWindow();
        }
        progress.matchIndex = Math.max(progress.matchIndex, response.matchIndex());
        progress.promisedIndex = Math.max(progress.promisedIndex, response.promisedIndex());
        if (progress.isProbing && response.matchIndex() >= progress.nextIndex - 1) {
            progress.isProbing = false;
            progress.needsSnapshot = false;
        }
        progress.nextIndex = Math.max(progress.nextIndex, progress.matchIndex + 1);
        confirmRecoveries();
    }

    void handleRejected(int senderId, AppendRejected response) {
        Progress progress = recordResponse(senderId, response.recoveryNonce());
        if (progress == null
                || (progress.isProbing
                        ? response.rejectedIndex() != progress.nextIndex - 1
                        : response.rejectedIndex() <= progress.matchIndex)) {
            return;
        }
        if (!progress.isProbing) {
            progress.halveWindow();
        }
        long baseIndex = getBaseIndex(progress);
        if (response.rejectedIndex() <= baseIndex) {
            progress.isProbing = true;
            progress.needsSnapshot = true;
            progress.nextIndex = baseIndex + 1;
        } else {
            progress.restartProbe(Math.max(response.hintIndex(), baseIndex) + 1);
        }
    }

    /** Recomputes the commit index and the acknowledged index. */
    void advanceIndexes() {
        long quorumIndex = getQuorumValue(node.getDurability().getDurableIndex(), progress -> progress.matchIndex);
        if (quorumIndex >= firstIndexOfTerm) {
            node.advanceCommit(quorumIndex);
            if (node.isRecovering()) {
                node.finishRecovery(node.getReplicaId());
            }
        }
        long promisedIndex = getQuorumValue(node.getPromisedIndex(), progress -> progress.promisedIndex);
        acknowledgedIndex = Math.max(acknowledgedIndex, Math.min(node.getCommitIndex(), promisedIndex));
    }

    @Override
    public void flush() {
        long retainIndex = node.getCommitIndex();
        for (Progress progress : progresses.values()) {
            retainIndex = Math.min(retainIndex, progress.matchIndex);
        }
        node.setRetainIndex(retainIndex);
        progresses.forEach(this::replicate);
        // Waiting for the acknowledgement leaves no write of this term in doubt.
        if (isTransferring()
                && !isTimeoutNowSent
                && acknowledgedIndex == log.getLastIndex()
                && Objects.requireNonNull(progresses.get(transfereeId)).matchIndex == log.getLastIndex()) {
            isTimeoutNowSent = true;
            node.send(transfereeId, new TimeoutNow(node.getTerm()));
        }
    }

    private void replicate(int replicaId, Progress progress) {
        if (progress.nextIndex <= getBaseIndex(progress)) {
            progress.restartProbe(getBaseIndex(progress) + 1);
        }
        boolean isStreaming = !progress.isProbing && progress.silentTicks < LIVE_TICKS;
        long sendableIndex = getSendableIndex(replicaId, progress);
        while (isStreaming
                && progress.nextIndex <= sendableIndex
                && getInFlightBytes(progress) < progress.windowBytes) {
            List<Entry> entries = progress.nextIndex > log.getBaseIndex()
                    ? log.getEntries(
                            progress.nextIndex, sendableIndex, Math.min(MAX_APPEND_BYTES, progress.windowBytes))
                    : Objects.requireNonNull(progress.spilledEntries).pollEntries(progress.nextIndex);
            if (entries.isEmpty()) {
                break;
            }
            sendAppend(replicaId, progress, entries);
        }
        if (progress.isHeartbeatDue || (isStreaming && progress.needsCommitIndex(node.getCommitIndex()))) {
            sendAppend(replicaId, progress, List.of());
        }
    }

    /** Returns the index after which the entries can be sent to the member. */
    private long getBaseIndex(Progress progress) {
        return progress.spilledEntries == null ? log.getBaseIndex() : progress.spilledEntries.getBaseIndex();
    }

    private long getInFlightBytes(Progress progress) {
        SpilledEntries spilled = progress.spilledEntries;
        return log.getBytesBetween(progress.matchIndex, progress.nextIndex - 1)
                + (spilled == null ? 0 : spilled.getBytesBetween(progress.matchIndex, progress.nextIndex - 1));
    }

    /** Withholds entries until the leader has fsynced them, if the member then needs no second message to commit them. */
    private long getSendableIndex(int replicaId, Progress progress) {
        long durableIndex = node.getDurability().getDurableIndex();
        boolean isWithholding = !isDiskSlow
                && canInferCommit(replicaId, progress)
                && log.getBytesBetween(durableIndex, log.getLastIndex()) <= MAX_WITHHELD_BYTES;
        return isWithholding ? Math.max(durableIndex, tickLastIndex) : log.getLastIndex();
    }

    /** Returns whether the leader and the member are an intact majority of a committed configuration. */
    private boolean canInferCommit(int replicaId, Progress progress) {
        Configuration configuration = log.getLatestConfiguration();
        return configuration.getQuorumSize() == 2
                && configuration.hasVoter(replicaId)
                && log.getLatestConfigurationIndex() <= node.getCommitIndex()
                && hasCommittedOwnTerm()
                && progress.recoveryNonce == 0;
    }

    private void sendAppend(int replicaId, Progress progress, List<Entry> entries) {
        long previousIndex = progress.nextIndex - 1;
        long previousTerm = previousIndex >= log.getBaseIndex()
                ? log.getTerm(previousIndex)
                : Objects.requireNonNull(progress.spilledEntries).getTerm(previousIndex);
        long conditionalCommitIndex =
                canInferCommit(replicaId, progress) ? node.getDurability().getDurableIndex() : 0;
        RecoveryGrant grant = progress.recoveryNonce != 0 && progress.countsTowardQuorum()
                ? new RecoveryGrant(progress.recoveryNonce, progress.recoveryIndex)
                : null;
        node.send(
                replicaId,
                new Append(
                        node.getTerm(),
                        previousIndex,
                        previousTerm,
                        entries,
                        node.getCommitIndex(),
                        conditionalCommitIndex,
                        node.getRetainIndex(),
                        round,
                        progress.isHeartbeatDue,
                        grant));
        progress.nextIndex += entries.size();
        progress.hasSentEntries |= !entries.isEmpty();
        progress.sentCommitIndex = Math.min(node.getCommitIndex(), progress.nextIndex - 1);
        progress.sentConditionalCommitIndex = Math.min(conditionalCommitIndex, progress.nextIndex - 1);
        progress.isHeartbeatDue = false;
    }

    private @Nullable Progress recordResponse(int senderId, long recoveryNonce) {
        Progress progress = progresses.get(senderId);
        // A recovery ends only after its confirmation, so such a response was sent before the state was lost.
        if (progress == null || (recoveryNonce == 0 && !progress.isTrusted())) {
            return null;
        }
        if (recoveryNonce == 0) {
            progress.recoveryNonce = 0;
        } else if (recoveryNonce != progress.recoveryNonce) {
            progress.recoveryNonce = recoveryNonce;
            progress.recoveryIndex = log.getLastIndex();
            progress.unconfirmedRound = ++round;
            progress.requiredEchoRound = round;
            progress.matchIndex = 0;
            progress.promisedIndex = 0;
            progress.isProbing = true;
            progresses.values().forEach(member -> member.isHeartbeatDue = true);
        }
        progress.silentTicks = 0;
        return progress;
    }

    /**
     * A recovering member may have forgotten a higher term. If a majority without it still follows this leader after its
     * recovery began, no such term has a leader, and this log holds everything that the member ever acknowledged.
     */
    private void confirmRecoveries() {
        for (Progress progress : progresses.values()) {
            if (!progress.isTrusted() && getConfirmedRound() >= progress.unconfirmedRound) {
                progress.unconfirmedRound = 0;
                progress.isHeartbeatDue = true;
            }
        }
    }

    private boolean hasQuorumWithin(int ticks) {
        return elapsedTicks < ticks
                || getQuorumValue(1, Progress::isTrusted, progress -> progress.silentTicks < ticks ? 1 : 0) == 1;
    }

    private long getQuorumValue(long ownValue, ToLongFunction<Progress> getValue) {
        return getQuorumValue(ownValue, Progress::countsTowardQuorum, getValue);
    }

    /** Returns the highest value that a majority of the voters, and each required one, has reached; a voter that fails {@code isCounted} has 0. */
    private long getQuorumValue(long ownValue, Predicate<Progress> isCounted, ToLongFunction<Progress> getValue) {
        Configuration configuration = log.getLatestConfiguration();
        long[] values = new long[configuration.getVoterCount()];
        int count = 0;
        long requiredValue = Long.MAX_VALUE;
        for (Member member : configuration.members()) {
            if (member.isVoter()) {
                Progress progress = progresses.get(member.replicaId());
                long value =
                        progress == null ? ownValue : isCounted.test(progress) ? getValue.applyAsLong(progress) : 0;
                values[count++] = value;
                if (node.isRequiredVoter(member.replicaId())) {
                    requiredValue = Math.min(requiredValue, value);
                }
            }
        }
        Arrays.sort(values);
        return Math.min(requiredValue, values[count - configuration.getQuorumSize()]);
    }

    /**
     * A removed voter is dropped at once. Were it sent its own removal, it would neither campaign nor vote for a member
     * that lacks that entry, and one more failure would leave the group without a leader.
     */
    private void updateMembers() {
        Configuration configuration = log.getLatestConfiguration();
        if (!configuration.hasVoter(node.getReplicaId())) {
            throw new IllegalStateException("leader " + node.getReplicaId() + " is not a voter of " + configuration);
        }
        progresses.keySet().removeIf(replicaId -> configuration.findMember(replicaId) == null);
        for (Member member : configuration.members()) {
            if (member.replicaId() != node.getReplicaId()) {
                progresses.computeIfAbsent(member.replicaId(), _ -> new Progress(log.getLastIndex() + 1));
            }
        }
    }
}
