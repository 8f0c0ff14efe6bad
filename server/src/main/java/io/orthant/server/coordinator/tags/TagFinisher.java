package io.orthant.server.coordinator.tags;

import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.replica.tags.Decision;
import io.orthant.server.replica.tags.TagStep;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The steps from the decision on, which any node may send for any operation, any number of times. */
final class TagFinisher {
    /** For steps that no client waits for. {@link TagRecovery} repeats them after a failure. */
    static final WriteOptions BACKGROUND = WriteOptions.withTimeout(Duration.ofSeconds(10));

    private final WriteCoordinator writes;

    TagFinisher(WriteCoordinator writes) {
        this.writes = writes;
    }

    CompletableFuture<Decision> decideOperation(long operationId, boolean commits, WriteOptions options) {
        return writes.applyTagStep(new TagStep.Decide(operationId, commits), options)
                .thenApply(Decision::decode);
    }

    /** Aborts the operation unless it is committed, and finishes it. No client waits for that. */
    CompletableFuture<Void> abortOperation(long operationId) {
        return decideOperation(operationId, false, BACKGROUND)
                .thenCompose(decision -> finishOperation(operationId, decision, BACKGROUND))
                .thenAccept(_ -> {});
    }

    /**
     * Completes once every range has resolved the operation; the locks are released in the background. The result is false if the
     * operation is committed, and a range has lost its staged copy.
     */
    CompletableFuture<Boolean> finishOperation(long operationId, Decision decision, WriteOptions options) {
        if (!decision.isCommitted() && decision.status() != Decision.Status.ABORTED) {
            return CompletableFuture.completedFuture(true);
        }
        return writes.applyTagStep(
                        new TagStep.Resolve(operationId, decision.isCommitted(), decision.completedId()), options)
                .thenApply(reply -> {
                    var _ = writes.applyTagStep(new TagStep.Finish(operationId), BACKGROUND);
                    return reply >= 0;
                });
    }

    /** Also keeps the position of {@code waitingAttemptId} in the queue for the locks. */
    CompletableFuture<Boolean> isUndecided(long operationId, long waitingAttemptId, WriteOptions options) {
        return writes.applyTagStep(TagStep.Expire.createPoll(operationId, waitingAttemptId), options)
                .thenApply(reply -> Decision.decode(reply).status() == Decision.Status.UNDECIDED);
    }

    CompletableFuture<Void> finishIfDecided(long operationId, Supplier<WriteOptions> options) {
        return finishIfExpired(operationId, -1, options);
    }

    /**
     * Aborts an undecided operation that still has {@code renewalCount}, and finishes the operation if it is decided.
     *
     * @param options called before each of the two writes, so that they can share one deadline
     */
    CompletableFuture<Void> finishIfExpired(long operationId, long renewalCount, Supplier<WriteOptions> options) {
        return writes.applyTagStep(new TagStep.Expire(operationId, renewalCount), options.get())
                .thenCompose(reply -> finishOperation(operationId, Decision.decode(reply), options.get()))
                .thenAccept(_ -> {});
    }
}
