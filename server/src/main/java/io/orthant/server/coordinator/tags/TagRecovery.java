package io.orthant.server.coordinator.tags;

import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.tags.TagOperationRegistry.OpenOperation;
import io.orthant.server.runtime.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * On the leader of the first range, ends each operation whose coordinator has stopped renewing it: a committed one is
 * finished, any other is aborted. A wrong suspicion costs only a retry. Runs on the event loop.
 */
final class TagRecovery {
    static final long RENEWAL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Above an election, and below the default timeout of a request that waits for the locks. */
    private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(3);

    private record Observation(long renewalCount, long sinceNanos) {}

    private final EventLoop loop;
    private final LocalReplicas replicas;
    private final TagFinisher finisher;
    private final Map<Long, Observation> observations = new HashMap<>();
    private final Set<Long> finishingIds = new HashSet<>();

    TagRecovery(EventLoop loop, LocalReplicas replicas, TagFinisher finisher) {
        this.loop = loop;
        this.replicas = replicas;
        this.finisher = finisher;
    }

    void start() {
        loop.repeat(RENEWAL_PERIOD_NANOS, this::checkOperations);
    }

    private void checkOperations() {
        LocalReplica replica = replicas.findReplica(RangeDescriptor.toRangeId(0));
        if (replica == null || !replica.isLeader()) {
            observations.clear();
            return;
        }
        Map<Long, OpenOperation> operations = replica.getView().tagRegistry().openOperations();
        observations.keySet().retainAll(operations.keySet());
        operations.forEach((operationId, operation) -> checkOperation(operationId, operation.renewalCount()));
    }

    private void checkOperation(long operationId, long renewalCount) {
        Observation observation = observations.get(operationId);
        if (observation == null || observation.renewalCount() != renewalCount) {
            observations.put(operationId, new Observation(renewalCount, loop.getNanoTime()));
        } else if (loop.getNanoTime() - observation.sinceNanos() >= EXPIRY_NANOS && finishingIds.add(operationId)) {
            var _ = finisher.finishIfExpired(operationId, renewalCount, () -> TagFinisher.BACKGROUND)
                    .whenCompleteAsync((_, _) -> finishingIds.remove(operationId), loop);
        }
    }
}
