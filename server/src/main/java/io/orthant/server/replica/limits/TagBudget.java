package io.orthant.server.replica.limits;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.storage.TagKey;
import io.orthant.server.codec.Checksums;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.state.TagStager;
import io.orthant.server.replica.tags.TagChange;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.runtime.MemoryPool;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the heap of a node's tag names, which no checkpoint or eviction releases, by refusing writes that create tags (I8).
 */
public final class TagBudget {
    private static final Logger LOGGER = LoggerFactory.getLogger(TagBudget.class);

    /** An update with a name takes at least 4 bytes of a batch, and a replace stores the name twice. */
    private static final int MAX_BYTES_PER_BATCH_BYTE = 2 * (TagDictionary.NAME_OVERHEAD_BYTES / 4 + 1);

    private static final int COARSE_BOUND_DIVISOR = 8;

    /** A node that lags can exceed its limit, and a rebuilt node must hold the result. */
    private static final int SNAPSHOT_LIMIT_FACTOR = 3;

    /** For writes that may exceed the limit. Applying and checkpointing them needs heap too, which a small heap lacks at 200%. */
    private static final int RECOVERY_LIMIT_PERCENT = 150;

    /** Returns the heap that a name adds, which is 0 if it is not new. */
    private interface NameCost {
        long getByteCount(byte[] bytes, int offset, int length);
    }

    private final MemoryPool pool;
    private final long limitBytes;
    private final TagDictionary dictionary;
    private long usedBytes;

    /** For the entries that this node has proposed, and that {@link #usedBytes} does not reflect yet. */
    private long reservedBytes;

    private long releasedBytes;
    private boolean hasLoggedRefusal;

    public TagBudget(MemoryPool pool, TagDictionary dictionary) {
        this.dictionary = dictionary;
        this.pool = pool;
        limitBytes = pool.getMaxBytes();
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

    /** Returns the heap that the names of a restore, or the masks of a replace, may take. */
    long getFreeRecoveryBytes() {
        return Math.max(0, limitBytes * RECOVERY_LIMIT_PERCENT / 100 - usedBytes);
    }

    public long getReservedBytes() {
        return reservedBytes;
    }

    public boolean isHalfFull() {
        return usedBytes > limitBytes / 2;
    }

    public boolean admitsReplica() {
        return usedBytes < SNAPSHOT_LIMIT_FACTOR * limitBytes;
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
                    "Refused a write because of too many tags on a member of its range: on this node, tag names take {} of {} bytes; drop tags, or raise the heap of all nodes",
                    usedBytes,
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
            long allowedBytes = Math.min(shareBytes, freeBytes / 2);
            long spareBytes = allowedBytes - reservedBytes;
            long maxBytes = (long) batch.length * MAX_BYTES_PER_BATCH_BYTE;
            // The first bound takes no time, but a backlog of batches with it would leave the rest to the lookups,
            // which slow down the loop.
            if (reservedBytes + maxBytes > allowedBytes / COARSE_BOUND_DIVISOR && spareBytes > 0) {
                boolean hasCopies =
                        !operation.isUpdate() || !view.tagVersions().staged().isEmpty();
                maxBytes = (hasCopies ? 2 : 1) * computeMaxNameBytes(batch);
            }
            if (maxBytes <= spareBytes) {
                return maxBytes;
            }
        }
        if (operation instanceof Operation.ChangeTags(TagStep.StageMembers _)) {
            return countNewBytes(operation, view, freeBytes, this::getNewCopyBytes);
        }
        long copyCount = operation instanceof Operation.ChangeTags ? 2 : 1;
        return countNewBytes(
                operation,
                view,
                freeBytes,
                (bytes, offset, length) -> copyCount * getNewNameBytes(bytes, offset, length));
    }

    /**
     * Returns whether the masks that the removals of {@code operation} create for staged replaces take at most {@code
     * freeRecoveryBytes}. Those of existing tags have no other limit, so that removals go on at the limits for new tags.
     */
    public boolean admitsMasks(Operation operation, ReadView view, long freeRecoveryBytes) {
        byte[] batch = operation.findBatch();
        if (!operation.isUpdate()
                || batch == null
                || view.tagVersions().staged().isEmpty()
                || (long) batch.length * MAX_BYTES_PER_BATCH_BYTE <= freeRecoveryBytes) {
            return true;
        }
        return countNewBytes(batch, freeRecoveryBytes, update -> getMaskBytes(update, view, this::getNewNameBytes))
                <= freeRecoveryBytes;
    }

    /** Takes each name of {@code batch} for new. That is ten times as fast as looking them up. */
    private static long computeMaxNameBytes(byte[] batch) {
        long byteCount = 0;
        for (UpdateBatch.Cursor update = UpdateBatch.wrap(batch).openCursor(); update.next(); ) {
            byteCount += TagDictionary.NAME_OVERHEAD_BYTES + (long) update.getTagLength();
        }
        return byteCount;
    }

    /** A name is not new if the node has the tag or its staged copy. */
    private long getNewNameBytes(byte[] bytes, int offset, int length) {
        return dictionary.isReferenced(bytes, offset, length) || hasStagedName(bytes, offset, length)
                ? 0
                : TagDictionary.NAME_OVERHEAD_BYTES + (long) length;
    }

    /** Returns the cost of a staged copy, and of the tag that its switch creates. */
    private long getNewCopyBytes(byte[] bytes, int offset, int length) {
        return hasStagedName(bytes, offset, length)
                ? 0
                : TagDictionary.NAME_OVERHEAD_BYTES + length + getNewNameBytes(bytes, offset, length);
    }

    private boolean hasStagedName(byte[] bytes, int offset, int length) {
        byte[] stagedName = TagKey.of(bytes, offset, length).toStagedKey().getName();
        return dictionary.isReferenced(stagedName, 0, stagedName.length);
    }

    /** Returns the cost of the sets that {@link TagStager} needs for {@code update}. */
    private static long getMaskBytes(UpdateBatch.Cursor update, ReadView view, NameCost cost) {
        long byteCount = 0;
        for (TagChange change : view.tagVersions().staged()) {
            for (String set : TagStager.listRecordingSets(change, update)) {
                byte[] name = set.getBytes(StandardCharsets.UTF_8);
                byteCount += cost.getByteCount(name, 0, name.length);
            }
        }
        return byteCount;
    }

    private static long countNewBytes(Operation operation, ReadView view, long freeBytes, NameCost cost) {
        byte[] batch = operation.findBatch();
        if (batch != null) {
            return countNewBytes(batch, freeBytes, update -> {
                boolean createsTag = update.getKind().addsMembers() || update.getKind() == UpdateBatch.Kind.CLEAR;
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

    public void updateUsage() {
        usedBytes = dictionary.getReferencedBytes();
        pool.setUsedBytes(usedBytes);
        hasLoggedRefusal &= isHalfFull();
        reservedBytes -= releasedBytes;
        releasedBytes = 0;
    }
}
