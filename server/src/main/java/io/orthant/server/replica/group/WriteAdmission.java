package io.orthant.server.replica.group;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.rows.RowDemand;
import io.orthant.raft.Leader;
import io.orthant.raft.RaftLog;
import io.orthant.server.replica.erasures.ErasureLog;
import io.orthant.server.replica.limits.LimitExchange.Limits;
import io.orthant.server.replica.limits.MemoryBudget;
import io.orthant.server.replica.limits.ProducerBudget;
import io.orthant.server.replica.limits.RowLimit;
import io.orthant.server.replica.limits.TagBudget;
import io.orthant.server.replica.range.ImportLanes;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.ProducerTable;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.streams.StreamTable;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagOperationRegistry;
import io.orthant.server.replica.tags.TagStep;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Decides, for one leadership term, whether a write or a split may enter the log. An admitted write holds a reservation until it is applied. */
final class WriteAdmission {
    /** Above the encoding of any deletion of a definition. */
    private static final int MAX_SMALL_DEFINE_BYTES = 1 << 10;

    sealed interface Decision {}

    record Refusal(Outcome outcome) implements Decision {}

    record Reservation(long tagBytes, long rowCount, long streamBytes, boolean isSave) implements Decision {
        static final Reservation NONE = new Reservation(0, 0, 0, false);
    }

    /** What the admission needs to know about the proposals of its term. */
    interface Proposals {
        /** Returns the highest sequence of {@code producerId} in the applied entries and in those of this term, or -1. */
        long getLastSequence(String producerId);

        /** Returns whether a proposal has committed recently, and otherwise sees to it that one is in progress. */
        boolean checkRecentCommit();
    }

    private final MemoryBudget memory;
    private final LeaderTerm term;
    private final Leader leader;
    private final Proposals proposals;

    /** The last entry that this term has not admitted. */
    private final long inheritedIndex;

    private final RowLimit rowLimit = new RowLimit();
    private long reservedStreamBytes;
    private boolean hasUnappliedSave;

    WriteAdmission(MemoryBudget memory, LeaderTerm term, Proposals proposals) {
        this.memory = memory;
        this.term = term;
        this.proposals = proposals;
        leader = term.leader();
        inheritedIndex = term.raft().getLog().getLastIndex();
    }

    /** The caller must pass a reservation to {@link #releaseReservation} once the write is applied or the term has ended. */
    Decision admitWrite(Write write) {
        Limits limits = combineLimits();
        Outcome refusal = findRefusal(write, limits);
        return refusal != null ? new Refusal(refusal) : reserveTagsAndRows(write, limits);
    }

    void releaseReservation(Reservation reservation) {
        memory.getTagBudget().releaseBytes(reservation.tagBytes);
        rowLimit.releaseRows(reservation.rowCount);
        reservedStreamBytes -= reservation.streamBytes;
        hasUnappliedSave &= !reservation.isSave;
    }

    /** Returns null if every member has the heap for a second half of the range. */
    @Nullable
    Outcome findSplitRefusal() {
        Limits limits = combineLimits();
        if (!ProducerBudget.admitsSplit(
                term.applier().getProducers(),
                term.applier().getView().streams().getByteCount(),
                limits.producerUsagePercent())) {
            return Outcome.PRODUCER_LIMIT;
        }
        return null;
    }

