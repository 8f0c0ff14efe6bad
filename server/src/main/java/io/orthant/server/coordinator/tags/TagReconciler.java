package io.orthant.server.coordinator.tags;

import io.orthant.bitmap.expression.TagSet;
import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.TagRecordExpiry;
import io.orthant.server.replica.range.ViewLease;
import io.orthant.server.replica.tags.Admission;
import io.orthant.server.replica.tags.Decision;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Ends the operations that a range has lost. Queries of their tags fail, and their staged copies remain, until all ranges have a
 * {@code completedId} beyond them. Only a later operation spreads that, so the leader of a reconciled range runs an empty one.
 * The leader of the first range does the same after a drop, whose records expire only once the ranges know that it is complete.
 * Runs on the event loop.
 */
final class TagReconciler {
    /** All nodes send the same step, so those that run at the same time share one operation. */
    private static final TagStep.Begin EMPTY_DROP = new TagStep.Begin(0, new TagOperation.Drop(TagSet.EMPTY), null);

    /** No operation has ID 0, so this changes nothing, and returns the registry's {@code completedId}. */
    private static final TagStep.Expire READ_COMPLETED_ID = new TagStep.Expire(0, -1);

    private final EventLoop loop;
    private final LocalReplicas replicas;
    private final WriteCoordinator writes;
    private final TagFinisher finisher;
    private boolean isRunning;

    TagReconciler(EventLoop loop, LocalReplicas replicas, WriteCoordinator writes) {
        this.loop = loop;
        this.replicas = replicas;
        this.writes = writes;
        finisher = new TagFinisher(writes);
    }

    void start() {
        loop.repeat(TagRecovery.RENEWAL_PERIOD_NANOS, this::checkReplicas);
        loop.repeat(TimeUnit.MILLISECONDS.toNanos(TagRecordExpiry.CHECK_PERIOD_MILLIS), this::announceCompletedDrops);
    }

    private void announceCompletedDrops() {
        LocalReplica replica = replicas.findReplica(RangeDescriptor.toRangeId(0));
        if (replica == null || !replica.isLeader() || isRunning) {
            return;
        }
        ReadView view = replica.getView();
        if (view.tagRegistry().getCompletedId() > view.tagVersions().completedId()) {
            isRunning = true;
            var _ = replica.leaseView(0)
                    .thenComposeAsync(
                            lease -> hasUnannouncedDrop(lease) ? runEmptyOperation() : CompletableFuture.allOf(), loop)
                    .whenCompleteAsync((_, _) -> isRunning = false, loop);
        }
    }

    /** Closes {@code lease}. */
    private static boolean hasUnannouncedDrop(@Nullable ViewLease lease) {
        if (lease == null) {
            return false;
        }
        try (lease) {
            ReadView view = lease.getView();
            return TagRecordExpiry.findLastDropId(view.tagVersions(), view.data())
                    > view.tagVersions().completedId();
        }
    }

    private void checkReplicas() {
        long requiredId = replicas.getReplicas().stream()
                .filter(LocalReplica::isLeader)
                .mapToLong(replica -> getRequiredId(replica.getView()))
                .max()
                .orElse(0);
        if (requiredId > 0 && !isRunning) {
            isRunning = true;
            var _ = writes.applyTagStep(READ_COMPLETED_ID, TagFinisher.BACKGROUND)
                    .thenCompose(reply -> Decision.decode(reply).completedId() >= requiredId
                            ? runEmptyOperation()
                            : CompletableFuture.allOf())
                    .whenCompleteAsync((_, _) -> isRunning = false, loop);
        }
    }

    /** Returns the {@code completedId} that the range has yet to reach, or 0. */
    private static long getRequiredId(ReadView view) {
        long operationId = view.attributes().reconciledOperationId();
        return operationId > view.tagVersions().completedId()
                        && view.attributes().fence().isOpen()
                ? operationId
                : 0;
    }

    /** Once the operation is registered, {@link TagRecovery} repeats its resolution until every range has it. */
    private CompletableFuture<Void> runEmptyOperation() {
        return writes.applyTagStep(EMPTY_DROP, TagFinisher.BACKGROUND)
                .thenApply(Admission::decode)
                .thenCompose(admission -> admission.status() == Admission.Status.ADMITTED
                        ? finisher.abortOperation(admission.operationId())
                        : CompletableFuture.allOf());
    }
}
