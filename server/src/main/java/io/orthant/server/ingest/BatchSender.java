package io.orthant.server.ingest;

import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.ErrorCode;
import io.orthant.client.FailedRange;
import io.orthant.client.OrthantException;
import io.orthant.client.api.UserMatches;
import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.ingest.batch.ImportBatch;
import io.orthant.server.ingest.batch.ImportOptions;
import io.orthant.server.replica.range.ImportLanes;
import io.orthant.server.rpc.Backoff;
import io.orthant.server.runtime.Account;
import io.orthant.server.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Writes batches with a few in flight, or one while updates overload the cluster, and blocks while the cluster pushes back. Batches in flight may apply in any order,
 * so they overlap only if they commute: all add, or all remove. Puts and assignments do both. One thread at a time may call it.
 */
final class BatchSender {
    private static final int MAX_IN_FLIGHT_COUNT = ImportLanes.LANE_COUNT;

    /** Fits the memory of one import, with the parts that the batches are cut into. */
    private static final int MAX_IN_FLIGHT_BYTES = 6 << 20;

    private static final Backoff OVERLOAD_BACKOFF =
            new Backoff(TimeUnit.MILLISECONDS.toNanos(20), TimeUnit.MILLISECONDS.toNanos(160));

    /** Makes the updates of one batch durable, and returns the number of skipped pairs of unknown users. */
    interface BatchWriter {
        CompletableFuture<Long> writeBatch(UpdateBatch updates, long batchIndex);
    }

    /** The node that receives an import is charged for all replicas, which apply its batches without a limit. */
    private static final int REPLICA_COUNT = 3;

    /** A replace also switches its copies, and its ranges then rewrite their files; see journal/replace-prefix.md. */
    private static final int REPLACE_COST_FACTOR = 4;

    /** With the longest names, this many fit one query. */
    private static final int MAX_REMOVAL_TAG_COUNT = 2000;

    private record Pending(ImportBatch batch, CompletableFuture<Long> acknowledgement) {}

    private final WriteCoordinator writes;
    private final Account account;
    private final EventLoop loop;
    private final ImportOptions options;
    private final Deque<Pending> pendingBatches = new ArrayDeque<>();
    private final Set<String> removalTags = new LinkedHashSet<>();
    private ToLongFunction<CompletableFuture<Long>> batchAwaiter = CompletableFuture::join;
    private volatile boolean isEvicted;
    private long sentCount;
    private boolean isWholeInOneBatch;
    private boolean hasStartedCommit;
    private long durableCount;
    private long additionCount;
    private long skippedCount;
    private long skippedRowCount;
    private @Nullable String durablePosition;
    private @Nullable Long replaceId;

    BatchSender(WriteCoordinator writes, Account account, EventLoop loop, ImportOptions options) {
        if (options.write().sequence() > Integer.MAX_VALUE) {
            throw new OrthantException(
                    ErrorCode.INVALID_REQUEST,
                    "the sequence of an import must be below 2^31, but is "
                            + options.write().sequence());
        }
        this.writes = writes;
        this.account = account;
        this.loop = loop;
        this.options = options;
    }

    /** {@code awaiter} may fail before the batch does, which ends the import. */
    void setBatchAwaiter(ToLongFunction<CompletableFuture<Long>> awaiter) {
        batchAwaiter = awaiter;
    }

    void sendBatch(ImportBatch batch) {
        sendBatch(batch, (updates, batchIndex) -> writes.importBatch(updates, batchIndex, options.write()));
    }

    void sendBatch(ImportBatch submittedBatch, BatchWriter writer) {
        ImportBatch batch = submittedBatch.withUpdates(options.scope().restrictBatch(submittedBatch.updates()));
        if (batch.updates().skipsUnknownUsers()) {
            additionCount += batch.updates().countPairs(UpdateBatch.Kind::addsUsers);
        }
        for (UpdateBatch.Cursor update = batch.updates().openCursor(); batch.hasRemoves() && update.next(); ) {
            if (update.getKind() == UpdateBatch.Kind.REMOVE && removalTags.size() < MAX_REMOVAL_TAG_COUNT) {
                removalTags.add(update.getTag());
            }
        }
        while (pendingBatches.size() >= (writes.isOverloaded() ? 1 : MAX_IN_FLIGHT_COUNT)
                || getPendingBytes() >= MAX_IN_FLIGHT_BYTES
                || (!pendingBatches.isEmpty()
                        && !batch.commutesWith(pendingBatches.getLast().batch()))) {
            awaitOldestBatch();
        }
        account.awaitTurn(REPLICA_COUNT * batch.estimateCostNanos() * (isAtomic() ? REPLACE_COST_FACTOR : 1))
                .join();
        pendingBatches.add(new Pending(
                batch,
                submitBatch(
                        batch,
                        writer,
                        sentCount++,
                        0,
                        loop.getNanoTime() + options.write().timeout().toNanos())));
    }

    /** Runs a write that imports nothing, with the retries of a batch, and returns its result. */
    long awaitWrite(UpdateBatch updates, BatchWriter writer) {
        ImportBatch batch = new ImportBatch(updates, 0, true, false, "");
        try {
            return batchAwaiter.applyAsLong(submitBatch(
                    batch,
                    writer,
                    0,
                    0,
                    loop.getNanoTime() + options.write().timeout().toNanos()));
        } catch (CompletionException e) {
            throw OrthantException.from(e);
        }
    }

