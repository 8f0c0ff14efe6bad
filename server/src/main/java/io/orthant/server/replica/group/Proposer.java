package io.orthant.server.replica.group;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.rows.RowDemand;
import io.orthant.bitmap.storage.TagNameUsage;
import io.orthant.raft.Configuration;
import io.orthant.raft.Leader;
import io.orthant.raft.RaftLog;
import io.orthant.server.replica.limits.LimitExchange.Limits;
import io.orthant.server.replica.limits.MemoryBudget;
import io.orthant.server.replica.limits.ProducerBudget;
import io.orthant.server.replica.limits.RowLimit;
import io.orthant.server.replica.limits.TagBudget;
import io.orthant.server.replica.range.Command;
import io.orthant.server.replica.range.ImportLanes;
import io.orthant.server.replica.range.LocalReplica.WriteCallback;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.ProducerTable;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.state.RangeState;
import io.orthant.server.replica.streams.StreamTable;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagOperationRegistry;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.trace.Stage;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The proposals of one leadership term, from their admission to their acknowledgement. */
final class Proposer {
    /** A range without writes advances its clock this often. An election loses up to as much, and tags expire as much later. */
    private static final long CLOCK_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A longer step means that the node was paused or without a quorum, or that its monotonic clock jumped. It counts as 0. */
    private static final long MAX_CLOCK_STEP_MILLIS = 2 * TimeUnit.NANOSECONDS.toMillis(CLOCK_PERIOD_NANOS);

    /** A commit shows for this long that the range can commit. It is above the longest backoff of a refused write. */
    private static final long RECENT_COMMIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final class Proposal {
        final long index;
        final WriteCallback callback;

        /** Empty unless the entry is a write. Its batch is not kept. */
        final String producerId;

        final long sequence;
        Outcome outcome = Outcome.DONE;
        long count;
        long reservedTagBytes;

        Proposal(long index, Command command, WriteCallback callback) {
            Write write = command instanceof Command.ApplyWrite applyWrite ? applyWrite.write() : null;
            producerId = write == null ? "" : write.producerId();
            sequence = write == null ? 0 : write.sequence();
            this.index = index;
            this.callback = callback;
        }
    }

    private final EventLoop loop;
    private final MemoryBudget memory;
    private final LeaderTerm term;
    private final Leader leader;
    private final Queue<Proposal> uncommitted = new ArrayDeque<>();
    private final Queue<Proposal> unapplied = new ArrayDeque<>();
    private final Queue<Proposal> unacknowledged = new ArrayDeque<>();

    /** The entries through this index are not in {@link #unapplied}. */
    private final long inheritedIndex;

    private final RowLimit rowLimit;
    private long clockNanos;
    private long lastSaveIndex;
    private long recentCommitEndNanos;

    Proposer(EventLoop loop, MemoryBudget memory, LeaderTerm term) {
        this.loop = loop;
        this.memory = memory;
        this.term = term;
        leader = term.leader();
        inheritedIndex = term.raft().getLog().getLastIndex();
        rowLimit = new RowLimit(inheritedIndex);
        clockNanos = loop.getNanoTime();
        recentCommitEndNanos = clockNanos;
    }

    Leader getLeader() {
        return leader;
    }

    void proposeWrite(Write write, WriteCallback callback) {
        int maxProducerCount = ProducerTable.getMaxProducerCount(write);
        Write fence = ImportLanes.createFence(write);
        Write importRequest = ImportLanes.isReplace(write) ? write : fence;
        Limits limits = combineLimits();

        // Narrower bounds come from a split that this leader has not applied yet, so the log decides about them.
        IdInterval interval = term.getDescriptor().interval();
        if (write.interval().firstId() != interval.firstId() || write.interval().lastId() > interval.lastId()) {
            callback.onOutcome(Outcome.WRONG_RANGE, 0);
        } else if (!leader.hasLiveQuorum()) {
            callback.onOutcome(Outcome.NOT_LEADER, 0);
        } else if (!admitsProducer(write, maxProducerCount, limits.producerUsagePercent())) {
            callback.onOutcome(Outcome.PRODUCER_LIMIT, 0);
        } else if ((fence != null && hasLaterWrite(fence))
                || (importRequest != null && ImportLanes.hasLegacyImport(importRequest, this::getLastSequence))) {
            callback.onOutcome(Outcome.STALE_SEQUENCE, 0);
        } else if (limits.isDiskLow() && needsDiskSpace(write.operation())) {
            callback.onOutcome(Outcome.LOW_DISK, 0);
        } else if (leader.isTransferring()
                || (importRequest != null && term.getAppliedIndex() < inheritedIndex)
                || !tryReserveMemory(write.operation())) {
            callback.onOutcome(Outcome.BUSY, 0);
        } else {
            proposeIfTagsFit(write, fence, maxProducerCount, limits, callback);
        }
    }

