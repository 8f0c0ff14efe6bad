package io.orthant.server.replica.group;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.raft.Configuration;
import io.orthant.raft.Leader;
import io.orthant.server.replica.group.WriteAdmission.Refusal;
import io.orthant.server.replica.group.WriteAdmission.Reservation;
import io.orthant.server.replica.limits.MemoryBudget;
import io.orthant.server.replica.range.Command;
import io.orthant.server.replica.range.ImportLanes;
import io.orthant.server.replica.range.LocalReplica.WriteCallback;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.ProducerTable;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.state.RangeState;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.trace.Stage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The proposals of one leadership term, from their admission to their acknowledgement. An ordinary update is first unappended, and shares
 * one entry with all others that arrive before the next flush. Any other command gets its entry at once. A proposal then waits for its
 * commit, for its result from the {@link Applier}, and finally until a majority knows of the commit.
 */
final class Proposer implements WriteAdmission.Proposals {
    /** A range without writes advances its clock this often. An election loses up to as much, and tags expire as much later. */
    private static final long CLOCK_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A longer step means that the node was paused or without a quorum, or that its monotonic clock jumped. It counts as 0. */
    private static final long MAX_CLOCK_STEP_MILLIS = 2 * TimeUnit.NANOSECONDS.toMillis(CLOCK_PERIOD_NANOS);

    /** A commit shows for this long that the range can commit. It is above the longest backoff of a refused write. */
    private static final long RECENT_COMMIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Larger updates get entries of their own, which apply on a copy, so that counts need not wait for them. */
    private static final int MAX_SHARED_PAIR_COUNT = 1 << 15;

    private static final int MAX_SHARED_WRITE_BYTES = 1 << 20;

    /** An upper bound of a write's interval, numbers and lengths in an entry. */
    private static final long WRITE_OVERHEAD_BYTES = 64;

    /** A command, or one of the writes that share an entry. */
    private static final class Proposal {
        final WriteCallback callback;

        /** Empty unless the command is a write. Its batch is not kept. */
        final String producerId;

        final long sequence;

        /** 0 until the entry is appended. */
        long index;

        Reservation reservation = Reservation.NONE;
        Outcome outcome = Outcome.DONE;
        long count;

        /** Replaces {@link #count} for a long save, which later proposals pass. */
        @Nullable
        CompletableFuture<OptionalLong> deferredCount;

        Proposal(Command command, WriteCallback callback) {
            Write write = command instanceof Command.ApplyWrite applyWrite ? applyWrite.write() : null;
            producerId = write == null ? "" : write.producerId();
            sequence = write == null ? 0 : write.sequence();
            this.callback = callback;
        }
    }

    private final EventLoop loop;
    private final LeaderTerm term;
    private final Leader leader;
    private final WriteAdmission admission;
    private final Queue<Proposal> uncommitted = new ArrayDeque<>();
    private final Queue<Proposal> unapplied = new ArrayDeque<>();
    private final Queue<Proposal> unacknowledged = new ArrayDeque<>();

    /** The updates that will share the next entry, and their proposals. */
    private final List<Command.ApplyWrite> unappendedWrites = new ArrayList<>();

    private final List<Proposal> unappended = new ArrayList<>();
    private long unappendedBytes;
    private long clockNanos;
    private long recentCommitEndNanos;

    Proposer(EventLoop loop, MemoryBudget memory, LeaderTerm term) {
        this.loop = loop;
        this.term = term;
        leader = term.leader();
        admission = new WriteAdmission(memory, term, this);
        clockNanos = loop.getNanoTime();
        recentCommitEndNanos = clockNanos;
    }

    Leader getLeader() {
        return leader;
    }

    void proposeWrite(Write write, WriteCallback callback) {
        switch (admission.admitWrite(write)) {
            case Refusal(Outcome outcome) -> callback.onOutcome(outcome, 0);
            case Reservation reservation -> {
                int maxProducerCount = ProducerTable.getMaxProducerCount(write);
                Write fence = ImportLanes.createFence(write);
                Proposal proposal = fence != null
                        ? proposeImportBatch(write, fence, maxProducerCount, callback)
                        : proposeWrite(write, maxProducerCount, isShareable(write), callback);
                proposal.reservation = reservation;
            }
        }
    }

    /** Appends the entry of the updates that have been admitted since the last one. */
    void appendSharedEntry() {
        if (unappended.isEmpty()) {
            return;
        }
        if (leader.isTransferring()) {
            refuseUnappended(Outcome.BUSY);
            return;
        }
        long index = leader.append(null, RangeState.encodeCommand(new Command.ApplyWrites(unappendedWrites)));
        takeUnappended().forEach(proposal -> recordAppend(proposal, index));
    }

