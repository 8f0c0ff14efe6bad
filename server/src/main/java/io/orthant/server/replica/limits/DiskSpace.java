package io.orthant.server.replica.limits;

import io.orthant.server.replica.range.DiskLevel;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The free space of the data directory. Its thresholds follow the heap, which bounds the entries that a checkpoint or a restart
 * must write again (journal/degraded-machines.md). They rise by the size of all images, which a restart
 * writes too. Only the event loop may call it.
 */
public final class DiskSpace {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskSpace.class);

    private final long lowBytes;
    private long freeBytes = Long.MAX_VALUE;
    private long imageBytes;
    private boolean isChecking;

    DiskSpace(long heapBytes) {
        lowBytes = Math.min(heapBytes, 1 << 30);
    }

    public void setImageBytes(long imageBytes) {
        this.imageBytes = imageBytes;
    }

    public DiskLevel getLevel() {
        long spareBytes = freeBytes - imageBytes;
        if (spareBytes < lowBytes) {
            return spareBytes < getReserveBytes() ? DiskLevel.FULL : DiskLevel.LOW;
        }
        return spareBytes < lowBytes + lowBytes / 2 ? DiskLevel.TIGHT : DiskLevel.AMPLE;
    }

    public boolean isLow() {
        return freeBytes - imageBytes < lowBytes;
    }

    /** Returns whether files of {@code byteCount} would leave the reserve. */
    public boolean hasSpaceFor(long byteCount) {
        return freeBytes - imageBytes - byteCount >= getReserveBytes();
    }

    /** Like {@link #hasSpaceFor}, for files after which {@code replacedBytes} are deleted. They may use the reserve meanwhile. */
    public boolean hasSpaceToReplace(long byteCount, long replacedBytes) {
        return freeBytes - byteCount >= 2 * getLogReserveBytes()
                && (byteCount <= replacedBytes || hasSpaceFor(byteCount - replacedBytes));
    }

    /** Returns whether files of {@code byteCount} would leave so much space that bulk writes go on. */
    public boolean hasSpareSpaceFor(long byteCount) {
        return freeBytes - imageBytes - byteCount >= lowBytes;
    }

    /** Returns the part of the reserve that no checkpoint may take, since the node stops if it cannot write its log. */
    public long getLogReserveBytes() {
        return lowBytes / 16;
    }

    /** Reads the free space in the background. */
    public void startCheck(Environment environment) {
        if (isChecking) {
            return;
        }
        isChecking = true;
        environment.workers().execute(Workers.Priority.BACKGROUND, () -> {
            try {
                long measuredBytes = environment.disk().getFreeBytes();
                environment.loop().execute(() -> finishCheck(measuredBytes));
            } catch (IOException e) {
                throw new UncheckedIOException("cannot read the free space of the data directory", e);
            }
        });
    }

    private void finishCheck(long measuredBytes) {
        isChecking = false;
        DiskLevel previousLevel = getLevel();
        freeBytes = measuredBytes;
        if (isLow() && !previousLevel.hasReached(DiskLevel.LOW)) {
            LOGGER.warn(
                    "The disk has {} bytes free, so this node's ranges refuse bulk writes until it has {}",
                    freeBytes,
                    lowBytes + imageBytes);
        }
        if (getLevel() == DiskLevel.FULL && previousLevel != DiskLevel.FULL) {
            LOGGER.warn(
                    "The disk has {} bytes free, so ranges that need this node refuse all updates until it has {}. Drop tags or"
                            + " add disk space",
                    freeBytes,
                    getReserveBytes() + imageBytes);
        }
    }

    private long getReserveBytes() {
        return lowBytes / 2;
    }
}