    private void proposeIfTagsFit(
            Write write, @Nullable Write fence, int maxProducerCount, Limits limits, WriteCallback callback) {
        // The cluster of a backup may have exceeded the limits for clients.
        boolean isRestore = write.operation() instanceof Operation.Restore;
        long freeTagBytes = isRestore ? limits.freeTagRecoveryBytes() : limits.freeTagBytes();
        long freeReferenceBytes = isRestore ? limits.freeTagRecoveryBytes() : limits.freeTagReferenceBytes();
        TagBudget tags = memory.getTagBudget();
        long shareBytes = isRestore ? freeTagBytes : limits.tagShareBytes();
        long usableBytes = isRestore ? freeTagBytes : limits.usableTagBytes();
        ReadView view = term.applier().getView();
        long tagBytes = tags.estimateNewBytes(write.operation(), view, freeTagBytes, Math.min(shareBytes, usableBytes));
        if (tagBytes > shareBytes && tagBytes <= freeTagBytes) {
            memory.getLimitExchange().requestTagClaim(term.raft().getLog().getLatestConfiguration());
        }
        RowDemand rows = rowLimit.findAdmissibleDemand(write, view);
        if (tagBytes > freeTagBytes
                || !TagBudget.admitsReferences(write.operation(), view, freeReferenceBytes)
                || !TagBudget.admitsMasks(write.operation(), view, limits.freeTagRecoveryBytes())) {
            tags.recordRefusal();
            callback.onOutcome(Outcome.TAG_LIMIT, 0);
        } else if (rows == null || (tagBytes > 0 && tags.getReservedBytes() + tagBytes > usableBytes)) {
            callback.onOutcome(Outcome.BUSY, 0);
        } else {
            tags.reserveBytes(tagBytes);
            Proposal proposal = fence != null
                    ? proposeImportBatch(write, fence, maxProducerCount, callback)
                    : propose(null, new Command.ApplyWrite(write, takeElapsedMillis(), maxProducerCount), callback);
            proposal.reservedTagBytes = tagBytes;
            rowLimit.recordProposal(proposal.index, rows);
            if (isSave(write.operation())) {
                lastSaveIndex = proposal.index;
            }
        }
    }

    /**
     * The fence records the import's sequence, which makes earlier requests of its producer stale. Both entries are ordinary
     * writes, so replicas of every release apply them alike. See journal/bug-import-not-ordered-with-its-producer.md.
     */
    private Proposal proposeImportBatch(Write batch, Write fence, int maxProducerCount, WriteCallback callback) {
        // A lane continues only after an acknowledgement, so an earlier attempt with this sequence has applied the
        // batch.
        boolean isDuplicate = hasLaterWrite(batch);
        byte[] updates = Objects.requireNonNull(batch.operation().findBatch());
        boolean needsEntry = !isDuplicate || UpdateBatch.wrap(updates).skipsUnknownUsers();
        Proposal fenceProposal = propose(
                null,
                new Command.ApplyWrite(fence, takeElapsedMillis(), maxProducerCount),
                needsEntry ? (_, _) -> {} : callback);
        if (!needsEntry) {
            return fenceProposal;
        }
        // The lane has forgotten how many pairs the duplicate skipped, so they are counted again.
        Write write = isDuplicate
                ? new Write(
                        batch.interval(), batch.producerId(), batch.sequence(), new Operation.FindUnknownUsers(updates))
                : batch;
        return propose(null, new Command.ApplyWrite(write, 0, maxProducerCount), callback);
    }

    private boolean hasLaterWrite(Write write) {
        return getLastSequence(write.producerId()) > write.sequence();
    }

    /** Returns the highest sequence of {@code producerId} in the applied entries and in those of this term, or -1. */
    private long getLastSequence(String producerId) {
        return unapplied.stream()
                .filter(proposal -> proposal.producerId.equals(producerId))
                .mapToLong(proposal -> proposal.sequence)
                .reduce(term.applier().getProducers().getLastSequence(producerId), Math::max);
    }

    void proposeClockAdvanceIfDue() {
        if (loop.getNanoTime() - clockNanos >= CLOCK_PERIOD_NANOS
                && !term.getDescriptor().interval().isEmpty()
                && !leader.isTransferring()
                && leader.hasLiveQuorum()) {
            propose(null, new Command.AdvanceClock(takeElapsedMillis()), (_, _) -> {});
        }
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
        } else if (!ProducerBudget.admitsSplit(
                term.applier().getProducers(), combineLimits().producerUsagePercent())) {
            callback.accept(Outcome.PRODUCER_LIMIT);
        } else if (TagNameUsage.getReferenceBytes(term.applier().getView().data())
                > combineLimits().freeTagReferenceBytes()) {
            memory.getTagBudget().recordRefusal();
            callback.accept(Outcome.TAG_LIMIT);
        } else {
            propose(
                    configuration.withNextGeneration(),
                    new Command.Split(atId),
                    (outcome, _) -> callback.accept(outcome));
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
        Proposal proposal = unapplied.peek();
        if (proposal != null && proposal.index == index) {
            unacknowledged.add(unapplied.remove());
            memory.getTagBudget().releaseBytes(proposal.reservedTagBytes);
            proposal.callback.getTrace().endStage(Stage.APPLY, loop.getNanoTime());
            if (result instanceof RangeState.Result.Completed completed) {
                proposal.outcome = completed.outcome();
                proposal.count = completed.count();
                if (completed.payload() != null) {
                    proposal.callback.onPayload(completed.payload());
                }
            }
        }
    }