    /**
     * The fence records the import's sequence, which makes earlier requests of its producer stale. Both entries are ordinary
     * writes, so replicas of every release apply them alike. See journal/bugs/import-not-ordered-with-its-producer.md.
     */
    private Proposal proposeImportBatch(Write batch, Write fence, int maxProducerCount, WriteCallback callback) {
        // A lane continues only after an acknowledgement, so an earlier attempt with this sequence has applied the
        // batch.
        boolean isDuplicate = getLastSequence(batch.producerId()) > batch.sequence();
        byte[] updates = Objects.requireNonNull(batch.operation().findBatch());
        if (isDuplicate && !UpdateBatch.wrap(updates).skipsUnknownUsers()) {
            return proposeWrite(fence, maxProducerCount, true, callback);
        }
        // The lane has forgotten how many pairs the duplicate skipped, so they are counted again.
        Write write = isDuplicate
                ? new Write(
                        batch.interval(), batch.producerId(), batch.sequence(), new Operation.FindUnknownUsers(updates))
                : batch;
        // A fence of the other kind would end each run of a load.
        boolean isShared = isShareable(write);
        proposeWrite(fence, maxProducerCount, isShared, (_, _) -> {});
        return proposeWrite(write, maxProducerCount, isShared, callback);
    }

    private static boolean isShareable(Write write) {
        byte[] batch = write.operation().findBatch();
        return write.operation().isUpdate()
                && write.operation().estimateEncodedBytes() <= MAX_SHARED_WRITE_BYTES
                && (batch == null || UpdateBatch.wrap(batch).getPairCount() <= MAX_SHARED_PAIR_COUNT);
    }

    private Proposal proposeWrite(Write write, int maxProducerCount, boolean isShared, WriteCallback callback) {
        Command.ApplyWrite command = new Command.ApplyWrite(write, takeElapsedMillis(), maxProducerCount);
        if (!isShared) {
            return propose(null, command, callback);
        }
        long byteCount = WRITE_OVERHEAD_BYTES
                + write.producerId().length()
                + write.operation().estimateEncodedBytes();
        // Sharing must not turn small entries into a large one, which has lower memory limits.
        if (unappendedBytes + byteCount > MemoryBudget.SMALL_ENTRY_BYTES) {
            appendSharedEntry();
        }
        unappendedWrites.add(command);
        unappended.add(new Proposal(command, callback));
        unappendedBytes += byteCount;
        term.scheduleFlush();
        return unappended.getLast();
    }

    @Override
    public long getLastSequence(String producerId) {
        return Stream.concat(unapplied.stream(), unappended.stream())
                .filter(proposal -> proposal.producerId.equals(producerId))
                .mapToLong(proposal -> proposal.sequence)
                .reduce(term.applier().getProducers().getLastSequence(producerId), Math::max);
    }

    void proposeClockAdvanceIfDue() {
        if (isClockAdvanceDue()
                && !term.getDescriptor().interval().isEmpty()
                && !leader.isTransferring()
                && leader.hasLiveQuorum()) {
            propose(null, new Command.AdvanceClock(takeElapsedMillis()), (_, _) -> {});
        }
    }

    boolean isClockAdvanceDue() {
        return loop.getNanoTime() - clockNanos >= CLOCK_PERIOD_NANOS;
    }

    void proposeSplit(long atId, boolean isMoving, Consumer<Outcome> callback) {
        RangeDescriptor descriptor = term.getDescriptor();
        Configuration configuration = term.raft().getLog().getLatestConfiguration();
        // A lagging follower would miss the split and then need a snapshot of each half.
        boolean isSettled = configuration.members().stream()
                .allMatch(member -> member.isVoter()
                        && (leader.isInSync(member.replicaId()) || !leader.isAdvancing(member.replicaId())));
        if (atId <= descriptor.interval().firstId()
                || atId > descriptor.interval().lastId()
                || Long.numberOfTrailingZeros(atId) < IdInterval.CHUNK_BITS) {
            callback.accept(Outcome.WRONG_RANGE);
        } else if (isMoving
                || !isSettled
                || configuration.getVoterCount() > MemberChange.MAX_STABLE_VOTER_COUNT
                || !term.canChangeConfiguration()) {
            callback.accept(Outcome.BUSY);
        } else {
            Outcome refusal = admission.findSplitRefusal();
            if (refusal != null) {
                callback.accept(refusal);
            } else {
                propose(
                        configuration.withNextGeneration(),
                        new Command.Split(atId),
                        (outcome, _) -> callback.accept(outcome));
            }
        }
    }

