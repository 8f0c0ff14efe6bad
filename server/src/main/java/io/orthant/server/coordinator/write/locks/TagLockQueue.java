package io.orthant.server.coordinator.write.locks;

import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.tags.Admission;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagOperationRegistry;
import io.orthant.server.replica.tags.TagOperationRegistry.OpenOperation;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * On the leader of the first range, answers a {@link TagStep.Begin} that must not reach the log: a copy of one that was
 * admitted, one that would keep an earlier operation from its locks, or one beyond the limit of {@link PendingTagRecords}. It grants no lock, so losing its state with the
 * leadership is safe. Runs on the event loop.
 */
public final class TagLockQueue {
    /** A waiter keeps its position for this long after its last poll. */
    private static final long WAITER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A waiting coordinator pauses for at most 128 ms between polls. */
    private static final long MIN_PRECEDENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A poll takes one round trip at first, and several once it also checks the blocking operation. */
    private static final int POLL_INTERVAL_FACTOR = 3;

    /** A further operation polls without a position in the queue (I8). */
    private static final int MAX_WAITER_COUNT = 256;

    /** An operation without a position stores no comparisons, so it yields only to the oldest waiters with precedence. Each becomes one of them. */
    private static final int MAX_UNSTORED_COMPARISON_COUNT = 8;

    private static final long MAX_WAITER_BYTES = 4 << 20;
    private static final int MAX_ADMISSION_COUNT = 4_096;

    private static final class Waiter {
        final TagOperation operation;
        final long byteCount;
        final long recordBytes;

        /** The last operation that was admitted before this one was first blocked. */
        final long lastEarlierId;

        /** The results of {@link #mustYieldTo} by attempt ID. Only earlier waiters are keys, so fewer than {@code MAX_WAITER_COUNT}. */
        final Map<Long, Boolean> conflictsByAttemptId = new HashMap<>();

        /** The oldest conflicting operation up to {@code lastEarlierId} at the last check: 0 if none, -1 before the first check. */
        long earlierBlockingId = -1;

        long lastPollNanos;
        long precedenceNanos = MIN_PRECEDENCE_NANOS;

        Waiter(TagOperation operation, long lastEarlierId) {
            this.operation = operation;
            this.lastEarlierId = lastEarlierId;
            byteCount = operation.estimateEncodedBytes();
            recordBytes = PendingTagRecords.estimateBytes(operation);
        }

        /** Compares each open operation at most once, since none with an ID up to {@code lastEarlierId} can open later. */
        boolean waitsForEarlierOperation(TagOperationRegistry registry) {
            if (earlierBlockingId != 0 && !registry.openOperations().containsKey(earlierBlockingId)) {
                earlierBlockingId = findBlockingId(
                        operation, registry.openOperations().subMap(earlierBlockingId, false, lastEarlierId, true));
            }
            return earlierBlockingId != 0;
        }

        void recordPoll(long now) {
            precedenceNanos = Math.max(precedenceNanos, POLL_INTERVAL_FACTOR * (now - lastPollNanos));
            lastPollNanos = now;
        }

        /** Returns whether the next poll is overdue, so that the waiter must not block other operations. */
        boolean isOverdue(long now) {
            return now - lastPollNanos > precedenceNanos;
        }
    }

    private final EventLoop loop;
    private final PendingTagRecords pendingRecords;

    /** In order of arrival. */
    private final Map<Long, Waiter> waitersByAttemptId = new LinkedHashMap<>();

    private final LinkedHashMap<Long, Long> operationIdsByAttemptId = new LinkedHashMap<>();

    public TagLockQueue(EventLoop loop, PendingTagRecords pendingRecords) {
        this.pendingRecords = pendingRecords;
        this.loop = loop;
    }

    /** Returns the reply to {@code step}, or null if the step must be proposed. */
    public @Nullable Admission interceptStep(TagStep step, ReadView view) {
        TagOperationRegistry registry = view.tagRegistry();
        long now = loop.getNanoTime();
        waitersByAttemptId.values().removeIf(waiter -> now - waiter.lastPollNanos > WAITER_TIMEOUT_NANOS);
        if (step instanceof TagStep.Expire expire) {
            observeExpiry(expire);
        }
        if (!(step instanceof TagStep.Begin begin)) {
            return null;
        }
        Waiter polledWaiter = waitersByAttemptId.get(begin.attemptId());
        if (polledWaiter != null) {
            polledWaiter.recordPoll(now);
        }
        Long operationId = operationIdsByAttemptId.get(begin.attemptId());
        if (operationId != null) {
            // To its sender, this is a delayed copy of the first reply.
            return new Admission(Admission.Status.ADMITTED, operationId);
        }
        if (continuesOpenOperation(begin, registry)) {
            return null;
        }
        if (overtakesWaiter(begin, polledWaiter, view)) {
            return new Admission(
                    Admission.Status.BLOCKED, findBlockingId(begin.operation(), registry.openOperations()));
        }
        if (pendingRecords.admitsOperation(PendingTagRecords.estimateBytes(begin.operation()), view)) {
            return null;
        }
        return new Admission(
                Admission.Status.BLOCKED,
                registry.openOperations().isEmpty()
                        ? 0
                        : registry.openOperations().firstKey());
    }