    /** Waits until every batch is durable, and returns the number of pairs in all of them. */
    long awaitBatches() {
        while (!pendingBatches.isEmpty()) {
            awaitOldestBatch();
        }
        return durableCount;
    }

    /** Like {@link #awaitBatches()}, once the last batch of the input is sent. */
    long finishImport() {
        isWholeInOneBatch = sentCount == 1;
        return awaitBatches();
    }

    /** Returns the first tags from which the import has removed users. */
    List<String> listRemovalTags() {
        return List.copyOf(removalTags);
    }

    /** Returns null unless the import skips unknown users. Every batch must be durable. */
    @Nullable
    UserMatches findMatches() {
        return options.scope().allowsNewUsers() ? null : new UserMatches(additionCount - skippedCount, skippedCount);
    }

    /** Returns the intervals of the import outside which it is durable, given those of the batch that failed. */
    List<FailedRange> getFailedRanges(List<FailedRange> batchFailures) {
        return isWholeInOneBatch && !batchFailures.isEmpty()
                ? batchFailures
                : List.of(new FailedRange(
                        0, null, isAtomic() ? FailedRange.Outcome.REJECTED : FailedRange.Outcome.UNKNOWN));
    }

    /** Records that the replace may take effect from now on. */
    void recordCommitStart() {
        hasStartedCommit = true;
    }

    ImportOptions getOptions() {
        return options;
    }

    void setReplaceId(@Nullable Long id) {
        replaceId = id;
    }

    /** Returns the ID that the response to a replace of a prefix reports. */
    @Nullable
    Long getReplaceId() {
        return replaceId;
    }

    void countSkippedRows(long rowCount) {
        skippedRowCount += rowCount;
    }

    long getSkippedRowCount() {
        return skippedRowCount;
    }

    boolean hasSentBatches() {
        return sentCount > 0;
    }

    boolean isEvicted() {
        return isEvicted;
    }

    boolean hasStartedCommit() {
        return hasStartedCommit;
    }

    /** Returns whether the batches take effect together at the end, so that an error already describes the whole import. */
    boolean isAtomic() {
        return options.isAtomic();
    }

    /** Lets the batches in flight end, so that none is still being retried when the client repeats the import. */
    String describeProgress() {
        try {
            awaitBatches();
        } catch (OrthantException e) {
            // The caller reports the first failure, and the progress ends before it.
        }
        if (sentCount == 0 || isAtomic()) {
            return "nothing was imported";
        }
        if (options.columns().rules().incrementId() != null) {
            return "a part of the input may be imported; repeat the import within a day, with the same increment_id";
        }
        return (durablePosition == null
                        ? "a part of the input may be imported"
                        : durableCount + " pairs are imported, among them all through " + durablePosition
                                + ", and more may be")
                + "; repeating the import is safe";
    }

    private long getPendingBytes() {
        return pendingBatches.stream()
                .mapToLong(pending -> pending.batch().updates().getBytes().length)
                .sum();
    }

    private void awaitOldestBatch() {
        Pending oldest = pendingBatches.removeFirst();
        try {
            skippedCount += batchAwaiter.applyAsLong(oldest.acknowledgement());
        } catch (CompletionException e) {
            if (!oldest.acknowledgement().isCompletedExceptionally()) {
                // The batches are awaited once the exception has freed the reader.
                isEvicted = true;
                pendingBatches.addFirst(oldest);
                throw OrthantException.from(e);
            }
            pendingBatches.forEach(pending ->
                    pending.acknowledgement().exceptionally(_ -> null).join());
            pendingBatches.clear();
            throw OrthantException.from(e);
        }
        durableCount += oldest.batch().submittedCount();
        durablePosition = oldest.batch().endPosition();
    }

    /**
     * Fails once the client has disconnected: it may have repeated the import, and this copy would undo later writes. Also fails
     * once its token is revoked.
     */
    CompletableFuture<Void> checkConnection() {
        return options.isAbandoned().getAsBoolean()
                ? CompletableFuture.failedFuture(new OrthantException(ErrorCode.TRANSPORT, "the client disconnected"))
                : CompletableFuture.allOf().thenRun(options.revocationCheck());
    }

    /** Repeats a batch that was refused as a whole; the coordinator retries everything else itself. */
    private CompletableFuture<Long> submitBatch(
            ImportBatch batch, BatchWriter writer, long batchIndex, int refusalCount, long deadlineNanos) {
        return checkConnection()
                .thenCompose(_ -> writer.writeBatch(batch.updates(), batchIndex))
                .exceptionallyCompose(failure -> {
                    if (OrthantException.from(failure).getCode() != ErrorCode.OVERLOADED
                            || isEvicted
                            || Importer.lacksDiskSpace(OrthantException.from(failure))
                            || loop.getNanoTime() - deadlineNanos >= 0) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    CompletableFuture<Void> pause = new CompletableFuture<>();
                    loop.execute(() ->
                            loop.schedule(OVERLOAD_BACKOFF.getDelayNanos(refusalCount), () -> pause.complete(null)));
                    return pause.thenCompose(
                            _ -> submitBatch(batch, writer, batchIndex, refusalCount + 1, deadlineNanos));
                });
    }
}
