package io.orthant.server.replica.group;

import io.orthant.raft.Configuration;
import io.orthant.raft.Entry;
import io.orthant.raft.HardState;
import io.orthant.raft.Leader;
import io.orthant.raft.Member;
import io.orthant.raft.RaftLog;
import io.orthant.raft.RaftMessage;
import io.orthant.raft.RaftNode;
import io.orthant.server.replica.limits.MemoryBudget;
import io.orthant.server.replica.protocol.ReplicaMessages.CommittedHistory;
import io.orthant.server.replica.protocol.ReplicaMessages.Envelope;
import io.orthant.server.replica.protocol.ReplicaMessages.ReplicaRemoved;
import io.orthant.server.replica.range.AppliedPosition;
import io.orthant.server.replica.range.Attestation;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.LogPosition;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.ReplicaStatus;
import io.orthant.server.replica.range.ViewLease;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.state.ConversionClock;
import io.orthant.server.replica.state.RangeState;
import io.orthant.server.replica.state.TermHistory;
import io.orthant.server.replica.store.NodeStore;
import io.orthant.server.replica.store.ReplicaPersistence;
import io.orthant.server.replica.tags.TagChange;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.transport.Transport;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects one Raft replica to its state machine, the shared log and the network. It runs on the event loop.
 *
 * <p>{@link RaftNode} has the Raft roles, and {@link Applier} the states of the range's data. This class adds the following states:
 *
 * <ul>
 *   <li><em>Not durable:</em> the replica has no image on disk yet, as after a split. It defers incoming messages and sends none, until
 *       {@link ReplicaPersistence#isDurable} holds.
 *   <li><em>Loading:</em> after {@link #loadTags}, it votes and appends entries, but applies none and starts no election.
 *   <li><em>Following:</em> it appends and applies the leader's entries. It refuses proposals with {@link Outcome#NOT_LEADER}.
 *   <li><em>Leading:</em> it has a {@link Proposer} and a {@link MemberChange}. {@link #updateLeadership} creates both when Raft wins a term,
 *       and ends their pending requests when Raft loses it.
 *   <li><em>Closed:</em> {@link #close} ends the leadership and releases the waiting reads. This state is final.
 * </ul>
 *
 * <p>A message, a proposal or a finished task only changes memory and calls {@link #scheduleFlush}. The host then calls {@link #flushRaft} and
 * {@link #finishFlush}, so that all inputs since the last flush share their messages and log writes.
 */
public final class Replica implements LocalReplica {
    /** A follower with more entries to apply is catching up, and another replica answers a read sooner. */
    private static final int MAX_AWAITED_ENTRY_COUNT = 32;

    /** What a replica needs from its node. */
    public interface Host {
        Environment getEnvironment();

        Transport getTransport();

        MemoryBudget getMemory();

        NodeStore getStore();

        RaftChannel getChannel();

        TickScheduler getTickScheduler();

        /** Returns whether this process is still compiling its code or loading tags, so that another replica evaluates faster. */
        boolean isWarmingUp();

        ApplyQueue getApplyQueue();

        void scheduleFlush(Replica replica);

        void announceChange(Replica replica);

        void compareDigests(Replica replica, long index, RangeState.Result.DigestDue digest);

        /** Returns whether a replica or a tombstone of another range starts inside the bounds of {@code descriptor}. */
        boolean hasHostedRightHalf(RangeDescriptor descriptor);

        /** After a restart or a snapshot, the right half may exist already, or may have been removed or lost since. */
        void createRightHalf(Replica parent, RangeState state);

        /** Deletes a damaged replica; its peers then rebuild it by snapshot. Without peers, it is only closed. */
        void discardReplica(Replica replica, String reason);
    }

    private record Leadership(Proposer proposer, MemberChange memberChange) {}

    private final Host host;
    private final EventLoop loop;
    private final long rangeId;
    private final RaftNode raft;
    private final Applier applier;
    private final ReplicaPersistence persistence;
    private final ViewWaiters viewWaiters;
    private final RaftOutbox outbox;
    private final ReplicaTicker ticker;
    private final ReplicaReporter reporter;

    /** Entries through this index are a replay, whose digests no other replica is waiting for. */
    private final long openedIndex;

    private @Nullable Leadership leadership;
    private volatile BiConsumer<ReadView, TagChange> switchListener = (_, _) -> {};
    private ReadView announcedView;
    private int announcedLeaderId;
    private boolean isFlushScheduled;
    private boolean isClosed;

    public Replica(Host host, int replicaId, RangeState state, RaftLog log, HardState hardState) {
        this.host = host;
        Environment environment = host.getEnvironment();
        loop = environment.loop();
        viewWaiters = new ViewWaiters(loop, () -> isClosed ? null : getView());
        applier = new Applier(
                environment, host.getMemory().getDeltaBudget(), host.getApplyQueue(), state, new Applier.Listener() {
                    @Override
                    public void onApplied(long index, RangeState.Result result) {
                        handleResult(index, result);
                    }

                    @Override
                    public void beforeTagSwitch(ReadView view, TagChange change) {
                        switchListener.accept(view, change);
                    }

                    @Override
                    public void onIdle() {
                        scheduleFlush();
                    }

                    @Override
                    public void onDamaged(String reason) {
                        if (!isClosed) {
                            host.discardReplica(Replica.this, reason);
                        }
                    }
                });
        announcedView = applier.getView();
        rangeId = announcedView.descriptor().getRangeId();
        openedIndex = hardState.commitIndex();

        outbox = new RaftOutbox(
                replicaId,
                log,
                this::getDescriptor,
                (nodeId, envelope) -> host.getChannel().send(nodeId, envelope),
                host.getTickScheduler()::wakeUpPair);
        raft = new RaftNode(
                replicaId, host.getStore().getIdentity().incarnationId(), log, hardState, environment.random(), outbox);
        persistence = new ReplicaPersistence(host.getStore(), rangeId, raft, state, this::scheduleFlush);
        ticker = new ReplicaTicker(host, this);
        reporter = new ReplicaReporter(host, this);
        host.getTickScheduler().addReplica(this);
    }

    /** Until {@code callback} runs, this replica votes, appends and attests, but neither applies nor leads. See {@link Applier#loadTags}. */
    public void loadTags(Runnable callback) {
        raft.setCanCampaign(false);
        applier.loadTags(callback);
    }

    @Override
    public Configuration getLatestConfiguration() {
        return raft.getLog().getLatestConfiguration();
    }

    public long getRangeId() {
        return rangeId;
    }

    public RaftNode getRaft() {
        return raft;
    }

    public Applier getApplier() {
        return applier;
    }

    public ReplicaPersistence getPersistence() {
        return persistence;
    }

    public long getAppliedIndex() {
        return applier.getView().appliedIndex();
    }

    public boolean isClosed() {
        return isClosed;
    }

    /** Returns the heap that a checkpoint of the whole log would release. */
    public long getDirtyBytes() {
        RaftLog log = raft.getLog();
        return log.getBytesBetween(persistence.getImageIndex(), log.getLastIndex())
                + applier.getSummary().unsavedBytes();
    }

    /** See {@link ReplicaTicker#getStalledBytes}. */
    public long getStalledBytes() {
        return ticker.getStalledBytes();
    }

    /** Returns whether deleting or replacing this replica now could drop a right half that has no image of its own. */
    public boolean hasUnfinishedSplit() {
        return persistence.hasVolatileRightHalf()
                || getCommittedGeneration() != getDescriptor().getGeneration();
    }

    /** Must precede the creation of a replica inside these bounds. */
    public void invalidateBounds() {
        reporter.invalidateBounds();
    }

    /** See {@code PreSplitRetainer}. */
    public boolean isPreSplit() {
        return applier.getView().attributes().isPreSplit();
    }

    private LeaderTerm createTerm(Leader leader) {
        return new LeaderTerm(leader, raft, applier, this::scheduleFlush);
    }

    @Override
    public RangeDescriptor getDescriptor() {
        return applier.getView().descriptor();
    }

    @Override
    public @Nullable String getLeaderNodeId() {
        return outbox.findNodeId(raft.getLeaderId());
    }

    @Override
    public boolean isLeader() {
        return !isClosed && raft.getLeaderRole() != null;
    }

    @Override
    public ReplicaStatus getStatus() {
        return reporter.getStatus();
    }

    @Override
    public long[] getRecentWrittenIds() {
        return applier.getWriteSampler().getSampledIds();
    }

    @Override
    public @Nullable Attestation attest() {
        return reporter.attest();
    }

    @Override
    public ReadView getView() {
        ReadView view = applier.getView();
        return hasAppliedOwnTerm() ? view.withLeaderTerm(raft.getTerm()) : view;
    }

    @Override
    public CompletableFuture<@Nullable ViewLease> leaseView(long leaderTerm) {
        return applier.leaseView(leaderTerm);
    }

    @Override
    public @Nullable ViewLease tryLeaseView() {
        return applier.tryLeaseView();
    }

    @Override
    public @Nullable AppliedPosition findPosition(long appliedIndex) {
        return applier.findPosition(appliedIndex);
    }

    @Override
    public void awaitView(long minimumIndex, Consumer<@Nullable ReadView> callback) {
        raft.recordRead();
        boolean isBehind =
                applier.isApplyingBulk() || raft.getCommitIndex() - getAppliedIndex() > MAX_AWAITED_ENTRY_COUNT;
        if (!isLeader() && (host.isWarmingUp() || isBehind)) {
            callback.accept(null);
            return;
        }
        // A leader acknowledges only what it has applied, so its reads need not wait for a bulk entry in progress.
        boolean isCurrent = hasAppliedOwnTerm()
                && getCommittedGeneration() == getDescriptor().getGeneration();
        viewWaiters.awaitIndex(isCurrent ? minimumIndex : Math.max(minimumIndex, raft.getCommitIndex()), callback);
    }

    @Override
    public void setSwitchListener(BiConsumer<ReadView, TagChange> listener) {
        switchListener = listener;
    }

    @Override
    public void recordEvaluation(long nanos) {
        reporter.evaluationNanos.add(nanos);
    }

    @Override
    public void proposeWrite(Write write, WriteCallback callback) {
        Leadership current = updateLeadership();
        if (current == null) {
            callback.onOutcome(Outcome.NOT_LEADER, 0);
            return;
        }
        Outcome refusal = write.operation() instanceof Operation.ChangeTags
                ? ConversionClock.findRefusal(write, getView(), getApplier().getProducers())
                : null;
        if (refusal != null) {
            callback.onOutcome(refusal, 0);
        } else {
            current.proposer().proposeWrite(write, callback);
        }
    }

    @Override
    public void proposeSplit(long atId, Consumer<Outcome> callback) {
        Leadership current = updateLeadership();
        if (current == null) {
            callback.accept(Outcome.NOT_LEADER);
        } else {
            current.proposer().proposeSplit(atId, current.memberChange().isActive(), callback);
        }
    }

    @Override
    public void changeMembers(Set<String> nodeIds, Consumer<Outcome> callback) {
        Leadership current = updateLeadership();
        if (current == null) {
            callback.accept(Outcome.NOT_LEADER);
        } else {
            current.memberChange().request(nodeIds, callback);
        }
    }

    @Override
    public long startLeaderRound() {
        Leader leader = raft.getLeaderRole();
        return leader == null ? 0 : leader.startRound();
    }

    @Override
    public long getConfirmedLeaderRound() {
        Leader leader = raft.getLeaderRole();
        return leader == null ? 0 : leader.getConfirmedRound();
    }

    @Override
    public void transferLeadership(String nodeId) {
        Leader leader = raft.getLeaderRole();
        Member member = raft.getLog().getLatestConfiguration().findMember(nodeId);
        if (leader != null && member != null) {
            leader.transferLeadership(member.replicaId());
            scheduleFlush();
        }
    }

    /** Reports that this replica has forgotten votes or entries. */
    public void replaceStore(long storeId) {
        raft.replaceStore(storeId);
        persistence.writeChanges();
        scheduleFlush();
    }

    public void proposeDigestComparison() {
        Leadership current = updateLeadership();
        if (current != null) {
            current.proposer().proposeDigestComparison();
        }
    }

    public void handleEnvelope(String senderNodeId, Envelope envelope) {
        if (!persistence.isDurable()) {
            persistence.deferUntilDurable(() -> handleEnvelope(senderNodeId, envelope));
            return;
        }
        Configuration configuration = raft.getLog().getLatestConfiguration();
        Leader leader = raft.getLeaderRole();
        if (leader != null
                && configuration.hasRemoved(envelope.senderId())
                && createTerm(leader).canChangeConfiguration()) {
            sendRemoval(senderNodeId);
            return;
        }
        outbox.recordSender(envelope.senderId(), senderNodeId);
        // Dropping entries is the follower's backpressure: the leader sends them again after its next heartbeat.
        if (envelope.message() instanceof RaftMessage.Append append
                && !host.getMemory().tryReserve(countPayloadBytes(append))) {
            if (append.isHeartbeat()) {
                raft.handleMessage(envelope.senderId(), append.withoutEntries());
            }
        } else {
            raft.handleMessage(envelope.senderId(), envelope.message());
        }
        scheduleFlush();
    }

    ReplicaTicker getTicker() {
        return ticker;
    }

    boolean isClockAdvanceDue() {
        return leadership != null && leadership.proposer().isClockAdvanceDue();
    }

    boolean isChangingMembers() {
        return leadership != null && leadership.memberChange().isActive();
    }

    void proposeClockAdvanceIfDue() {
        Leadership current = updateLeadership();
        if (current != null) {
            current.proposer().proposeClockAdvanceIfDue();
        }
    }

    public void scheduleFlush() {
        reporter.invalidateStatus();
        if (!isFlushScheduled && !isClosed) {
            isFlushScheduled = true;
            host.scheduleFlush(this);
        }
    }

    /** Sends and persists what the inputs have made due. {@link #finishFlush} must follow. */
    public void flushRaft() {
        if (!isClosed && persistence.isDurable()) {
            Leadership current = updateLeadership();
            if (current != null) {
                current.proposer().appendSharedEntry();
            }
            ticker.activateIfBusy();
            raft.flush();
            persistence.writeChanges();
        }
    }

    /** Starts to apply the committed entries, and acts on the applied ones. {@link ApplyQueue#startWorkers} must follow. */
    public void finishFlush() {
        isFlushScheduled = false;
        if (isClosed) {
            return;
        }
        flushRaft();
        Leadership current = updateLeadership();
        if (current != null) {
            current.proposer().recordCommit(raft.getCommitIndex());
        }
        applier.applyThrough(raft.getLog(), raft.getCommitIndex());
        if (isClosed) {
            return;
        }
        current = updateLeadership();
        announceChange();
        if (current != null && !isClosed) {
            current.proposer().acknowledgeProposals();
            current.memberChange().advance();
        }
        viewWaiters.releaseWaiters();
    }

    public void close() {
        isClosed = true;
        host.getTickScheduler().removeReplica(this);
        ticker.listPeerNodeIds().forEach(host.getTickScheduler()::wakeUpPair);
        applier.close();
        updateLeadership();
        viewWaiters.releaseWaiters();
    }

    private static long countPayloadBytes(RaftMessage.Append append) {
        long largestBytes = 0;
        long totalBytes = 0;
        for (Entry entry : append.entries()) {
            largestBytes = Math.max(largestBytes, entry.payload().length);
            totalBytes += entry.payload().length;
        }
        return largestBytes > MemoryBudget.SMALL_ENTRY_BYTES
                ? totalBytes
                : Math.min(totalBytes, MemoryBudget.SMALL_ENTRY_BYTES);
    }

    @Override
    public boolean hasAppliedOwnTerm() {
        return isLeader() && raft.getLog().getTerm(getAppliedIndex()) == raft.getTerm();
    }

    @Override
    public boolean hasAppliedOwnMembership() {
        return getDescriptor().configuration().findMember(raft.getReplicaId()) != null;
    }

    private long getCommittedGeneration() {
        return raft.getLog().getConfigurationAt(raft.getCommitIndex()).generation();
    }

    private @Nullable Leadership updateLeadership() {
        Leader leader = isClosed ? null : raft.getLeaderRole();
        Leadership previous = leadership;
        if (!Objects.equals(
                leader, previous == null ? null : previous.proposer().getLeader())) {
            leadership = leader == null
                    ? null
                    : new Leadership(
                            new Proposer(loop, host.getMemory(), createTerm(leader)),
                            new MemberChange(loop, createTerm(leader), this::sendRemoval));
            if (previous != null) {
                previous.proposer().close();
                previous.memberChange().finish(Outcome.NOT_LEADER);
            }
        }
        return leadership;
    }

    private void handleResult(long index, RangeState.Result result) {
        if (result instanceof RangeState.Result.DigestDue digest) {
            if (!isClosed && index > openedIndex) {
                host.compareDigests(this, index, digest);
            }
            digest.version().release();
        }
        if (isClosed) {
            if (result instanceof RangeState.Result.SplitOff(List<RangeState> rightHalves)) {
                rightHalves.forEach(rightHalf -> rightHalf.getStore().close());
            }
            return;
        }
        // The index of a proposal may hold another leader's entry once this replica has lost its leadership.
        Leadership current = updateLeadership();
        if (current != null) {
            current.proposer().recordResult(index, result);
        }
        if (result instanceof RangeState.Result.SplitOff(List<RangeState> rightHalves)) {
            reporter.evaluationNanos.reset();
            rightHalves.forEach(rightHalf -> host.createRightHalf(this, rightHalf));
        }
    }

    private void announceChange() {
        ReadView view = applier.getView();
        boolean isChanged = announcedLeaderId != raft.getLeaderId()
                || announcedView.descriptor().getGeneration()
                        != view.descriptor().getGeneration()
                || (view.descriptor().getRangeId() == RangeDescriptor.SYSTEM_RANGE_ID
                        && !announcedView.metadata().equals(view.metadata()));
        announcedView = view;
        announcedLeaderId = raft.getLeaderId();
        if (isChanged) {
            outbox.removeAppliedSenders();
            host.announceChange(this);
        }
    }

    /** Returns the message that tells a removed member to delete its replica. */
    public ReplicaRemoved createRemoval() {
        TermHistory terms = TermHistory.collect(getPersistence().getImage(), raft.getLog(), raft.getCommitIndex());
        return new ReplicaRemoved(getDescriptor(), new CommittedHistory(terms, getCommittedEntry()));
    }

    public LogPosition getCommittedEntry() {
        return LogPosition.ofEntry(raft.getLog(), raft.getCommitIndex());
    }

    private void sendRemoval(String nodeId) {
        host.getTransport().send(nodeId, Transport.Lane.REPLICATION, createRemoval());
    }
}
