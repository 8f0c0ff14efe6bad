package io.orthant.server.coordinator.tags;

import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.replica.tags.Admission;
import io.orthant.server.replica.tags.Decision;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.replica.tags.TargetSizes;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;

/** Drives one request through the steps of {@link TagStep}. */
final class TagTransaction {
    private static final long MIN_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long MAX_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(128);

    private final Environment environment;
    private final EventLoop loop;
    private final WriteCoordinator writes;
    private final TagFinisher finisher;
    private final TagOperation operation;
    private final boolean isLarge;
    private final WriteOptions options;

    /** Set by the first of commit and abort. */
    private final AtomicBoolean isEnding = new AtomicBoolean();

    private volatile Admission admission = new Admission(Admission.Status.BLOCKED, 0);
    private volatile long deadlineNanos;
    private volatile boolean isRenewing = true;

    /** A range has not applied a staging step, so this attempt must not commit. Another attempt may have done so already. */
    private volatile boolean isStagingIncomplete;

    TagTransaction(Environment environment, WriteCoordinator writes, TagOperation operation, WriteOptions options) {
        this.environment = environment;
        this.loop = environment.loop();
        this.writes = writes;
        this.finisher = new TagFinisher(writes);
        this.operation = operation;
        isLarge = operation.isLarge();
        this.options = options;
        restartTimeout();
    }

    void restartTimeout() {
        deadlineNanos = loop.getNanoTime() + options.timeout().toNanos();
    }

    CompletableFuture<Long> stageOperation() {
        return lockAndRun(() -> stageInAllRanges(operation));
    }

    /**
     * Takes the locks, runs {@code precondition}, stages the operation in every range, and runs {@code postcondition}.
     * Returns the size of a save's staged copy. A failure aborts the operation.
     */
    CompletableFuture<Long> stageOperation(
            Function<WriteOptions, CompletableFuture<Void>> precondition,
            Supplier<CompletableFuture<Void>> postcondition) {
        return lockAndRun(() -> precondition
                .apply(getRemainingTimeout())
                .thenCompose(_ -> stageInAllRanges(operation))
                .thenCompose(reply -> postcondition.get().thenApply(_ -> reply)));
    }

    /** Like {@link #stageOperation()}, and runs {@code read} under the locks, at the same time as the staging. */
    CompletableFuture<Long> stageOperationBeside(Supplier<CompletableFuture<Void>> read) {
        return lockAndRun(() -> stageInAllRanges(operation).thenCombine(read.get(), (reply, _) -> reply));
    }

    /** Takes the locks, and stages the operation that {@code planner} returns for the remaining timeout. */
    CompletableFuture<Long> stagePlannedOperation(Function<WriteOptions, CompletableFuture<TagOperation>> planner) {
        return lockAndRun(() -> planner.apply(getRemainingTimeout()).thenCompose(this::stageInAllRanges));
    }

    private CompletableFuture<Long> lockAndRun(Supplier<CompletableFuture<Long>> staging) {
        String producerId = options.producerId();
        TagStep.RequestId requestId = producerId == null ? null : new TagStep.RequestId(producerId, options.sequence());
        return CompletableFuture.supplyAsync(
                        () -> new TagStep.Begin(environment.random().nextLong(), operation, requestId), loop)
                .thenCompose(begin -> acquireLocks(begin, MIN_POLL_NANOS))
                .exceptionallyCompose(TagFailure.REJECTED::translateFailure)
                .thenCompose(_ -> isAdmitted()
                        ? CompletableFuture.allOf()
                                .thenCompose(_ -> staging.get())
                                .exceptionallyCompose(this::handleStagingFailure)
                        : refuseIfSuperseded());
    }

    /**
     * Fails with {@code conflict} if any range has a later request of the producer, which the first range need not know of. Every
     * range compares the sequence, and ignores the step because operation 0 is resolved. Any other failure does not matter, since
     * the request has committed.
     */
    private CompletableFuture<Long> refuseIfSuperseded() {
        Duration timeout = getRemainingTimeout().timeout().dividedBy(2);
        return writes.applyTagStep(
                        new TagStep.Stage(0, operation),
                        new WriteOptions(options.producerId(), options.sequence(), timeout))
                .handle((_, failure) -> {
                    if (failure != null && OrthantException.from(failure).getCode() == ErrorCode.CONFLICT) {
                        throw options.createStaleSequenceError();
                    }
                    return 0L;
                });
    }

