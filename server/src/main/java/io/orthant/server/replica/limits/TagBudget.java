package io.orthant.server.replica.limits;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagNameUsage;
import io.orthant.server.codec.Checksums;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.state.TagStager;
import io.orthant.server.replica.tags.TagChange;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.runtime.Environment;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the heap of a node's tag names and of its ranges' references to them, which no checkpoint or eviction releases, by refusing
 * writes that create tags, and splits (I8). Names and references each have the limit for themselves.
 */
public final class TagBudget {
    private static final Logger LOGGER = LoggerFactory.getLogger(TagBudget.class);

    /** Even the smallest heap holds 80,000 tags. */
    private static final long MIN_LIMIT_BYTES = 16 << 20;

    /** An update with a name takes at least 4 bytes of a batch, and a replace stores the name twice. */
    private static final int MAX_BYTES_PER_BATCH_BYTE = 2 * (TagNameUsage.OVERHEAD_BYTES / 4 + 1);

    /** A node that lags can exceed its limit, and a rebuilt or restored node must hold the result. */
    private static final int SNAPSHOT_LIMIT_FACTOR = 3;

    private static final int MAX_REFERENCE_BYTES_PER_BATCH_BYTE = TagNameUsage.REFERENCE_BYTES / 4 + 1;

    /** Returns the heap that a name adds, which is 0 if it is not new. */
    private interface NameCost {
        long getByteCount(byte[] bytes, int offset, int length);
    }

    private final long limitBytes;
    private final BackgroundMeasurement measurement = new BackgroundMeasurement();
    private long usedBytes;
    private long referenceBytes;
    private long measuredBytes;

    /** {@link TagNameUsage#getCreatedBytes} when {@link #measuredBytes} was current. */
    private long measuredCreatedBytes = TagNameUsage.getCreatedBytes();

    /** For the entries that this node has proposed, and that {@link #usedBytes} does not reflect yet. */
    private long reservedBytes;

    private long releasedBytes;
    private boolean hasLoggedRefusal;