    /** Takes the reply to each {@code Begin}, whether intercepted or applied. */
    public void recordAdmission(TagStep.Begin begin, Admission admission, TagOperationRegistry registry) {
        if (admission.status() != Admission.Status.BLOCKED) {
            waitersByAttemptId.remove(begin.attemptId());
            if (admission.status() == Admission.Status.ADMITTED) {
                operationIdsByAttemptId.put(begin.attemptId(), admission.operationId());
                if (operationIdsByAttemptId.size() > MAX_ADMISSION_COUNT) {
                    operationIdsByAttemptId.pollFirstEntry();
                }
            }
            return;
        }
        if (isFull() && !waitersByAttemptId.containsKey(begin.attemptId())) {
            waitersByAttemptId.values().removeIf(waiter -> waiter.isOverdue(loop.getNanoTime()));
        }
        Waiter waiter = waitersByAttemptId.computeIfAbsent(
                begin.attemptId(), _ -> isFull() ? null : new Waiter(begin.operation(), registry.lastId()));
        if (waiter != null) {
            waiter.lastPollNanos = loop.getNanoTime();
        }
    }

    private void observeExpiry(TagStep.Expire expire) {
        if (expire.renewalCount() >= 0) {
            // The coordinator may have missed its admission, and then needs a new operation.
            operationIdsByAttemptId.values().removeIf(operationId -> operationId == expire.operationId());
            return;
        }
        // A large operation polls the state of the one that blocks it, instead of repeating its Begin.
        waitersByAttemptId.forEach((attemptId, waiter) -> {
            if (expire.equals(TagStep.Expire.createPoll(expire.operationId(), attemptId))) {
                waiter.recordPoll(loop.getNanoTime());
            }
        });
    }

    /** Returns whether {@code begin} may join or supersede an operation that a waiter waits for. */
    private static boolean continuesOpenOperation(TagStep.Begin begin, TagOperationRegistry registry) {
        TagStep.RequestId request = begin.requestId();
        return registry.openOperations().values().stream()
                .filter(open -> open.state() == TagOperationRegistry.State.UNDECIDED)
                .map(OpenOperation::begin)
                .anyMatch(open -> open.attemptId() == begin.attemptId()
                        || (request != null
                                && open.requestId() != null
                                && open.requestId().producerId().equals(request.producerId())));
    }

    /**
     * A waiter takes precedence only once the operations before it have ended, since one of them may run for hours.
     * For the same reason, it has none while {@link PendingTagRecords} refuses it.
     */
    private boolean overtakesWaiter(TagStep.Begin begin, @Nullable Waiter polledWaiter, ReadView view) {
        Map<Long, Boolean> conflictsByAttemptId =
                polledWaiter == null ? new HashMap<>() : polledWaiter.conflictsByAttemptId;
        boolean isBeyondCapacity = polledWaiter == null && isFull();
        for (Map.Entry<Long, Waiter> entry : waitersByAttemptId.entrySet()) {
            if (entry.getKey() == begin.attemptId()
                    || (isBeyondCapacity && conflictsByAttemptId.size() == MAX_UNSTORED_COMPARISON_COUNT)) {
                return false;
            }
            Waiter waiter = entry.getValue();
            // The comparison of the two operations comes last, since it takes time in proportion to their names.
            if (!waiter.isOverdue(loop.getNanoTime())
                    && pendingRecords.admitsOperation(waiter.recordBytes, view)
                    && !waiter.waitsForEarlierOperation(view.tagRegistry())
                    && conflictsByAttemptId.computeIfAbsent(
                            entry.getKey(), _ -> mustYieldTo(begin.operation(), waiter.operation))) {
                return true;
            }
        }
        return false;
    }

    private static boolean mustYieldTo(TagOperation later, TagOperation earlier) {
        // Writers of the same tags cannot overlap, so the locks fall free after each. An order would only leave
        // them idle.
        return earlier.conflictsWith(later) && !earlier.targets().equals(later.targets());
    }

    /** Returns the ID of the oldest of {@code openOperations} that conflicts with {@code operation}, or 0. */
    private static long findBlockingId(TagOperation operation, NavigableMap<Long, OpenOperation> openOperations) {
        return openOperations.values().stream()
                .filter(open -> open.begin().operation().conflictsWith(operation))
                .mapToLong(OpenOperation::operationId)
                .findFirst()
                .orElse(0);
    }

    private boolean isFull() {
        return waitersByAttemptId.size() >= MAX_WAITER_COUNT
                || waitersByAttemptId.values().stream()
                                .mapToLong(waiter -> waiter.byteCount)
                                .sum()
                        >= MAX_WAITER_BYTES;
    }
}