    /** Records a sequence in every range, with a step that has no other effect. Returns false if one has a higher sequence. */
    CompletableFuture<Boolean> recordSequence(String producerId, long sequence) {
        return writes.applyTagStep(
                        new TagStep.Stage(0, new TagOperation.Drop(TagSet.EMPTY)),
                        new WriteOptions(producerId, sequence, options.timeout()))
                .thenApply(_ -> true)
                .exceptionallyCompose(failure -> OrthantException.from(failure).getCode() == ErrorCode.CONFLICT
                        ? CompletableFuture.completedFuture(false)
                        : TagFailure.REJECTED.translateFailure(failure));
    }

    /** Returns the number of pairs that were skipped because their users are unknown. */
    CompletableFuture<Long> stageMembers(UpdateBatch batch) {
        if (!isAdmitted()) {
            return batch.skipsUnknownUsers()
                    ? writes.findUnknownUsers(batch, options.timeout())
                            .thenApply(parts -> parts.stream()
                                    .mapToLong(UpdateBatch::getPairCount)
                                    .sum())
                            .exceptionallyCompose(TagFailure.COMMITTED::translateFailure)
                    : CompletableFuture.completedFuture(0L);
        }
        return writes.applyTagStep(
                        new TagStep.StageMembers(admission.operationId(), batch.getBytes()),
                        WriteOptions.withTimeout(options.timeout()))
                .thenApply(this::requireStaged)
                .exceptionallyCompose(TagFailure.REJECTED::translateFailure);
    }

    /** Returns the sizes in each range, or none if an earlier attempt of the request has committed. */
    CompletableFuture<List<TargetSizes>> measureTargets() {
        if (!isAdmitted()) {
            return CompletableFuture.completedFuture(List.of());
        }
        return writes.measureTargets(admission.operationId(), WriteOptions.withTimeout(options.timeout()))
                .thenApply(result -> {
                    requireStaged(result.count());
                    return result.payloads().stream().map(TargetSizes::decode).toList();
                })
                .exceptionallyCompose(TagFailure.REJECTED::translateFailure);
    }

    private long requireStaged(long reply) {
        if (recordStagingReply(reply) < 0) {
            throw createAbortError();
        }
        return reply;
    }

    /** Commits and switches every range. Returns false if another attempt of the request may have committed instead. */
    CompletableFuture<Boolean> commitOperation() {
        if (isEnding.getAndSet(true)) {
            throw new IllegalStateException("operation " + admission.operationId() + " has already ended");
        }
        if (admission.operationId() == 0) {
            return CompletableFuture.completedFuture(false);
        }
        return finisher.decideOperation(admission.operationId(), !isStagingIncomplete, getRemainingTimeout())
                .exceptionallyCompose(TagFailure.UNKNOWN::translateFailure)
                .thenCompose(this::applyDecision)
                .whenComplete((_, _) -> isRenewing = false);
    }

    /** Aborts in the background, unless {@link #commitOperation} was called. */
    void abortOperation() {
        if (!isEnding.getAndSet(true) && isAdmitted()) {
            isRenewing = false;
            var _ = finisher.abortOperation(admission.operationId());
        }
    }

    long getOperationId() {
        return admission.operationId();
    }

    /** Returns false if an earlier attempt of the request has committed, which leaves nothing to stage. */
    boolean isAdmitted() {
        return admission.status() == Admission.Status.ADMITTED;
    }

    private CompletableFuture<Void> acquireLocks(TagStep.Begin begin, long pollNanos) {
        return writes.applyTagStep(begin, getRemainingTimeout())
                .thenComposeAsync(
                        reply -> {
                            Admission previous = admission;
                            admission = Admission.decode(reply);
                            return switch (admission.status()) {
                                case ADMITTED -> {
                                    scheduleRenewal();
                                    yield CompletableFuture.allOf();
                                }
                                case COMMITTED -> CompletableFuture.allOf();
                                case BLOCKED ->
                                    awaitLocks(begin, admission.equals(previous) ? pollNanos : MIN_POLL_NANOS);
                                case STALE -> throw options.createStaleSequenceError();
                            };
                        },
                        loop);
    }

