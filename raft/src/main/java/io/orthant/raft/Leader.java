package io.orthant.raft;

import io.orthant.raft.Member.Status;
import io.orthant.raft.RaftMessage.Append;
import io.orthant.raft.RaftMessage.AppendAccepted;
import io.orthant.raft.RaftMessage.AppendRejected;
import io.orthant.raft.RaftMessage.Diverged;
import io.orthant.raft.RaftMessage.Quiesce;
import io.orthant.raft.RaftMessage.TimeoutNow;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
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

    /** Under a steady load, a group is not idle for this long between two entries, so it sends no extra messages. */
    private static final int MIN_IDLE_TICKS = 2 * RaftNode.HEARTBEAT_TICKS;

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
    private int idleTicks;
    private boolean hasQuiesced;

    /** @param firstConfiguration that of the first entry of the term, if the election transfers votes */
    Leader(RaftNode node, @Nullable Configuration firstConfiguration) {
        this.node = node;
        log = node.getLog();
        firstIndexOfTerm = log.getLastIndex() + 1;
        recentCommitIndex = node.getCommitIndex();
        inSyncIndex = recentCommitIndex;
        updateMembers();
        appendEntry(firstConfiguration, new byte[0]);
    }

    /** Returns the highest index that a quorum has promised to attest. Only writes up to it are final. */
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

    /** Returns the last round that a quorum has echoed. No later term had a leader when that round started. */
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

    /** Returns whether the member is live, and has committed all but the last moment's entries. A voter must also count as settled. */
    public boolean isInSync(int replicaId) {
        Progress progress = progresses.get(replicaId);
        if (progress == null) {
            return replicaId == node.getReplicaId() && node.isSettledIn(log.getLatestConfiguration());
        }
        return isCaughtUp(progress)
                && (!progress.member.isVoter() || (progress.member.isSettled() && progress.countsTowardQuorum()));
    }

    private boolean isCaughtUp(Progress progress) {
        return progress.silentTicks < LIVE_TICKS && !progress.isProbing && progress.promisedIndex >= inSyncIndex;
    }

    /** Returns the identity that answers for another member, or {@link Identity#UNKNOWN}. */
    public Identity getIdentity(int replicaId) {
        return Objects.requireNonNull(progresses.get(replicaId)).identity;
    }

    /**
     * Returns the configuration that the owner should append next, or null. These steps need no controller: the demotion of an absent
     * voter, the settling of pending ones, the promotion of a demoted one, and the admission of a new identity.
     */
    public @Nullable Configuration findVoterUpdate() {
        Configuration configuration = log.getLatestConfiguration();
        for (Progress progress : progresses.values()) {
            Member member = progress.member;
            if (progress.silentTicks >= LIVE_TICKS
                    && isReportedAbsent(member)
                    && configuration.canLeaveThreeVoters(member)
                    // Otherwise the reporter may have exited, and the entry could not commit without it.
                    && hasInSyncQuorum(configuration)) {
                return configuration.withMember(
                        member.withStatus(member.isSettled() ? Status.PENDING : Status.DEMOTED));
            }
        }
        for (Member member : configuration.members()) {
            if (member.isPending()) {
                return configuration.withSettledVoters();
            }
        }
        // An entry that cannot commit would only raise the demands on the next election.
        if (!hasInSyncQuorum(configuration)) {
            return null;
        }
        for (Progress progress : progresses.values()) {
            Member member = progress.member;
            // A frame of the member is no reason: it may be a delayed one, and the reporter may have exited already.
            if (member.status() == Status.DEMOTED && !isReportedAbsent(member)) {
                return configuration.withVoter(member, member.identity());
            }
            if (member.isVoter() && !progress.countsTowardQuorum() && isCaughtUp(progress)) {
                return configuration.withMember(member.withHolder(progress.identity));
            }
        }
        return null;
    }

    public boolean hasInSyncQuorum(Configuration configuration) {
        return configuration.hasQuorum(voter -> isInSync(voter.replicaId()));
    }

    /** Returns whether a voter that is about to stop has asked for the demotion of {@code member}. */
    private boolean isReportedAbsent(Member member) {
        int replicaId = member.replicaId();
        return node.getAbsentVoterId() == replicaId
                || progresses.values().stream().anyMatch(other -> other.absentVoterId == replicaId);
    }

    /** Returns the number of ticks since this replica became the leader. */
    public int getElapsedTicks() {
        return elapsedTicks;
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
            progress.resetIdentity(Identity.UNKNOWN);
            progress.silentTicks = Progress.NEVER_RESPONDED;
        }
    }

    @Override
    public void tick() {
        elapsedTicks++;
        isDiskSlow = node.getDurability().getDurableIndex() < tickLastIndex;
        idleTicks = tickLastIndex == log.getLastIndex() ? Math.min(idleTicks + 1, MIN_IDLE_TICKS) : 0;
        tickLastIndex = log.getLastIndex();
        boolean isHeartbeatDue = elapsedTicks % RaftNode.HEARTBEAT_TICKS == 0;
        for (Progress progress : progresses.values()) {
            progress.silentTicks = Math.min(progress.silentTicks + 1, Progress.NEVER_RESPONDED);
            if (progress.silentTicks == RaftNode.LATE_TICKS) {
                node.reportSilence(progress.member.replicaId());
            }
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

    void quiesceIfIdle() {
        if (idleTicks == MIN_IDLE_TICKS && isIdle()) {
            hasQuiesced = true;
            progresses
                    .keySet()
                    .forEach(replicaId -> node.send(replicaId, new Quiesce(node.getTerm(), log.getLastIndex())));
        }
    }

    @Override
    public boolean isQuiescent() {
        return hasQuiesced && isIdle();
    }

    @Override
    public void resume() {
        if (hasQuiesced) {
            hasQuiesced = false;
            idleTicks = 0;
            progresses.values().forEach(progress -> progress.isHeartbeatDue = true);
        }
    }

    @Override
    public void recordSilence(int memberId, int ticks) {
        Progress progress = progresses.get(memberId);
        if (progress != null) {
            progress.silentTicks = Math.max(progress.silentTicks, ticks);
        }
    }

    /** Returns whether all members are settled voters that have just answered, and have nothing left to learn or to report. */
    private boolean isIdle() {
        for (Progress progress : progresses.values()) {
            if (progress.promisedIndex != log.getLastIndex()
                    || progress.silentTicks > RaftNode.HEARTBEAT_TICKS
                    || progress.isProbing
                    || progress.isHeartbeatDue
                    || progress.lagTicks > 0
                    || progress.echoedRound != round
                    || progress.absentVoterId != 0
                    || !progress.member.isSettled()
                    || !progress.countsTowardQuorum()) {
                return false;
            }
        }
        return acknowledgedIndex == log.getLastIndex()
                && !isTransferring()
                && node.isSettledIn(log.getLatestConfiguration());
    }

    private void updateLagTicks(int replicaId, Progress progress) {
        if (isLive(replicaId)) {
            progress.lagTicks =
                    Math.clamp(progress.lagTicks + (isCaughtUp(progress) ? -1 : 1), 0, SNAPSHOT_STALL_TICKS);
        }
    }

    void handleAccepted(int senderId, AppendAccepted response) {
        // A follower reports its committed entries as matching, since a leader has all of them.
        if (response.matchIndex() > log.getLastIndex()) {
            node.send(senderId, new Diverged(node.getTerm(), true));
            node.handleDivergence();
            return;
        }
        Progress progress = recordResponse(senderId, response.identity());
        if (progress == null) {
            return;
        }
        progress.isServingReads = response.isServingReads();
        // A delayed response from before a demotion must not withdraw the report.
        if (response.matchIndex() >= progress.matchIndex) {
            progress.absentVoterId = response.absentVoterId();
        }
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
    }

    void handleRejected(int senderId, AppendRejected response) {
        Progress progress = recordResponse(senderId, response.identity());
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
        long sendableIndex = getSendableIndex(progress);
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
    private long getSendableIndex(Progress progress) {
        // A learner cannot campaign, so it must not outrank a voter whose unanimous election needs its grant.
        if (!progress.member.isVoter()) {
            return node.getCommitIndex();
        }
        long durableIndex = node.getDurability().getDurableIndex();
        boolean isWithholding = !isDiskSlow
                && canInferCommit(progress)
                && log.getBytesBetween(durableIndex, log.getLastIndex()) <= MAX_WITHHELD_BYTES;
        return isWithholding ? Math.max(durableIndex, tickLastIndex) : log.getLastIndex();
    }

    /** Returns whether the leader and the member are a quorum of a committed configuration. */
    private boolean canInferCommit(Progress progress) {
        return progress.formsQuorumWithLeader
                && progress.countsTowardQuorum()
                && log.getLatestConfigurationIndex() <= node.getCommitIndex()
                && hasCommittedOwnTerm();
    }

    private void sendAppend(int replicaId, Progress progress, List<Entry> entries) {
        long previousIndex = progress.nextIndex - 1;
        long previousTerm = previousIndex >= log.getBaseIndex()
                ? log.getTerm(previousIndex)
                : Objects.requireNonNull(progress.spilledEntries).getTerm(previousIndex);
        long conditionalCommitIndex =
                canInferCommit(progress) ? node.getDurability().getDurableIndex() : 0;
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
                        progress.isHeartbeatDue));
        progress.nextIndex += entries.size();
        progress.hasSentEntries |= !entries.isEmpty();
        progress.sentCommitIndex = Math.min(node.getCommitIndex(), progress.nextIndex - 1);
        progress.sentConditionalCommitIndex = Math.min(conditionalCommitIndex, progress.nextIndex - 1);
        progress.isHeartbeatDue = false;
    }

    private @Nullable Progress recordResponse(int senderId, Identity identity) {
        Progress progress = progresses.get(senderId);
        if (progress != null) {
            if (!progress.identity.equals(identity)) {
                progress.resetIdentity(identity);
            }
            progress.silentTicks = 0;
        }
        return progress;
    }

    private boolean hasQuorumWithin(int ticks) {
        return elapsedTicks < ticks || getQuorumValue(1, progress -> progress.silentTicks < ticks ? 1 : 0) == 1;
    }

    /** Returns the highest value that a quorum has reached. The leader's own identity is named since the first entry of its term. */
    private long getQuorumValue(long ownValue, ToLongFunction<Progress> getValue) {
        Configuration configuration = log.getLatestConfiguration();
        long[] values = new long[configuration.members().size()];
        for (int index = 0; index < values.length; index++) {
            Progress progress =
                    progresses.get(configuration.members().get(index).replicaId());
            values[index] =
                    progress == null ? ownValue : progress.countsTowardQuorum() ? getValue.applyAsLong(progress) : 0;
        }
        return configuration.getQuorumValue(values);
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
                Progress progress = progresses.computeIfAbsent(
                        member.replicaId(), _ -> new Progress(member, log.getLastIndex() + 1));
                progress.member = member;
                progress.formsQuorumWithLeader = member.isSettled()
                        && configuration.hasQuorum(
                                voter -> voter.equals(member) || voter.replicaId() == node.getReplicaId());
            }
        }
    }
}