    private @Nullable Outcome findRefusal(Write write, Limits limits) {
        Write fence = ImportLanes.createFence(write);
        Write importRequest = ImportLanes.isReplace(write) ? write : fence;
        // Narrower bounds come from a split that this leader has not applied yet, so the log decides about them.
        IdInterval interval = term.getDescriptor().interval();
        if (write.interval().firstId() != interval.firstId() || write.interval().lastId() > interval.lastId()) {
            return Outcome.WRONG_RANGE;
        }
        if (!leader.hasLiveQuorum()) {
            return Outcome.NOT_LEADER;
        }
        if (!admitsProducer(write, limits.producerUsagePercent())) {
            return Outcome.PRODUCER_LIMIT;
        }
        if ((fence != null && proposals.getLastSequence(fence.producerId()) > fence.sequence())
                || (importRequest != null && ImportLanes.hasLegacyImport(importRequest, proposals::getLastSequence))) {
            return Outcome.STALE_SEQUENCE;
        }
        if (limits.isDiskLow() && needsDiskSpace(write.operation())) {
            return write.operation().isUpdate() && needsFullDisk() ? Outcome.READ_ONLY : Outcome.LOW_DISK;
        }
        if (leader.isTransferring()
                || awaitsErasureLog(write.operation())
                || (importRequest != null && term.getAppliedIndex() < inheritedIndex)
                || !tryReserveMemory(write.operation())) {
            return Outcome.BUSY;
        }
        return null;
    }

    private boolean awaitsErasureLog(Operation operation) {
        byte[] batch = operation.isUpdate() ? operation.findBatch() : null;
        return batch != null
                && term.applier().getView().attributes().erasures().isFull()
                && ErasureLog.hasErasure(UpdateBatch.wrap(batch));
    }

    private Decision reserveTagsAndRows(Write write, Limits limits) {
        // The cluster of a backup may have exceeded the limits for clients.
        boolean isRestore = write.operation() instanceof Operation.Restore;
        long freeTagBytes = isRestore ? limits.freeTagRecoveryBytes() : limits.freeTagBytes();
        TagBudget tags = memory.getTagBudget();
        long shareBytes = isRestore ? freeTagBytes : limits.tagShareBytes();
        long usableBytes = isRestore ? freeTagBytes : limits.usableTagBytes();
        ReadView view = term.applier().getView();
        long streamBytes = 0;
        if (write.operation() instanceof Operation.Ingest ingest) {
            streamBytes = view.streams().estimateGrowthBytes(ingest.changes(), write.interval());
            Outcome refusal = streamBytes == 0 ? null : findStreamRefusal(ingest, view.streams(), streamBytes, limits);
            if (refusal != null) {
                return new Refusal(refusal);
            }
        }
        long tagBytes = tags.estimateNewBytes(write.operation(), view, freeTagBytes, Math.min(shareBytes, usableBytes));
        if (tagBytes > shareBytes && tagBytes <= freeTagBytes) {
            memory.getLimitExchange().requestTagClaim(term.raft().getLog().getLatestConfiguration());
        }
        if (tagBytes > freeTagBytes || !tags.admitsMasks(write.operation(), view, limits.freeTagRecoveryBytes())) {
            tags.recordRefusal();
            return new Refusal(Outcome.TAG_LIMIT);
        }
        RowDemand rows = rowLimit.findAdmissibleDemand(
                write, term.applier().getSummary().tiles(), term.getAppliedIndex() >= inheritedIndex);
        if (rows == null || (tagBytes > 0 && tags.getReservedBytes() + tagBytes > usableBytes)) {
            return new Refusal(Outcome.BUSY);
        }
        tags.reserveBytes(tagBytes);
        rowLimit.reserveRows(rows.rowCount());
        hasUnappliedSave |= isSave(write.operation());
        reservedStreamBytes += streamBytes;
        return new Reservation(tagBytes, rows.rowCount(), streamBytes, isSave(write.operation()));
    }

    private @Nullable Outcome findStreamRefusal(
            Operation.Ingest ingest, StreamTable streams, long growthBytes, Limits limits) {
        long newCount = streams.countNewStreams(ingest.changes());
        LongPredicate fits = byteCount -> memory.getProducerBudget()
                .admitsStreams(streams.getByteCount() + byteCount, newCount > 0, limits.producerUsagePercent());
        if (!fits.test(growthBytes)
                || (newCount > 0 && streams.getStreamCount() + newCount > StreamTable.MAX_STREAM_COUNT)) {
            return Outcome.PRODUCER_LIMIT;
        }
        // The reserved bytes may be those of an earlier copy of this request.
        return fits.test(growthBytes + reservedStreamBytes) ? null : Outcome.BUSY;
    }

