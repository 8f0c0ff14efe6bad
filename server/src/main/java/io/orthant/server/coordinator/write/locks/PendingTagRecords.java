package io.orthant.server.coordinator.write.locks;

import io.orthant.server.replica.range.LocalReplica.WriteCallback;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagOperationRegistry;
import io.orthant.server.replica.tags.TagRecord;
import io.orthant.server.replica.tags.TagVersions;
import io.orthant.server.trace.Trace;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * On the leader of the first range, bounds the records that every range keeps in {@link TagVersions} until the oldest open
 * operation ends (I8). Small operations have the limit for themselves, so that large drops do not block saves. Runs on the event loop.
 */
public final class PendingTagRecords {
    private static final int HEAP_DIVISOR = 16;

    /** A replace may split ranges, whose halves then both keep the records. */
    private static final int MIN_REPLICA_COUNT = 16;

    private static final long MIN_LIMIT_BYTES = 64 << 10;

    /** A boxed ID and its list element. */
    private static final int OPERATION_BYTES = 32;

    /** A record and its node. The name counts too, since each range's image has a copy. */
    private static final int RECORD_BYTES = 64;

    private static final int MAX_SMALL_OPERATION_BYTES = 1024;

    private final long heapBytes;
    private final LocalReplicas replicas;

    /** The operations whose {@code Begin} may be in the log and is not applied yet. */
    private long proposedLargeBytes;

    /** The immutable state from which the two sums were computed. Weak, since a former leader never replaces it. */
    private WeakReference<TagVersions> summedVersions = new WeakReference<>(null);

    private WeakReference<TagOperationRegistry> summedRegistry = new WeakReference<>(null);
    private long pendingLargeBytes;
    private long pendingSmallBytes;

    public PendingTagRecords(long heapBytes, LocalReplicas replicas) {
        this.heapBytes = heapBytes;
        this.replicas = replicas;
    }

    /** Returns whether an operation with {@code recordBytes}, from {@link #estimateBytes}, may begin. It may exceed the limit by its own size. */
    boolean admitsOperation(long recordBytes, ReadView firstRange) {
        boolean isLarge = isLarge(recordBytes);
        updatePendingBytes(firstRange.tagVersions(), firstRange.tagRegistry());
        int replicaCount = Math.max(replicas.getReplicas().size(), MIN_REPLICA_COUNT);
        return (isLarge ? pendingLargeBytes + proposedLargeBytes : pendingSmallBytes)
                < Math.max(heapBytes / HEAP_DIVISOR / replicaCount, MIN_LIMIT_BYTES);
    }

    /** Counts a proposed operation until the result forwards its outcome to {@code callback}. The registry's limit on open operations bounds the small ones. */
    public WriteCallback reserveOperation(TagOperation operation, WriteCallback callback) {
        long byteCount = estimateBytes(operation);
        long reservedBytes = isLarge(byteCount) ? byteCount : 0;
        proposedLargeBytes += reservedBytes;
        return new WriteCallback() {
            @Override
            public Trace getTrace() {
                return callback.getTrace();
            }

            @Override
            public void onOutcome(Outcome outcome, long count) {
                proposedLargeBytes -= reservedBytes;
                callback.onOutcome(outcome, count);
            }
        };
    }

    /** Scans the records only after a change, since each poll checks every earlier waiter. */
    private void updatePendingBytes(TagVersions versions, TagOperationRegistry registry) {
        if (summedVersions.refersTo(versions) && summedRegistry.refersTo(registry)) {
            return;
        }
        long[] byteCounts = streamPendingBytes(versions, registry).toArray();
        pendingLargeBytes =
                LongStream.of(byteCounts).filter(PendingTagRecords::isLarge).sum();
        pendingSmallBytes = LongStream.of(byteCounts).sum() - pendingLargeBytes;
        summedVersions = new WeakReference<>(versions);
        summedRegistry = new WeakReference<>(registry);
    }

    /** Returns the bytes per range of each operation after the oldest open one, whose own records wait for no other. */
    private static LongStream streamPendingBytes(TagVersions versions, TagOperationRegistry registry) {
        if (registry.openOperations().isEmpty()) {
            return LongStream.empty();
        }
        long oldestId = registry.openOperations().firstKey();
        Map<Long, Long> bytesById = new HashMap<>();
        versions.resolvedIds().stream()
                .filter(operationId -> operationId > oldestId)
                .forEach(operationId -> bytesById.put(operationId, (long) OPERATION_BYTES));
        for (TagRecord entry : versions.records()) {
            bytesById.computeIfPresent(
                    entry.operationId(), (_, byteCount) -> byteCount + RECORD_BYTES + entry.getLength());
        }
        registry.openOperations()
                .tailMap(oldestId, false)
                .forEach((operationId, open) ->
                        bytesById.put(operationId, estimateBytes(open.begin().operation())));
        return bytesById.values().stream().mapToLong(Long::longValue);
    }

    static long estimateBytes(TagOperation operation) {
        return OPERATION_BYTES
                + operation
                        .targets()
                        .streamStrings()
                        .mapToLong(name -> RECORD_BYTES + (long) name.length())
                        .sum();
    }

    private static boolean isLarge(long operationBytes) {
        return operationBytes > MAX_SMALL_OPERATION_BYTES;
    }
}