    private CompletableFuture<Void> awaitLocks(TagStep.Begin begin, long pollNanos) {
        if (deadlineNanos - loop.getNanoTime() < 2 * pollNanos) {
            throw new OrthantException(
                    ErrorCode.OVERLOADED,
                    "another save, replace or drop of the same tags, or one that too many later ones have overtaken, did not end within timeout_ms="
                            + options.timeout().toMillis() + "; no tag was changed");
        }
        CompletableFuture<Void> pause = new CompletableFuture<>();
        loop.schedule(environment.random().nextLong(pollNanos / 2, pollNanos), () -> pause.complete(null));
        // Each Begin is logged, so a large one is repeated only once the locks may be free.
        return pause.thenCompose(_ -> isLarge
                        ? finisher.isUndecided(admission.operationId(), begin.attemptId(), getRemainingTimeout())
                        : CompletableFuture.completedFuture(false))
                .thenCompose(isUndecided -> isUndecided
                        ? awaitLocks(begin, Math.min(2 * pollNanos, MAX_POLL_NANOS))
                        : repeatBegin(begin, pollNanos));
    }

    private CompletableFuture<Void> repeatBegin(TagStep.Begin begin, long pollNanos) {
        // The holder's coordinator may be gone. If a range keeps the holder from finishing, this reports that range.
        CompletableFuture<Void> finished = pollNanos < MAX_POLL_NANOS
                ? CompletableFuture.allOf()
                : finisher.finishIfDecided(admission.operationId(), this::getRemainingTimeout);
        return finished.thenCompose(_ -> acquireLocks(begin, Math.min(2 * pollNanos, MAX_POLL_NANOS)));
    }

    private void scheduleRenewal() {
        loop.schedule(TagRecovery.RENEWAL_PERIOD_NANOS, () -> {
            if (isRenewing) {
                var _ = writes.applyTagStep(new TagStep.Renew(admission.operationId()), TagFinisher.BACKGROUND);
                scheduleRenewal();
            }
        });
    }

    private CompletableFuture<Long> stageInAllRanges(TagOperation staged) {
        // With the client's producer, each range orders the operation among that producer's other requests.
        return writes.applyTagStep(
                        new TagStep.Stage(admission.operationId(), staged),
                        new WriteOptions(
                                options.producerId(),
                                options.sequence(),
                                getRemainingTimeout().timeout()))
                .thenApply(this::recordStagingReply);
    }

    private long recordStagingReply(long reply) {
        if (reply < 0) {
            isStagingIncomplete = true;
        }
        return reply;
    }

    private CompletableFuture<Long> handleStagingFailure(Throwable failure) {
        if (options.producerId() == null || !operation.isSharable()) {
            abortOperation();
            return TagFailure.REJECTED.translateFailure(failure);
        }
        // Another attempt of the request can commit what this one has staged, until the abort is recorded.
        return finisher.decideOperation(admission.operationId(), false, getRemainingTimeout())
                .handle((decision, _) -> decision != null && decision.status() == Decision.Status.ABORTED
                        ? TagFailure.REJECTED
                        : TagFailure.UNKNOWN)
                .thenCompose(outcome -> {
                    abortOperation();
                    return outcome.translateFailure(failure);
                });
    }

    private CompletableFuture<Boolean> applyDecision(Decision decision) {
        if (decision.isCommitted()) {
            return finisher.finishOperation(admission.operationId(), decision, getRemainingTimeout())
                    .exceptionallyCompose(TagFailure.COMMITTED::translateFailure)
                    .thenApply(isInAllRanges -> {
                        if (!isInAllRanges) {
                            // Not retryable: a repetition with the same sequence would count as committed.
                            throw new OrthantException(
                                    ErrorCode.CONFLICT,
                                    "after a recovery with a loss of data, the operation took effect in some ranges only;"
                                            + " send it again as a new request");
                        }
                        return decision.status() == Decision.Status.COMMITTED;
                    });
        }
        var _ = finisher.finishOperation(admission.operationId(), decision, TagFinisher.BACKGROUND);
        TagFailure outcome = decision.status() == Decision.Status.ABORTED ? TagFailure.REJECTED : TagFailure.UNKNOWN;
        return outcome.translateFailure(createAbortError());
    }

    private OrthantException createAbortError() {
        return new OrthantException(
                ErrorCode.TIMEOUT,
                "node " + environment.nodeId()
                        + " was silent for too long, or a later request of the producer took over, or a recovery with a loss"
                        + " of data ended the operation");
    }

    WriteOptions getRemainingTimeout() {
        return WriteOptions.withTimeout(Duration.ofNanos(Math.max(0, deadlineNanos - loop.getNanoTime())));
    }
}
