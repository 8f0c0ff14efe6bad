package io.orthant.server.replica.limits;

import io.orthant.bitmap.names.TagDictionary;
import io.orthant.server.runtime.MemoryPool;
import io.orthant.server.runtime.MemoryPools;
import io.orthant.server.runtime.MemoryUse;

/** Bounds the heap of logs and deltas until a checkpoint releases it, and of producer tables until they expire (I8). */
public final class MemoryBudget {
    /** About 3,000 scattered pairs, or under a millisecond on the loop. */
    public static final int SMALL_ENTRY_BYTES = 64 << 10;

    /** Each checkpoint rewrites a delta file, so half of this doubled their CPU time (journal/bulk-pacing.md). */
    private static final long SMALL_HEAP_CHECKPOINT_BYTES = 64 << 20;

    private final MemoryPool logMemory;
    private final MemoryPool retainedMemory;
    private final MemoryPool spillMemory;
    /** Of the log's pool. Its thresholds are fractions of this. */
    private final long limitBytes;

    private final ProducerBudget producerBudget;
    private final TagBudget tagBudget;
    private final DeltaBudget deltaBudget;
    private final DiskSpace diskSpace;
    private final LimitExchange limitExchange = new LimitExchange(this);
    private long stalledBytes;

    public MemoryBudget(MemoryPools memory, TagDictionary tagDictionary) {
        logMemory = memory.getPool(MemoryUse.LOG);
        retainedMemory = memory.getPool(MemoryUse.RETAINED_LOG);
        spillMemory = memory.getPool(MemoryUse.LOG_SPILL);
        limitBytes = logMemory.getMaxBytes();
        diskSpace = new DiskSpace(memory.getHeapBytes());
        producerBudget = new ProducerBudget(memory.getPool(MemoryUse.PRODUCERS));
        tagBudget = new TagBudget(memory.getPool(MemoryUse.TAG_NAMES), tagDictionary);
        deltaBudget = new DeltaBudget(getBulkLimit());
    }

    public DeltaBudget getDeltaBudget() {
        return deltaBudget;
    }

    /** The usage above which checkpoints run. A restart replays this much. */
    public long getCheckpointThreshold() {
        return Math.max(limitBytes / 4, Math.min(limitBytes / 2, SMALL_HEAP_CHECKPOINT_BYTES));
    }

    /** For the checkpointed entries that are kept for lagging members. */
    public MemoryPool getRetainedMemory() {
        return retainedMemory;
    }

    /** The entries that one range may have waiting: enough to keep the followers' disks busy. */
    public long getUnappliedLimit() {
        return Math.clamp(limitBytes / 32, 1 << 20, 16 << 20);
    }

    public ProducerBudget getProducerBudget() {
        return producerBudget;
    }

    public TagBudget getTagBudget() {
        return tagBudget;
    }

    /** For the trimmed entries that wait for their write to a {@code LogSpill}. */
    public MemoryPool getSpillMemory() {
        return spillMemory;
    }

    public LimitExchange getLimitExchange() {
        return limitExchange;
    }

    /** The encoded size of the open operations on whole tags, above which a large one waits. Each image of the first range has them. */
    public long getOpenOperationLimit() {
        return limitBytes / 16;
    }

    public long getUsedBytes() {
        return logMemory.getUsedBytes();
    }

    public void setUsedBytes(long usedBytes) {
        logMemory.setUsedBytes(usedBytes);
    }

    /** @param stalledBytes the part of the used bytes in entries that wait for a commit, in ranges that make none */
    public void setStalledBytes(long stalledBytes) {
        this.stalledBytes = stalledBytes;
    }

    /** Returns whether so much memory waits in ranges without commits that only ranges with commits may add to it. */
    public boolean exceedsStalledLimit() {
        return stalledBytes > limitBytes / 8;
    }

    public DiskSpace getDiskSpace() {
        return diskSpace;
    }

    /** Reserves for an entry that this node proposes. Stalled entries cannot take the memory that bulk entries leave to small ones. */
    public boolean tryReserve(long byteCount, boolean isBulk) {
        long exemptBytes = isBulk
                ? (fitsBesideStalledEntries(byteCount) ? stalledBytes : 0)
                : Math.min(stalledBytes, limitBytes / 2);
        return tryReserve(byteCount, isBulk, getUsedBytes() - exemptBytes);
    }

    /**
     * Bulk entries that were admitted before a stall was noticed take up to 7/24 of the heap, and small entries are admitted
     * up to 3/8. The limit lies between the two.
     */
    private boolean fitsBesideStalledEntries(long byteCount) {
        return getUsedBytes() + byteCount <= 2 * getBulkLimit();
    }

    /**
     * Reserves for a follower's entries, which their leader has admitted. They wait only for memory that a checkpoint will release. Stalled entries
     * may themselves be waiting for the sender's budget, and the leaders' budgets bound them.
     */
    public boolean tryReserve(long byteCount) {
        return tryReserve(byteCount, byteCount > SMALL_ENTRY_BYTES, getUsedBytes() - stalledBytes);
    }

    /** Bulk entries are refused first, so that an import does not stall the update stream. */
    private boolean tryReserve(long byteCount, boolean isBulk, long countedBytes) {
        if (byteCount > 0 && countedBytes > (isBulk ? getBulkLimit() : limitBytes)) {
            return false;
        }
        logMemory.addBytes(byteCount);
        return true;
    }

    private long getBulkLimit() {
        return limitBytes * 2 / 3;
    }
}
