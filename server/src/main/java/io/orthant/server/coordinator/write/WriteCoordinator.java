package io.orthant.server.coordinator.write;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamSegment;
import io.orthant.server.coordinator.write.admission.UpdateAdmission;
import io.orthant.server.coordinator.write.dispatch.PeerMonitor;
import io.orthant.server.coordinator.write.dispatch.Permit;
import io.orthant.server.coordinator.write.dispatch.ProducerPool;
import io.orthant.server.coordinator.write.dispatch.RelaySelector;
import io.orthant.server.coordinator.write.dispatch.WriteDispatcher;
import io.orthant.server.coordinator.write.protocol.WriteBudget;
import io.orthant.server.coordinator.write.protocol.WriteMessages.Completion;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.coordinator.write.protocol.WriteResult;
import io.orthant.server.coordinator.write.service.WriteService;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.replica.erasures.ErasureLog;
import io.orthant.server.replica.range.ImportLanes;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.RestoreStep;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.state.OverflowRanks;
import io.orthant.server.replica.streams.IncrementStep;
import io.orthant.server.replica.streams.SegmentJoiner;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.rpc.FailureDetector;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.MemoryPool;
import io.orthant.server.runtime.MemoryUse;
import io.orthant.server.runtime.Workers;
import io.orthant.server.trace.Stage;
import io.orthant.server.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The entry point of all writes. Any thread may call it, except {@link #start()}. Futures complete on the event loop once
 * every affected range has acknowledged, and fail with {@link OrthantException}. Tag names must be normalized.
 */
public final class WriteCoordinator {
    /** A part becomes one message and one log entry, and this is their limit. */
    public static final int MAX_BATCH_BYTES = 64 << 20;

    /**
     * A request is on the heap whole, in parts, as log entries and as decoded commands, while its node may hold and decode
     * another leader's entry of the same size.
     */
    private static final int MAX_REQUEST_HEAP_DIVISOR = 8;

    /** The largest batch of a backup file. A heap below 64 MiB takes it too, up to a third of its size. */
    private static final int MIN_REQUEST_LIMIT_BYTES = 8 << 20;

    private final Environment environment;
    private final ClusterView view;
    private final WriteBudget budget;
    private final ProducerPool producers;
    private final UpdateAdmission admission;
    private final WriteDispatcher dispatcher;
    private final WriteService service;
    private final Counter pairCounter;

    public WriteCoordinator(
            Environment environment,
            Transport transport,
            FailureDetector detector,
            LocalReplicas replicas,
            ClusterView view) {
        this(environment, transport, detector, replicas, view, RelaySelector.DEFAULT_MINIMUM_NODE_COUNT);
    }

    /** @param relayNodeCount the cluster size from which writes go through relays; tests lower it */
    public WriteCoordinator(
            Environment environment,
            Transport transport,
            FailureDetector detector,
            LocalReplicas replicas,
            ClusterView view,
            int relayNodeCount) {
        this.environment = environment;
        this.view = view;
        budget = new WriteBudget(environment.getPool(MemoryUse.WRITES), environment.getPool(MemoryUse.BULK_WRITES));
        producers = new ProducerPool(environment);
        PeerMonitor peers = new PeerMonitor(environment.loop(), detector);
        RelaySelector relays = new RelaySelector(environment.loop(), view, peers, relayNodeCount);
        admission = new UpdateAdmission(environment, transport, view, peers, relays);
        dispatcher = new WriteDispatcher(environment, transport, view, peers, relays);
        detector.getConnections().addLinks(() -> relays.listLinks(environment.nodeId()));
        MemoryPool relayMemory = environment.getPool(MemoryUse.RELAYED_WRITES);
        WriteBudget relayBudget = new WriteBudget(relayMemory, relayMemory);
        service = new WriteService(environment, transport, replicas, dispatcher, relayBudget);
        pairCounter = Counter.builder("orthant.write.pairs")
                .description("Pairs in acknowledged requests that entered at this node")
                .register(environment.metrics());
        Gauge.builder("orthant.write.pending.bytes", budget, WriteBudget::getReservedBytes)
                .description("Bytes of the write requests that this node coordinates")
                .register(environment.metrics());
    }

    /** Registers the message handlers. Only the event loop may call it. */
    public void start() {
        admission.start();
        dispatcher.start();
        service.start();
    }

    /**
     * Applies {@code changes} to all ranges, or with a {@code batch} to those that it affects, and returns their positions, ordered by
     * stream and ID. See {@link Operation.Ingest}.
     */
    public CompletableFuture<WithOverflows<List<StreamSegment>>> changeStreams(
            List<StreamChange> changes, @Nullable UpdateBatch batch, WriteOptions options) {
        long bytesPerRange = changes.stream()
                .filter(change -> change.op() == StreamChange.Op.ADVANCE)
                .mapToLong(change -> SegmentJoiner.estimateBytes(change.stream()))
                .sum();
        if (changes.size() == 1 || bytesPerRange == 0) {
            return submitIngest(changes, batch, 0, options);
        }
        return listRangeFirstIds().thenCompose(firstIds -> {
            long replyBytes = bytesPerRange * firstIds.length;
            long limitBytes = environment.heapBytes() / MAX_REQUEST_HEAP_DIVISOR;
            if (replyBytes > limitBytes) {
                throw new OrthantException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "the positions of these advances in " + firstIds.length + " ranges take " + replyBytes
                                + " bytes, and the limit for this heap is " + limitBytes
                                + "; send fewer changes per request");
            }
            return submitIngest(changes, batch, replyBytes, options);
        });
    }

    private CompletableFuture<WithOverflows<List<StreamSegment>>> submitIngest(
            List<StreamChange> changes, @Nullable UpdateBatch batch, long replyBytes, WriteOptions options) {
        long pairCount = batch == null ? 0 : batch.getPairCount();
        return submit(
                        new Operation.Ingest(changes, batch == null ? null : batch.getBytes()),
                        options,
                        null,
                        false,
                        replyBytes)
                .thenApplyAsync(
                        result -> {
                            pairCounter.increment((double) pairCount);
                            return IngestResults.combineReplies(result.payloads(), batch);
                        },
                        task -> environment.workers().execute(Workers.Priority.WRITE, task));
    }

    /** Applies the updates of {@code batch} in order, atomically within each range. Returns the count that {@link Operation.Update} describes. Fails with {@code overloaded} if the updates before it take too long. */
    public CompletableFuture<Long> update(UpdateBatch batch, WriteOptions options) {
        return update(batch, options, null, true).thenApply(WriteResult::count);
    }

    /** Like {@link #update}. A result with overflows, which may be many, completes on a worker. */
    public CompletableFuture<WithOverflows<Long>> updateValues(UpdateBatch batch, WriteOptions options) {
        return collectOverflows(batch, update(batch, options, null, true));
    }

    /** Like {@link #updateValues}, for a write of an import of increments. It ignores the producer of {@code options}. */
    public CompletableFuture<WithOverflows<Long>> applyIncrementStep(
            IncrementStep step, UpdateBatch batch, WriteOptions options) {
        ProducerPool.Producer producer = new ProducerPool.Producer(step.toProducerId(), step.toSequence());
        WriteOptions stepOptions = new WriteOptions(step.importKey(), 0, options.timeout(), options.trace());
        return collectOverflows(
                batch,
                step.batchIndex() == IncrementStep.CLAIM_INDEX
                        ? submit(new Operation.Update(batch.getBytes()), stepOptions, producer, false, 0)
                        : update(batch, stepOptions, producer, false));
    }

    private CompletableFuture<WithOverflows<Long>> collectOverflows(
            UpdateBatch batch, CompletableFuture<WriteResult> write) {
        return write.thenCompose(result -> {
            if (result.payloads().isEmpty()) {
                return CompletableFuture.completedFuture(new WithOverflows<>(result.count(), List.of()));
            }
            return CompletableFuture.supplyAsync(
                    () -> new WithOverflows<>(result.count(), OverflowRanks.selectIncrements(batch, result.payloads())),
                    task -> environment.workers().execute(Workers.Priority.WRITE, task));
        });
    }

    /** Throws {@code overloaded} if {@link #update} would most likely fail with it, which saves parsing the request. */
    public void checkCapacity(long waitedNanos, Supplier<OptionalLong> firstUserFinder) {
        if (admission.refusesUnparsed(waitedNanos)
                || (isOverloaded() && firstUserFinder.get().stream().anyMatch(admission::refusesUser))) {
            throw createDelayError();
        }
    }

    /** Returns whether updates get 429 for lack of capacity. */
    public boolean isOverloaded() {
        return admission.isOverloaded();
    }

    /** Like {@link #update}, for one of the batches that share the producer and sequence of an import. It is refused only while earlier batches wait for one of its ranges. */
    public CompletableFuture<Long> importBatch(UpdateBatch batch, long batchIndex, WriteOptions options) {
        String producerId = options.producerId();
        return update(
                        batch,
                        options,
                        producerId == null
                                ? null
                                : new ProducerPool.Producer(
                                        ImportLanes.toLaneProducerId(producerId, batchIndex),
                                        ImportLanes.toLaneSequence(options.sequence(), batchIndex)),
                        false)
                .thenApply(WriteResult::count);
    }

    private CompletableFuture<WriteResult> update(
            UpdateBatch batch, WriteOptions options, ProducerPool.@Nullable Producer lane, boolean isClientUpdate) {
        long pairCount = batch.getPairCount();
        return submit(new Operation.Update(batch.getBytes()), options, lane, isClientUpdate, 0)
                .thenApply(result -> {
                    pairCounter.increment((double) pairCount);
                    return result;
                });
    }

    /** Returns the additions of {@code batch} whose users are unknown, in one batch per range. It changes nothing. */
    public CompletableFuture<List<UpdateBatch>> findUnknownUsers(UpdateBatch batch, Duration timeout) {
        return submit(new Operation.FindUnknownUsers(batch.getBytes()), WriteOptions.withTimeout(timeout))
                .thenApply(result ->
                        result.payloads().stream().map(UpdateBatch::wrap).toList());
    }

    public CompletableFuture<Long> deleteUsers(IdSet userIds, WriteOptions options) {
        return updateUsers(Kind.DELETE_USERS, userIds, options);
    }

    /** Deletes the users, and makes their ranges ignore every later addition of them. */
    public CompletableFuture<Long> suppressUsers(IdSet userIds, WriteOptions options) {
        return updateUsers(Kind.SUPPRESS_USERS, userIds, options);
    }

    public CompletableFuture<Long> unsuppressUsers(IdSet userIds, WriteOptions options) {
        return updateUsers(Kind.UNSUPPRESS_USERS, userIds, options);
    }

    /** Applies {@code step} to every range that it concerns, and returns the sum of their replies. */
    public CompletableFuture<Long> applyTagStep(TagStep step, WriteOptions options) {
        return submit(new Operation.ChangeTags(step), options).thenApply(WriteResult::count);
    }

    /** The payloads of the result are the {@code TargetSizes} of each range, unless its count is negative. */
    public CompletableFuture<WriteResult> measureTargets(long operationId, WriteOptions options) {
        return submit(new Operation.ChangeTags(new TagStep.MeasureTargets(operationId)), options);
    }

    /**
     * Applies {@code step} to every range that it concerns, and returns the sum of their counts. Fails with {@code conflict}
     * if {@code epoch} is superseded or has ended.
     */
    public CompletableFuture<Long> applyRestoreStep(long epoch, RestoreStep step, Duration timeout) {
        return submit(new Operation.Restore(epoch, step), WriteOptions.withTimeout(timeout))
                .thenApply(WriteResult::count);
    }

    /** Applies {@code step} to every range, and returns the ID of the data set. */
    public CompletableFuture<Long> changeErasures(ErasureLog.Step step, long value, Duration timeout) {
        return submit(new Operation.ChangeErasures(step, value), WriteOptions.withTimeout(timeout))
                .thenApply(WriteResult::count);
    }

    /** Returns the first ID of each known range, ascending. Ranges never merge, so these stay bounds for good. */
    public CompletableFuture<long[]> listRangeFirstIds() {
        return CompletableFuture.supplyAsync(
                () -> view.isReady() ? WriteDispatcher.listFirstIds(view, IdInterval.ALL) : new long[] {0},
                environment.loop());
    }

    private CompletableFuture<Long> updateUsers(Kind kind, IdSet userIds, WriteOptions options) {
        return update(
                new UpdateBatch.Builder()
                        .append(kind, UpdateBatch.NO_TAG, userIds)
                        .build(),
                options);
    }

    private CompletableFuture<WriteResult> submit(Operation operation, WriteOptions options) {
        return submit(operation, options, null, false, 0);
    }

    /**
     * @param lane replaces the producer and sequence of {@code options}, unless it is null
     * @param isClientUpdate whether {@code operation} is an update that is no part of an import
     * @param replyBytes the size of the replies, if it grows with the number of ranges
     */
    private CompletableFuture<WriteResult> submit(
            Operation operation,
            WriteOptions options,
            ProducerPool.@Nullable Producer lane,
            boolean isClientUpdate,
            long replyBytes) {
        long charge = WriteBudget.computeCharge(operation) + replyBytes;
        int byteCount = WriteBudget.getByteCount(operation);
        if (operation.isUpdate() && byteCount > MAX_BATCH_BYTES) {
            return CompletableFuture.failedFuture(new OrthantException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the request encodes to " + byteCount + " bytes; the limit is " + MAX_BATCH_BYTES));
        }
        long limitBytes = Math.max(
                environment.heapBytes() / MAX_REQUEST_HEAP_DIVISOR,
                Math.min(environment.heapBytes() / 3, MIN_REQUEST_LIMIT_BYTES));
        if (byteCount > limitBytes) {
            return CompletableFuture.failedFuture(new OrthantException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the request encodes to " + byteCount + " bytes, and the limit for this heap is " + limitBytes
                            + "; send fewer pairs per request"));
        }
        if (!budget.tryReserve(charge)) {
            return CompletableFuture.failedFuture(createOverloadError(budget.getReservedBytes() + " bytes of writes"));
        }
        AtomicLong heldCharge = new AtomicLong(charge);
        Runnable releaseBudget = () -> budget.release(heldCharge.getAndSet(0));
        CompletableFuture<WriteResult> future = new CompletableFuture<>();
        long deadlineNanos =
                environment.loop().getNanoTime() + options.timeout().toNanos();
        Consumer<@Nullable Permit> starter = permit -> {
            if (permit == null) {
                releaseBudget.run();
                future.completeExceptionally(createDelayError());
                return;
            }
            ProducerPool.Producer producer = options.producerId() == null
                    ? producers.acquireProducer()
                    : lane != null ? lane : new ProducerPool.Producer(options.producerId(), options.sequence());
            if (producer == null) {
                permit.release(Completion.OTHER);
                releaseBudget.run();
                future.completeExceptionally(createOverloadError("too many writes without a producer_id"));
                return;
            }
            Write write = new Write(IdInterval.ALL, producer.id(), producer.sequence(), operation);
            options.trace().endStage(Stage.ADMISSION, environment.loop().getNanoTime());
            dispatcher.submitWrite(write, 0, deadlineNanos, permit, options.trace(), result -> {
                releaseBudget.run();
                if (options.producerId() == null) {
                    producers.releaseProducer(producer);
                }
                if (result.failures().isEmpty()) {
                    future.complete(result);
                } else {
                    options.trace().beginWait(Stage.REPLICAS, null);
                    options.trace().recordTimeout(environment.loop().getNanoTime());
                    future.completeExceptionally(result.toException(options));
                }
            });
        };
        byte[] batch = operation.findBatch();
        boolean isStream = operation instanceof Operation.Ingest;
        environment.loop().execute(() -> {
            if (batch == null
                    || !view.isReady()
                    || !(operation.isUpdate() || operation instanceof Operation.ChangeTags)) {
                starter.accept(Permit.createUntracked(0, _ -> {}));
            } else if (isClientUpdate || isStream) {
                admission.acquirePermit(UpdateBatch.wrap(batch), charge, isStream, deadlineNanos, starter);
            } else {
                admission.acquireImportPermit(UpdateBatch.wrap(batch), charge, releaseBudget, starter);
            }
        });
        return future;
    }

    private static OrthantException createDelayError() {
        return new OrthantException(
                ErrorCode.OVERLOADED,
                "updates arrive faster than the cluster, or a range of this request, acknowledges them; nothing was applied");
    }

    private OrthantException createOverloadError(String load) {
        return new OrthantException(
                ErrorCode.OVERLOADED,
                "node " + environment.nodeId() + " has " + load + " in flight; nothing was applied");
    }
}
