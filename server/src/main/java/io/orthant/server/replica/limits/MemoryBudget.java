package io.orthant.server.replica.limits;

import io.orthant.bitmap.names.TagDictionary;

/** Bounds the heap of logs and deltas until a checkpoint releases it, and of producer tables until they expire (I8). */
public final class MemoryBudget {
    /** About 3,000 scattered pairs, or under a millisecond on the loop. */
    public static final int SMALL_ENTRY_BYTES = 64 << 10;

    /** One batch of the write-ahead log, limited to 2 GiB, must hold all unsaved entries and all producer tables. */
    private static final long MAX_HEAP_BYTES = 4L << 30;

    /** Each checkpoint rewrites a delta file, so half of this doubled their CPU time (journal/bulk-pacing.md). */
    private static final long SMALL_HEAP_CHECKPOINT_BYTES = 64 << 20;

    private final long heapBytes;
    private final ProducerBudget producerBudget;
    private final TagBudget tagBudget;
    private final DeltaBudget deltaBudget;
    private final DiskSpace diskSpace;
    private final LimitExchange limitExchange = new LimitExchange(this);
    private long usedBytes;
    private long stalledBytes;

    public MemoryBudget(long heapBytes, TagDictionary tagDictionary) {
        this.heapBytes = Math.min(heapBytes, MAX_HEAP_BYTES);
        diskSpace = new DiskSpace(heapBytes);
        producerBudget = new ProducerBudget(heapBytes);
        tagBudget = new TagBudget(heapBytes, tagDictionary);
        deltaBudget = new DeltaBudget(this.heapBytes / 6);
    }

    public DeltaBudget getDeltaBudget() {
        return deltaBudget;
    }

    /** The usage above which checkpoints run. A restart replays this much. */
    public long getCheckpointThreshold() {
        return Math.max(heapBytes / 16, Math.min(heapBytes / 8, SMALL_HEAP_CHECKPOINT_BYTES));
    }

    /** The size of the checkpointed entries that are kept for lagging members. */
    public long getRetentionLimit() {
        return heapBytes / 16;
    }

    /** The entries that one range may have waiting: enough to keep the followers' disks busy. */
    public long getUnappliedLimit() {
        return Math.clamp(heapBytes / 128, 1 << 20, 16 << 20);
    }

    public ProducerBudget getProducerBudget() {
        return producerBudget;
    }

    public TagBudget getTagBudget() {
        return tagBudget;
    }

    /** The heap of the trimmed entries that may wait for their write to a {@code LogSpill}. */
    public long getUnwrittenSpillLimit() {
        return heapBytes / 4;
    }

    public LimitExchange getLimitExchange() {
        return limitExchange;
    }

    /** The encoded size of the open operations on whole tags, above which a large one waits. Each image of the first range has them. */
    public long getOpenOperationLimit() {
        return heapBytes / 64;
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    public void setUsedBytes(long usedBytes) {
        this.usedBytes = usedBytes;
    }

    /** @param stalledBytes the part of the used bytes in entries that wait for a commit, in ranges that make none */
    public void setStalledBytes(long stalledBytes) {
        this.stalledBytes = stalledBytes;
    }

    /** Returns whether so much memory waits in ranges without commits that only ranges with commits may add to it. */
    public boolean exceedsStalledLimit() {
        return stalledBytes > heapBytes / 32;
    }

    public DiskSpace getDiskSpace() {
        return diskSpace;
    }

    /** Reserves for an entry that this node proposes. Stalled entries cannot take the memory that bulk entries leave to small ones. */
    public boolean tryReserve(long byteCount, boolean isBulk) {
        long exemptBytes = isBulk
                ? (fitsBesideStalledEntries(byteCount) ? stalledBytes : 0)
                : Math.min(stalledBytes, heapBytes / 8);
        return tryReserve(byteCount, isBulk, usedBytes - exemptBytes);
    }

    /**
     * Bulk entries that were admitted before a stall was noticed take up to 7/24 of the heap, and small entries are admitted
     * up to 3/8. The limit lies between the two.
     */
    private boolean fitsBesideStalledEntries(long byteCount) {
        return usedBytes + byteCount <= heapBytes / 3;
    }

    /**
     * Reserves for a follower's entries, which their leader has admitted. They wait only for memory that a checkpoint will release. Stalled entries
     * may themselves be waiting for the sender's budget, and the leaders' budgets bound them.
     */
    public boolean tryReserve(long byteCount) {
        return tryReserve(byteCount, byteCount > SMALL_ENTRY_BYTES, usedBytes - stalledBytes);
    }

    /** Bulk entries are refused first, so that an import does not stall the update stream. */
    private boolean tryReserve(long byteCount, boolean isBulk, long countedBytes) {
        if (byteCount > 0 && countedBytes > heapBytes / (isBulk ? 6 : 4)) {
            return false;
        }
        usedBytes += byteCount;
        return true;
    }
}