    void proposeDigestComparison() {
        if (!leader.isTransferring() && leader.hasLiveQuorum()) {
            propose(null, new Command.CompareDigests(), (_, _) -> {});
        }
    }

    void recordCommit(long commitIndex) {
        while (!uncommitted.isEmpty() && uncommitted.element().index <= commitIndex) {
            uncommitted.remove().callback.getTrace().endStage(Stage.REPLICATION, loop.getNanoTime());
            recentCommitEndNanos = loop.getNanoTime() + RECENT_COMMIT_NANOS;
        }
    }

    void recordResult(long index, RangeState.Result result) {
        List<RangeState.Result> results =
                result instanceof RangeState.Result.Shared shared ? shared.results() : List.of(result);
        for (RangeState.Result part : results) {
            if (unapplied.isEmpty() || unapplied.element().index != index) {
                return;
            }
            Proposal proposal = unapplied.remove();
            unacknowledged.add(proposal);
            admission.releaseReservation(proposal.reservation);
            proposal.callback.getTrace().endStage(Stage.APPLY, loop.getNanoTime());
            if (part instanceof RangeState.Result.Completed completed) {
                proposal.outcome = completed.outcome();
                proposal.count = completed.count();
                if (completed.payload() != null) {
                    proposal.callback.onPayload(completed.payload());
                }
            } else if (part instanceof RangeState.Result.Deferred deferred) {
                proposal.deferredCount = deferred.completion();
            }
        }
    }

    /** Reports the proposals that are applied here and meet the acknowledgement rule. */
    void acknowledgeProposals() {
        while (!unacknowledged.isEmpty() && unacknowledged.element().index <= leader.getAcknowledgedIndex()) {
            Proposal proposal = unacknowledged.remove();
            if (proposal.deferredCount == null) {
                proposal.callback.onOutcome(proposal.outcome, proposal.count);
            } else {
                var _ = proposal.deferredCount.thenAccept(count -> proposal.callback.onOutcome(
                        count.isPresent() ? Outcome.DONE : Outcome.UNKNOWN, count.orElse(0)));
            }
        }
    }

    void close() {
        acknowledgeProposals();
        unapplied.forEach(proposal -> admission.releaseReservation(proposal.reservation));
        unacknowledged.addAll(unapplied);
        unapplied.clear();
        while (!unacknowledged.isEmpty()) {
            unacknowledged.remove().callback.onOutcome(Outcome.UNKNOWN, 0);
        }
        refuseUnappended(Outcome.NOT_LEADER);
    }

    /**
     * Returns whether a proposal has committed recently. If not, an idle range proposes an entry of a few bytes, whose commit
     * admits the retry. A live quorum is no evidence, since a follower on a stalled disk answers heartbeats.
     */
    @Override
    public boolean checkRecentCommit() {
        if (loop.getNanoTime() - recentCommitEndNanos < 0) {
            return true;
        }
        if (uncommitted.isEmpty()) {
            propose(null, new Command.AdvanceClock(takeElapsedMillis()), (_, _) -> {});
        }
        return false;
    }

    private long takeElapsedMillis() {
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - clockNanos);
        clockNanos += TimeUnit.MILLISECONDS.toNanos(elapsedMillis);
        return elapsedMillis <= MAX_CLOCK_STEP_MILLIS ? elapsedMillis : 0;
    }

    /** Appends an entry for {@code command} alone, after the updates that were admitted before it. */
    private Proposal propose(@Nullable Configuration configuration, Command command, WriteCallback callback) {
        appendSharedEntry();
        Proposal proposal = new Proposal(command, callback);
        recordAppend(proposal, leader.append(configuration, RangeState.encodeCommand(command)));
        term.scheduleFlush();
        return proposal;
    }

    private void recordAppend(Proposal proposal, long index) {
        proposal.index = index;
        uncommitted.add(proposal);
        unapplied.add(proposal);
    }

    private void refuseUnappended(Outcome outcome) {
        for (Proposal proposal : takeUnappended()) {
            admission.releaseReservation(proposal.reservation);
            proposal.callback.onOutcome(outcome, 0);
        }
    }

    private List<Proposal> takeUnappended() {
        List<Proposal> taken = List.copyOf(unappended);
        unappended.clear();
        unappendedWrites.clear();
        unappendedBytes = 0;
        return taken;
    }
}
