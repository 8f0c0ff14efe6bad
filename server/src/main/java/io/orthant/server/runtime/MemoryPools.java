package io.orthant.server.runtime;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.orthant.server.runtime.MemoryUse.Rank;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Divides the heap of a node among its {@linkplain MemoryUse uses} (I8). Any thread may call it. See journal/memory-pools.md.
 *
 * <p>The pools together get three quarters of the heap. The rest is for the garbage collector and for objects that no pool counts.
 * Each pool can always use its <em>guarantee</em>. What the guarantees leave is <em>shared</em>: a pool <em>borrows</em> from it, up to its own
 * maximum, whatever the pools of its own and of earlier {@linkplain Rank ranks} have not borrowed.
 *
 * <p>So the limit of a pool falls when others borrow. A cache then evicts. Requests keep what they hold, and further ones wait or are
 * refused. A pool never calls its users, which read the limit when they need memory.
 */
public final class MemoryPools {
    private final long heapBytes;
    private final long sharedBytes;
    private final Map<MemoryUse, MemoryPool> pools = new EnumMap<>(MemoryUse.class);
    private final AtomicLongArray borrowedBytesByRank = new AtomicLongArray(Rank.values().length);

    public MemoryPools(long heapBytes) {
        this.heapBytes = heapBytes;
        long guaranteedBytes = 0;
        for (MemoryUse use : MemoryUse.values()) {
            long guarantee = use.computeGuaranteedBytes(heapBytes);
            guaranteedBytes += guarantee * use.weight;
            pools.put(use, new MemoryPool(this, use, guarantee, use.computeMaxBytes(heapBytes)));
        }
        sharedBytes = heapBytes - heapBytes / 4 - guaranteedBytes;
    }

    public long getHeapBytes() {
        return heapBytes;
    }

    public MemoryPool getPool(MemoryUse use) {
        return Objects.requireNonNull(pools.get(use));
    }

    public void registerMetrics(MeterRegistry metrics) {
        pools.forEach((use, pool) -> {
            Tags tags = Tags.of("pool", use.getLabel());
            metrics.gauge("orthant.memory.used.bytes", tags, pool, MemoryPool::getUsedBytes);
            metrics.gauge("orthant.memory.limit.bytes", tags, pool, MemoryPool::getLimitBytes);
        });
    }

    /** Returns the shared bytes that a pool of {@code rank} may still borrow, which is negative after earlier ranks have grown. */
    long getSharedBytesLeft(Rank rank) {
        long byteCount = sharedBytes;
        for (int index = 0; index <= rank.ordinal(); index++) {
            byteCount -= borrowedBytesByRank.get(index);
        }
        return byteCount;
    }

    void addBorrowedBytes(Rank rank, long byteCount) {
        borrowedBytesByRank.addAndGet(rank.ordinal(), byteCount);
    }
}
