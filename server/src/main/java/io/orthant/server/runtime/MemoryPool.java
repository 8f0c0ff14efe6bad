package io.orthant.server.runtime;

import io.orthant.server.runtime.MemoryUse.Rank;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The bytes of one {@link MemoryUse}, and their present limit. It takes no lock, and any thread may call it. */
public final class MemoryPool {
    private final @Nullable MemoryPools parent;
    private final MemoryUse use;
    private final long guaranteedBytes;
    private final long maxBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    MemoryPool(@Nullable MemoryPools parent, MemoryUse use, long guaranteedBytes, long maxBytes) {
        this.parent = parent;
        this.use = use;
        this.guaranteedBytes = guaranteedBytes;
        this.maxBytes = maxBytes;
    }

    /** Returns a pool that belongs to no node. */
    public static MemoryPool ofFixedLimit(long limitBytes) {
        return new MemoryPool(null, MemoryUse.LOG, limitBytes, limitBytes);
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    /** Returns the limit while no other pool borrows. */
    public long getMaxBytes() {
        return maxBytes;
    }

    public long getLimitBytes() {
        if (parent == null || use.rank == Rank.STATE || use.rank == Rank.NATIVE) {
            return maxBytes;
        }
        long limitBytes = Math.max(usedBytes.get(), guaranteedBytes) + parent.getSharedBytesLeft(use.rank) / use.weight;
        return Math.clamp(limitBytes, Math.max(guaranteedBytes, use.floorBytes), maxBytes);
    }

    /** Returns a negative number while the pool is over its limit. */
    public long getFreeBytes() {
        return getLimitBytes() - usedBytes.get();
    }

    public boolean isOverLimit() {
        return getFreeBytes() < 0;
    }

    /** Adds {@code byteCount} if it fits. */
    public boolean tryReserve(long byteCount) {
        addBytes(byteCount);
        if (isOverLimit()) {
            addBytes(-byteCount);
            return false;
        }
        return true;
    }

    /** Adds {@code byteCount} regardless of the limit, or releases it if it is negative. */
    public void addBytes(long byteCount) {
        long previousBytes = usedBytes.getAndAdd(byteCount);
        recordChange(previousBytes, previousBytes + byteCount);
    }

    /** For a user that measures its memory instead of reserving it. */
    public void setUsedBytes(long byteCount) {
        recordChange(usedBytes.getAndSet(byteCount), byteCount);
    }

    private void recordChange(long previousBytes, long nextBytes) {
        long borrowedBytes = Math.max(nextBytes, guaranteedBytes) - Math.max(previousBytes, guaranteedBytes);
        if (borrowedBytes != 0 && parent != null) {
            parent.addBorrowedBytes(use.rank, borrowedBytes * use.weight);
        }
    }
}