    public TagBudget(long heapBytes) {
        limitBytes = Math.max(heapBytes / 6, MIN_LIMIT_BYTES);
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    long getFreeBytes() {
        return Math.max(0, limitBytes - usedBytes);
    }

    public long getFreeReferenceBytes() {
        return Math.max(0, limitBytes - referenceBytes);
    }

    /** Returns the heap that the names and references of a snapshot or a restore may take. */
    long getFreeRecoveryBytes() {
        return Math.max(0, SNAPSHOT_LIMIT_FACTOR * limitBytes - usedBytes - referenceBytes);
    }

    public long getReservedBytes() {
        return reservedBytes;
    }

    public boolean isHalfFull() {
        return Math.max(usedBytes, referenceBytes) > limitBytes / 2;
    }

    public boolean admitsReplica() {
        return getFreeRecoveryBytes() > 0;
    }

    public void reserveBytes(long byteCount) {
        reservedBytes += byteCount;
    }

    /** Takes effect with the next {@link #updateUsage}, which sees what the entry has created. */
    public void releaseBytes(long byteCount) {
        releasedBytes += byteCount;
    }

    public void recordRefusal() {
        if (!hasLoggedRefusal) {
            hasLoggedRefusal = true;
            LOGGER.warn(
                    "Refused a write or a split because of too many tags on a member of its range: on this node, tag names take {} bytes and the ranges' references to them {}, of {} each; drop tags, or raise the heap of all nodes",
                    usedBytes,
                    referenceBytes,
                    limitBytes);
        }
    }

    /**
     * Returns an upper bound of the heap of the names that {@code operation} creates. If the result and the reservations
     * exceed {@code shareBytes} or half of {@code freeBytes}, it counts only names that are new; it stops counting above {@code freeBytes}.
     */
    public long estimateNewBytes(Operation operation, ReadView view, long freeBytes, long shareBytes) {
        byte[] batch = operation.findBatch();
        if (batch != null) {
            long maxBytes = (long) batch.length * MAX_BYTES_PER_BATCH_BYTE;
            if (reservedBytes + maxBytes <= Math.min(shareBytes, freeBytes / 2)) {
                return maxBytes;
            }
        }
        long copyCount = operation instanceof Operation.ChangeTags ? 2 : 1;
        return countNewBytes(
                operation,
                view,
                freeBytes,
                (bytes, offset, length) -> copyCount * getNewNameBytes(bytes, offset, length));
    }

    /** Returns whether the references that {@code operation} adds to {@code view} take at most {@code freeBytes}. */
    public static boolean admitsReferences(Operation operation, ReadView view, long freeBytes) {
        byte[] batch = operation.findBatch();
        if (batch != null && (long) batch.length * MAX_REFERENCE_BYTES_PER_BATCH_BYTE <= freeBytes) {
            return true;
        }
        return countNewBytes(operation, view, freeBytes, createReferenceCost(view)) <= freeBytes;
    }

    /**
     * Returns whether the masks that the removals of {@code operation} create for staged replaces take at most {@code
     * freeRecoveryBytes}. Those of existing tags have no other limit, so that removals go on at the limits for new tags.
     */
    public static boolean admitsMasks(Operation operation, ReadView view, long freeRecoveryBytes) {
        byte[] batch = operation.findBatch();
        if (!operation.isUpdate()
                || batch == null
                || view.tagVersions().staged().isEmpty()
                || (long) batch.length * MAX_BYTES_PER_BATCH_BYTE <= freeRecoveryBytes) {
            return true;
        }
        NameCost referenceCost = createReferenceCost(view);
        NameCost cost = (bytes, offset, length) ->
                getNewNameBytes(bytes, offset, length) + referenceCost.getByteCount(bytes, offset, length);
        return countNewBytes(batch, freeRecoveryBytes, update -> getMaskBytes(update, view, cost)) <= freeRecoveryBytes;
    }

    private static long getNewNameBytes(byte[] bytes, int offset, int length) {
        return TagNameUsage.isStored(bytes, offset, length) ? 0 : TagNameUsage.OVERHEAD_BYTES + (long) length;
    }

    private static NameCost createReferenceCost(ReadView view) {
        return (bytes, offset, length) ->
                view.leasedData() != null && TagNameUsage.isReferenced(view.data(), bytes, offset, length)
                        ? 0
                        : TagNameUsage.REFERENCE_BYTES;
    }

    /** Returns the cost of the mask that {@link TagStager} needs for {@code update}, or 0 if it needs none. */
    private static long getMaskBytes(UpdateBatch.Cursor update, ReadView view, NameCost cost) {
        for (TagChange change : view.tagVersions().staged()) {
            if (TagStager.masksRemoval(change, update)) {
                byte[] name = change.getMaskTag(update.getTag()).getBytes(StandardCharsets.UTF_8);
                return cost.getByteCount(name, 0, name.length);
            }
        }
        return 0;
    }

    private static long countNewBytes(Operation operation, ReadView view, long freeBytes, NameCost cost) {
        byte[] batch = operation.findBatch();
        if (batch != null) {
            return countNewBytes(batch, freeBytes, update -> {
                boolean createsTag =
                        update.getKind() == UpdateBatch.Kind.ADD || update.getKind() == UpdateBatch.Kind.CLEAR;
                long maskBytes = getMaskBytes(update, view, cost);
                long nameBytes = createsTag || maskBytes > 0
                        ? cost.getByteCount(batch, update.getTagOffset(), update.getTagLength())
                        : 0;
                return nameBytes == 0 ? 0 : Math.max(nameBytes, maskBytes);
            });
        }
        if (operation instanceof Operation.ChangeTags(TagStep.Stage stage)
                && (stage.operation() instanceof TagOperation.Save
                        || stage.operation() instanceof TagOperation.Replace)) {
            return stage.operation().targets().names().stream()
                    .map(name -> name.getBytes(StandardCharsets.UTF_8))
                    .mapToLong(name -> cost.getByteCount(name, 0, name.length))
                    .sum();
        }
        return 0;
    }

    private static long countNewBytes(byte[] batch, long freeBytes, ToLongFunction<UpdateBatch.Cursor> cost) {
        IntObjectMap<Boolean> nameChecksums = new IntObjectHashMap<>();
        long byteCount = 0;
        for (UpdateBatch.Cursor update = UpdateBatch.wrap(batch).openCursor();
                byteCount <= freeBytes && update.next(); ) {
            int offset = update.getTagOffset();
            int length = update.getTagLength();
            long nameBytes = cost.applyAsLong(update);
            if (nameBytes > 0
                    && nameChecksums.put(Checksums.computeCrc32c(ByteBuffer.wrap(batch, offset, length)), Boolean.TRUE)
                            == null) {
                byteCount += nameBytes;
            }
        }
        return byteCount;
    }

    /** The names of one version of a range; see {@link TagNameUsage}. */
    public record Usage(long maxNameBytes, long referenceBytes, int dropCount, boolean hasPurgeableNames) {
        public static Usage of(RangeVersion version) {
            return new Usage(
                    TagNameUsage.getMaxBytes(version),
                    TagNameUsage.getReferenceBytes(version),
                    TagNameUsage.getDropCount(version),
                    TagNameUsage.hasPurgeableNames(version));
        }
    }

    /** @param retainVersions returns the replicas' versions for a measurement, which releases them */
    public void updateUsage(Environment environment, List<Usage> usages, Supplier<List<RangeVersion>> retainVersions) {
        long unsharedBytes = 0;
        long dropCount = 0;
        referenceBytes = 0;
        for (Usage usage : usages) {
            unsharedBytes += usage.maxNameBytes;
            referenceBytes += usage.referenceBytes;
            dropCount += usage.dropCount;
        }
        long createdBytes = TagNameUsage.getCreatedBytes();
        if (unsharedBytes <= limitBytes / 2) {
            measuredBytes = unsharedBytes;
            measuredCreatedBytes = createdBytes;
            hasLoggedRefusal = false;
        } else {
            measurement.startIfDue(
                    environment,
                    List.of(unsharedBytes, dropCount),
                    () -> {
                        List<RangeVersion> versions = retainVersions.get();
                        return () -> measureAndRelease(versions);
                    },
                    distinctBytes -> {
                        measuredBytes = distinctBytes;
                        measuredCreatedBytes = createdBytes;
                    });
        }
        usedBytes = Math.min(unsharedBytes, measuredBytes + createdBytes - measuredCreatedBytes);
        reservedBytes -= releasedBytes;
        releasedBytes = 0;
    }

    private static long measureAndRelease(List<RangeVersion> versions) {
        long byteCount = TagNameUsage.countDistinctBytes(versions);
        versions.forEach(RangeVersion::release);
        return byteCount;
    }
}
