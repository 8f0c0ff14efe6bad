package io.orthant.server.replica;

import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Bounds the heap that logs and deltas take until a checkpoint releases it (I8). */
final class MemoryBudget {
    private final long heapBytes;
    private long usedBytes;
    private boolean isDiskLow;
    private boolean isCheckingDisk;

    MemoryBudget(long heapBytes) {
        this.heapBytes = heapBytes;
    }

    /** The usage above which checkpoints run; capped because a restart replays this much. */
    long getCheckpointThreshold() {
        return Math.min(heapBytes / 16, 256 << 20);
    }

    /** The size of the checkpointed entries that are kept for lagging members. */
    long getRetentionLimit() {
        return heapBytes / 16;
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

    /** Bulk entries are refused first, so that an import does not stall the update stream. */
    boolean tryReserve(long byteCount) {
        boolean isBulk = byteCount > Applier.SMALL_ENTRY_BYTES;
        if (byteCount > 0 && (isBulk ? isDiskLow || usedBytes > heapBytes / 6 : usedBytes > heapBytes / 4)) {
            return false;
        }
        usedBytes += byteCount;
        return true;
    }
}
