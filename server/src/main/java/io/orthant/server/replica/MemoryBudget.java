package io.orthant.server.replica;

import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Bounds the heap of logs and deltas until a checkpoint releases it, and of producer tables until they expire (I8). */
final class MemoryBudget {
    /** One batch of the write-ahead log, limited to 2 GiB, must hold all unsaved entries and all producer tables. */
    private static final long MAX_HEAP_BYTES = 4L << 30;

    /** Each checkpoint rewrites a delta file, so half of this doubled their CPU time (journal/bulk-pacing.md). */
    private static final long SMALL_HEAP_CHECKPOINT_BYTES = 64 << 20;

    private final long heapBytes;
    private final ProducerBudget producerBudget;
    private final DeltaBudget deltaBudget;
    private long usedBytes;
    private boolean isDiskLow;
    private boolean isCheckingDisk;

    MemoryBudget(long heapBytes) {
        this.heapBytes = Math.min(heapBytes, MAX_HEAP_BYTES);
        producerBudget = new ProducerBudget(heapBytes);
        deltaBudget = new DeltaBudget(this.heapBytes / 6);
    }

    DeltaBudget getDeltaBudget() {
        return deltaBudget;
    }

    /** The usage above which checkpoints run. A restart replays this much. */
    long getCheckpointThreshold() {
        return Math.max(heapBytes / 16, Math.min(heapBytes / 8, SMALL_HEAP_CHECKPOINT_BYTES));
    }

    /** The size of the checkpointed entries that are kept for lagging members. */
    long getRetentionLimit() {
        return heapBytes / 16;
    }

    /** The entries that one range may have waiting: enough to keep the followers' disks busy. */
    long getUnappliedLimit() {
        return Math.clamp(heapBytes / 128, 1 << 20, 16 << 20);
    }

    ProducerBudget getProducerBudget() {
        return producerBudget;
    }

    long getUsedBytes() {
        return usedBytes;
    }

    void setUsedBytes(long usedBytes) {
        this.usedBytes = usedBytes;
    }

    /** Bulk entries are refused once the disk could not take the checkpoints and log files that they cause. */
    void checkFreeDiskSpace(Environment environment) {
        if (isCheckingDisk) {
            return;
        }
        isCheckingDisk = true;
        environment.workers().execute(Workers.Priority.BACKGROUND, () -> {
            try {
                long freeBytes = environment.disk().getFreeBytes();
                environment.loop().execute(() -> {
                    isCheckingDisk = false;
                    isDiskLow = freeBytes < Math.min(heapBytes, 1 << 30);
                });
            } catch (IOException e) {
                throw new UncheckedIOException("cannot read the free space of the data directory", e);
            }
        });
    }

    boolean tryReserve(long byteCount) {
        return tryReserve(byteCount, byteCount > Applier.SMALL_ENTRY_BYTES);
    }

    /** Bulk entries are refused first, so that an import does not stall the update stream. */
    boolean tryReserve(long byteCount, boolean isBulk) {
        if (byteCount > 0 && (isBulk ? isDiskLow || usedBytes > heapBytes / 6 : usedBytes > heapBytes / 4)) {
            return false;
        }
        usedBytes += byteCount;
        return true;
    }
}