    /** Reports the proposals that are applied here and meet the acknowledgement rule. */
    void acknowledgeProposals() {
        while (!unacknowledged.isEmpty() && unacknowledged.element().index <= leader.getAcknowledgedIndex()) {
            Proposal proposal = unacknowledged.remove();
            proposal.callback.onOutcome(proposal.outcome, proposal.count);
        }
    }

    void close() {
        acknowledgeProposals();
        unapplied.forEach(proposal -> memory.getTagBudget().releaseBytes(proposal.reservedTagBytes));
        unacknowledged.addAll(unapplied);
        unapplied.clear();
        while (!unacknowledged.isEmpty()) {
            unacknowledged.remove().callback.onOutcome(Outcome.UNKNOWN, 0);
        }
    }

    private boolean admitsProducer(Write write, int maxProducerCount, int usagePercent) {
        if (write.operation() instanceof Operation.Ingest ingest) {
            StreamTable streams = term.applier().getView().streams();
            long newCount = streams.countNewStreams(ingest.changes());
            return newCount == 0
                    || (usagePercent < ProducerBudget.NEW_PRODUCER_PERCENT
                            && streams.getStreamCount() + newCount <= StreamTable.MAX_STREAM_COUNT);
        }
        ProducerTable table = term.applier().getProducers();
        return usagePercent < ProducerBudget.getLimitPercent(write, maxProducerCount)
                || write.operation() instanceof Operation.PutMetadata
                || !write.operation().recordsProducer()
                || (usagePercent < ProducerBudget.COPY_PERCENT
                        ? table.hasProducer(write.producerId())
                        : table.hasUnsharedRecord(write.producerId()));
    }

    private Limits combineLimits() {
        return memory.getLimitExchange().combineReports(term.raft().getLog().getLatestConfiguration(), leader);
    }

    /** Drops of any size go on, since they free space. */
    private static boolean needsDiskSpace(Operation operation) {
        byte[] batch = operation.findBatch();
        return isSave(operation) || (batch != null && batch.length > MemoryBudget.SMALL_ENTRY_BYTES);
    }

    private boolean tryReserveMemory(Operation operation) {
        int byteCount = operation.estimateEncodedBytes();
        // The other steps are small, and an overload must not keep an admitted operation from ending.
        if (byteCount == 0) {
            return true;
        }
        if (memory.exceedsStalledLimit() && !checkRecentCommit()) {
            return false;
        }
        boolean isLarge = byteCount > MemoryBudget.SMALL_ENTRY_BYTES;
        RaftLog log = term.raft().getLog();
        long unappliedBytes = log.getBytesBetween(term.getAppliedIndex(), log.getLastIndex());
        // A save adds a whole audience to the delta, and the budget sees its size only once it is applied.
        boolean isSave = isSave(operation);
        if (unappliedBytes > memory.getUnappliedLimit() * (isLarge ? 1 : 2)
                || (isSave && lastSaveIndex > term.getAppliedIndex())
                || (operation instanceof Operation.ChangeTags(TagStep.Begin begin) && !admitsOpenOperation(begin))) {
            return false;
        }
        return memory.tryReserve(byteCount, isLarge || isSave);
    }

    /**
     * Returns whether a proposal has committed recently. If not, an idle range proposes an entry of a few bytes, whose commit
     * admits the retry. A live quorum is no evidence, since a follower on a stalled disk answers heartbeats.
     */
    private boolean checkRecentCommit() {
        if (loop.getNanoTime() - recentCommitEndNanos < 0) {
            return true;
        }
        if (uncommitted.isEmpty()) {
            propose(null, new Command.AdvanceClock(takeElapsedMillis()), (_, _) -> {});
        }
        return false;
    }

    /** An operation that equals an open one joins that one or is blocked by it. */
    private boolean admitsOpenOperation(TagStep.Begin begin) {
        TagOperationRegistry registry = term.applier().getView().tagRegistry();
        return !begin.operation().isLarge()
                || registry.estimateEncodedBytes() <= memory.getOpenOperationLimit()
                || registry.openOperations().values().stream()
                        .anyMatch(open -> open.begin().operation().equals(begin.operation()));
    }

    private static boolean isSave(Operation operation) {
        return operation instanceof Operation.ChangeTags(TagStep.Stage stage)
                && stage.operation() instanceof TagOperation.Save;
    }

    private long takeElapsedMillis() {
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - clockNanos);
        clockNanos += TimeUnit.MILLISECONDS.toNanos(elapsedMillis);
        return elapsedMillis <= MAX_CLOCK_STEP_MILLIS ? elapsedMillis : 0;
    }

    private Proposal propose(@Nullable Configuration configuration, Command command, WriteCallback callback) {
        Proposal proposal =
                new Proposal(leader.append(configuration, RangeState.encodeCommand(command)), command, callback);
        uncommitted.add(proposal);
        unapplied.add(proposal);
        term.scheduleFlush();
        return proposal;
    }
}