    private boolean admitsProducer(Write write, int usagePercent) {
        ProducerTable table = term.applier().getProducers();
        return usagePercent < ProducerBudget.getLimitPercent(write, ProducerTable.getMaxProducerCount(write))
                || write.operation() instanceof Operation.PutMetadata
                || !write.operation().recordsProducer()
                || (usagePercent < ProducerBudget.COPY_PERCENT
                        ? table.hasProducer(write.producerId())
                        : table.hasUnsharedRecord(write.producerId()));
    }

    private Limits combineLimits() {
        return memory.getLimitExchange().combineReports(term.raft().getLog().getLatestConfiguration(), leader);
    }

    /** Drops of any size go on, since they free space. So do small deletions of users, and other small writes until the disks are full. */
    private boolean needsDiskSpace(Operation operation) {
        byte[] batch = operation.findBatch();
        if (batch == null) {
            return isSave(operation) || isLargeDefine(operation);
        }
        return batch.length > MemoryBudget.SMALL_ENTRY_BYTES || (needsFullDisk() && !hasOnlyDeletions(batch));
    }

    private boolean needsFullDisk() {
        return memory.getLimitExchange().needsFullDisk(term.raft().getLog().getLatestConfiguration(), leader);
    }

    private static boolean hasOnlyDeletions(byte[] batch) {
        for (UpdateBatch.Cursor updates = UpdateBatch.wrap(batch).openCursor(); updates.next(); ) {
            if (!updates.getKind().deletesUsers()) {
                return false;
            }
        }
        return true;
    }

    private boolean tryReserveMemory(Operation operation) {
        int byteCount = operation.estimateEncodedBytes();
        // The other steps are small, and an overload must not keep an admitted operation from ending.
        if (byteCount == 0) {
            return true;
        }
        if (memory.exceedsStalledLimit() && !proposals.checkRecentCommit()) {
            return false;
        }
        boolean isLarge = byteCount > MemoryBudget.SMALL_ENTRY_BYTES;
        RaftLog log = term.raft().getLog();
        long unappliedBytes = log.getBytesBetween(term.getAppliedIndex(), log.getLastIndex());
        // A save adds a whole audience to the delta, and the budget sees its size only once it is applied.
        boolean isSave = isSave(operation);
        if (unappliedBytes > memory.getUnappliedLimit() * (isLarge ? 1 : 2)
                || (isSave && hasUnappliedSave)
                || (operation instanceof Operation.ChangeTags(TagStep.Begin begin) && !admitsOpenOperation(begin))) {
            return false;
        }
        return memory.tryReserve(byteCount, isLarge || isSave);
    }

    /** An operation that equals an open one joins that one or is blocked by it. */
    private boolean admitsOpenOperation(TagStep.Begin begin) {
        TagOperationRegistry registry = term.applier().getView().tagRegistry();
        return !begin.operation().isLarge()
                || registry.estimateEncodedBytes() <= memory.getOpenOperationLimit()
                || registry.openOperations().values().stream()
                        .anyMatch(open -> open.begin().operation().equals(begin.operation()));
    }

    /** Every range logs a change of the definitions, so a node gets it once per replica. */
    private static boolean isLargeDefine(Operation operation) {
        return operation instanceof Operation.ChangeTags(TagStep.Stage stage)
                && stage.operation() instanceof TagOperation.Define(String update)
                && update.length() > MAX_SMALL_DEFINE_BYTES;
    }

    private static boolean isSave(Operation operation) {
        return operation instanceof Operation.ChangeTags(TagStep.Stage stage)
                && stage.operation() instanceof TagOperation.Save;
    }
}
