package io.orthant.bitmap.memory;

import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.names.TagDictionary;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * The native memory of one node, in reference-counted blocks. Only the holder of a reference may read or retain a block,
 * and may write it only while it is not shared. Any thread may call it.
 */
public final class NativeHeap implements AutoCloseable {
    private static final int REFERENCE_COUNT_OFFSET = -8;
    private static final int LENGTH_OFFSET = -4;

    /** The tags that running queries have loaded may exceed even a small budget by this much. */
    private static final long MIN_EXCESS_BYTES = 128 << 20;

    /** Caches that eviction cannot free may take this fraction of the budget. */
    private static final int CACHE_DIVISOR = 4;

    private final AtomicLong cacheBytes = new AtomicLong();
    private final BlockAllocator allocator = new BlockAllocator();
    private final TagDictionary tagDictionary = new TagDictionary();
    private volatile long budgetBytes;
    private volatile boolean isClosed;

    /** @param budgetBytes guides caching and eviction; an allocation beyond it succeeds */
    public NativeHeap(long budgetBytes) {
        this.budgetBytes = budgetBytes;
    }

    /** Returns the names of the tags whose members this heap holds. */
    public TagDictionary getTagDictionary() {
        return tagDictionary;
    }

    /** Returns a number in the block's header that its writer defines, such as a count of elements. */
    public static int getLength(long block) {
        return Memory.getInt(block + LENGTH_OFFSET);
    }

    /** Returns the address of the block's header, for a prefetch. */
    public static long getHeader(long block) {
        return block + REFERENCE_COUNT_OFFSET;
    }

    public static void setLength(long block, int length) {
        Native.putInt(block + LENGTH_OFFSET, length);
    }

    /** Returns a block with one reference and undefined content, aligned to 16 bytes. 256 readable bytes follow it. */
    public long allocate(long byteCount) {
        long block;
        synchronized (this) {
            if (isClosed) {
                throw new IllegalStateException("the native heap is closed");
            }
            block = allocator.tryAllocate(byteCount);
        }
        if (block == 0) {
            // The page faults of a new region can take 10 ms on a virtual machine, so they happen outside the lock.
            BlockAllocator.Region region = allocator.createRegion(byteCount);
            synchronized (this) {
                block = allocator.allocateInNewRegion(region, byteCount);
            }
        }
        MemoryPoison.fillMemory(block, byteCount);
        Native.putInt(block + REFERENCE_COUNT_OFFSET, 1);
        return block;
    }

    /** Maps a few regions in advance, so that an update on the event loop does not wait for page faults. */
    public void refillSpareRegions() {
        while (needsSpareRegion()) {
            BlockAllocator.Region region = allocator.createRegion(0);
            Native.fill(region.address, region.byteCount, 0);
            synchronized (this) {
                allocator.offerSpareRegion(region);
            }
        }
    }

    private synchronized boolean needsSpareRegion() {
        return allocator.trimSpareRegions(budgetBytes);
    }

    public void retain(long block) {
        changeReferenceCount(block, 1);
    }

    public void release(long block) {
        release(block, _ -> {});
    }

    /** Passes the block to {@code destructor} before freeing it, if this was its last reference. */
    public void release(long block, LongConsumer destructor) {
        if (!isClosed && changeReferenceCount(block, -1) == 0) {
            destructor.accept(block);
            MemoryPoison.fillMemory(block, getCapacity(block));
            synchronized (this) {
                allocator.free(block);
            }
        }
    }

    public boolean isShared(long block) {
        return Native.getIntAcquire(block + REFERENCE_COUNT_OFFSET) > 1;
    }

    /** Returns the usable bytes of a block, which are at least those requested. */
    public long getCapacity(long block) {
        return BlockAllocator.getCapacity(block);
    }

    public boolean hasRoom() {
        return getUsedBytes() < budgetBytes;
    }

    /** Returns whether the use is so far above the budget that readers must give up retained versions. */
    public boolean isExhausted() {
        return getUsedBytes() - budgetBytes > Math.max(MIN_EXCESS_BYTES, budgetBytes / 16);
    }

    /** Returns the pages of large free blocks to the system, at the cost of their huge pages. */
    public synchronized void releaseFreePages() {
        if (!isClosed) {
            allocator.releaseFreePages();
        }
    }

    /**
     * Stops allocating in the emptiest regions, whose blocks take about {@code maxUsedBytes}. Each returns to the system once the
     * holders of its blocks have moved them. It ends the previous evacuation, so 0 starts none.
     */
    public void evacuateRegions(long maxUsedBytes) {
        List<Long> regions;
        synchronized (this) {
            regions = allocator.planEvacuation(maxUsedBytes);
        }
        // Updates allocate in between.
        for (long region : regions) {
            synchronized (this) {
                allocator.toggleEvacuation(region);
            }
        }
    }

    /** Returns whether the holder of {@code block} should replace it with a copy. */
    public boolean isEvacuated(long block) {
        return allocator.isEvacuated(block);
    }

    /** Returns the bytes of all blocks, with their headers. */
    public long getUsedBytes() {
        return allocator.getUsedBytes();
    }

    /** Returns the bytes taken from the system: the used ones and the free space between them. */
    public long getReservedBytes() {
        return allocator.getReservedBytes();
    }

    /** Returns the part of the reserved bytes that {@link #refillSpareRegions} keeps ready. */
    public synchronized long getSpareBytes() {
        return allocator.getSpareBytes();
    }

    /** Records that blocks of {@code byteCount}, which is negative for their release, belong to a cache. */
    public void addCacheBytes(long byteCount) {
        cacheBytes.addAndGet(byteCount);
    }

    /** Returns by how much the caches may grow, which is negative if they must shrink. */
    public long getFreeCacheBytes() {
        return budgetBytes / CACHE_DIVISOR - cacheBytes.get();
    }

    public long getBudgetBytes() {
        return budgetBytes;
    }

    public void setBudgetBytes(long budgetBytes) {
        this.budgetBytes = budgetBytes;
    }

    /** Frees all blocks, whatever their references. Every thread that uses them must have stopped. */
    @Override
    public synchronized void close() {
        isClosed = true;
        allocator.freeAll();
    }

    private static int changeReferenceCount(long block, int increment) {
        int count = Native.getAndAddInt(block + REFERENCE_COUNT_OFFSET, increment);
        if (count <= 0) {
            throw new IllegalStateException("block " + Long.toHexString(block) + " has reference count " + count);
        }
        return count + increment;
    }
}
