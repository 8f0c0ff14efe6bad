package io.orthant.bitmap.memory;

import io.orthant.bitmap.kernel.Memory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/**
 * Divides regions into blocks, with one free list per size class. Adjacent free blocks merge, since lists grow through
 * all sizes and would leave fixed-size slabs half empty. Not thread-safe.
 */
final class BlockAllocator {
    /** The alignment, the unit of sizes, and the size of the header before a block's address. */
    static final int UNIT_BYTES = 16;

    // Header fields, in units that include the header. The other 8 bytes belong to NativeHeap.
    private static final int SIZE_OFFSET = -16;

    /** The size of the preceding block, or 0 for the first of a region. The sign bit marks this block as free. */
    private static final int PREVIOUS_SIZE_OFFSET = -12;

    // The links of a free block.
    private static final int NEXT_OFFSET = 0;
    private static final int PREVIOUS_OFFSET = 8;

    private static final int MIN_UNITS = 2;

    /** A smaller free block is not worth a system call. */
    private static final int MIN_RELEASED_UNITS = (64 << 10) / UNIT_BYTES;

    /** 32 size classes per power of two. */
    private static final int CLASS_BITS = 5;

    /** A header of size 0, and padding so that a kernel may read whole vectors past any block. */
    private static final int TRAILER_BYTES = UNIT_BYTES + 256;

    private static final long MIN_REGION_BYTES = 64 << 10;

    /** Only an empty region returns to the system, so regions stay small until their number would be a burden. */
    private static final long USUAL_REGION_BYTES = 4 << 20;

    private static final int USUAL_REGION_COUNT = 1024;

    /** The list of the free blocks in regions under evacuation. No block has this size class, so no allocation takes them. */
    private static final int EVACUATED_CLASS = 0;

    /** A fuller region is not worth evacuating. */
    private static final int MIN_FREE_DIVISOR = 16;

    /** Empty regions take at most this fraction of the memory. */
    private static final int SPARE_DIVISOR = 32;

    /** What updates copy between two refills while a reader holds a hot range. */
    private static final long MAX_SPARE_BYTES = 32 << 20;

    static final class Region {
        final long address;
        final long byteCount;
        long usedBytes;
        boolean isEvacuated;

        Region(long address, long byteCount) {
            this.address = address;
            this.byteCount = byteCount;
        }
    }

    private final long[] freeLists = new long[(Integer.SIZE - CLASS_BITS + 1) << CLASS_BITS];
    private final BitSet nonEmptyClasses = new BitSet();

    /** In the order of their addresses. */
    private final List<Region> regions = new ArrayList<>();

    /** Starts with the addresses of {@link #regions}. Every allocation searches them. */
    private long[] regionAddresses = new long[16];

    /** Empty regions whose pages are mapped. They count as reserved. */
    private final ArrayDeque<Region> spareRegions = new ArrayDeque<>();

    private long maxSpareBytes;

    /** The first and the last byte of each region under evacuation, ascending. */
    private volatile long[] evacuatedBounds = {};

    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicLong reservedBytes = new AtomicLong();

    static long getCapacity(long block) {
        return toBytes(getSize(block) - 1);
    }

    /** Any thread may call it. */
    long getUsedBytes() {
        return usedBytes.get();
    }

    /** Any thread may call it. */
    long getReservedBytes() {
        return reservedBytes.get();
    }

    /** Returns 0 if no free block is large enough. */
    long tryAllocate(long byteCount) {
        int size = toUnits(byteCount);
        int sizeClass = getSizeClass(size);
        if (freeLists[sizeClass] == 0 || getSize(freeLists[sizeClass]) < size) {
            sizeClass = nonEmptyClasses.nextSetBit(sizeClass + 1);
        }
        if (sizeClass >= 0) {
            return takeBlock(freeLists[sizeClass], size);
        }
        Region spare = spareRegions.peek();
        return spare != null && toBytes(size) + TRAILER_BYTES <= spare.byteCount
                ? allocateInNewRegion(takeSpareRegion(), byteCount)
                : 0;
    }

    /** Frees the spare regions that exceed {@code budgetBytes} or their share, and returns whether another one would fit. */
    boolean trimSpareRegions(long budgetBytes) {
        long roomBytes = budgetBytes - (getReservedBytes() - getSpareBytes());
        maxSpareBytes = Math.clamp(Math.min(roomBytes, getUsedBytes() / SPARE_DIVISOR), 0, MAX_SPARE_BYTES);
        while (getSpareBytes() > maxSpareBytes) {
            Region region = takeSpareRegion();
            Regions.free(region.address, region.byteCount);
        }
        return getSpareBytes() + computeRegionBytes() <= maxSpareBytes;
    }

    /** Takes over an empty region that is not counted as reserved, and frees it unless it fits among the spare ones. */
    void offerSpareRegion(Region region) {
        if (region.byteCount == computeRegionBytes() && getSpareBytes() + region.byteCount <= maxSpareBytes) {
            spareRegions.push(region);
            reservedBytes.addAndGet(region.byteCount);
        } else {
            Regions.free(region.address, region.byteCount);
        }
    }

    private Region takeSpareRegion() {
        reservedBytes.addAndGet(-spareRegions.element().byteCount);
        return spareRegions.pop();
    }

    long getSpareBytes() {
        return spareRegions.stream().mapToLong(region -> region.byteCount).sum();
    }

    private long computeRegionBytes() {
        long maxBytes = Math.max(USUAL_REGION_BYTES, getReservedBytes() / USUAL_REGION_COUNT);
        return Long.highestOneBit(Math.clamp(getReservedBytes() / 2, MIN_REGION_BYTES, maxBytes));
    }

    /** Maps a region that can hold a block of {@code byteCount}. Any thread may call it. */
    Region createRegion(long byteCount) {
        long regionBytes =
                Math.max(computeRegionBytes(), Regions.roundToPages(toBytes(toUnits(byteCount)) + TRAILER_BYTES));
        long address = Regions.allocate(regionBytes);
        Native.fill(address, UNIT_BYTES, 0);
        Native.fill(address + regionBytes - TRAILER_BYTES, TRAILER_BYTES, 0);
        return new Region(address, regionBytes);
    }

    /** Takes over a result of {@link #createRegion}, and returns its first block. */
    long allocateInNewRegion(Region region, long byteCount) {
        int index = ~searchRegions(region.address);
        if (regions.size() == regionAddresses.length) {
            regionAddresses = Arrays.copyOf(regionAddresses, 2 * regions.size());
        }
        System.arraycopy(regionAddresses, index, regionAddresses, index + 1, regions.size() - index);
        regionAddresses[index] = region.address;
        regions.add(index, region);
        reservedBytes.addAndGet(region.byteCount);
        linkBlock(region.address + UNIT_BYTES, (int) ((region.byteCount - TRAILER_BYTES) / UNIT_BYTES));
        return takeBlock(region.address + UNIT_BYTES, toUnits(byteCount));
    }

    private long takeBlock(long block, int size) {
        unlinkBlock(block);
        int remainder = getSize(block) - size;
        if (remainder >= MIN_UNITS) {
            setSize(block, size);
            linkBlock(block + toBytes(size), remainder);
        }
        addUsedBytes(findRegion(block), toBytes(getSize(block)));
        return block;
    }

    void free(long block) {
        int size = getSize(block);
        Region region = findRegion(block);
        addUsedBytes(region, -toBytes(size));
        long next = block + toBytes(size);
        if (isFree(next)) {
            unlinkBlock(next);
            size += getSize(next);
        }
        long start = block;
        long previous = block - toBytes(getPreviousSize(block));
        if (isFree(previous)) {
            unlinkBlock(previous);
            size += getSize(previous);
            start = previous;
        }
        // The last free space stays, or one temporary block would map and unmap a region each time.
        if (region.usedBytes == 0
                && (region.isEvacuated || getReservedBytes() - getUsedBytes() - toBytes(size) >= MIN_REGION_BYTES)) {
            removeRegion(region);
        } else {
            linkBlock(start, size);
        }
    }

    /** Any thread may call it. */
    boolean isEvacuated(long block) {
        // A block never starts at a bound, so it is inside a region if its insertion point is odd.
        return (~Arrays.binarySearch(evacuatedBounds, block) & 1) != 0;
    }

    /**
     * Returns the addresses of the regions to toggle, so that the emptiest ones with about {@code maxUsedBytes} in all are
     * evacuated. What is left of the previous evacuation cannot move, so its regions are filled instead.
     */
    List<Long> planEvacuation(long maxUsedBytes) {
        List<Region> emptiestFirst = new ArrayList<>(regions);
        emptiestFirst.sort(Comparator.comparingDouble(region -> (double) region.usedBytes / (double) region.byteCount));
        List<Long> addresses = new ArrayList<>();
        long remainingBytes = maxUsedBytes;
        for (Region region : emptiestFirst) {
            boolean isSparse = region.byteCount - region.usedBytes >= region.byteCount / MIN_FREE_DIVISOR;
            if (region.isEvacuated || (isSparse && remainingBytes > 0)) {
                addresses.add(region.address);
                remainingBytes -= region.isEvacuated ? 0 : region.usedBytes;
            }
        }
        return addresses;
    }

    /** Starts or ends the evacuation of a region, if it still exists. */
    void toggleEvacuation(long address) {
        int index = searchRegions(address);
        if (index < 0) {
            return;
        }
        Region region = regions.get(index);
        if (region.usedBytes == 0) {
            unlinkBlock(address + UNIT_BYTES);
            removeRegion(region);
            return;
        }
        setEvacuated(region, !region.isEvacuated);
        for (long block = address + UNIT_BYTES; getSize(block) > 0; block += toBytes(getSize(block))) {
            if (isFree(block)) {
                unlinkBlock(block);
                linkBlock(block, getSize(block));
            }
        }
    }

    void releaseFreePages() {
        releaseFreePages(EVACUATED_CLASS);
        for (int sizeClass = getSizeClass(MIN_RELEASED_UNITS); sizeClass < freeLists.length; sizeClass++) {
            releaseFreePages(sizeClass);
        }
    }

    private void releaseFreePages(int sizeClass) {
        for (long block = freeLists[sizeClass]; block != 0; block = Memory.getLong(block + NEXT_OFFSET)) {
            if (getSize(block) >= MIN_RELEASED_UNITS) {
                Regions.releasePages(block + UNIT_BYTES, getCapacity(block) - UNIT_BYTES);
            }
        }
    }

    void freeAll() {
        trimSpareRegions(0);
        regions.forEach(region -> Regions.free(region.address, region.byteCount));
        regions.clear();
        usedBytes.set(0);
        reservedBytes.set(0);
    }

    private Region findRegion(long block) {
        // A block never starts at the address of its region.
        return regions.get(~searchRegions(block) - 1);
    }

    private int searchRegions(long address) {
        return Arrays.binarySearch(regionAddresses, 0, regions.size(), address);
    }

    private void addUsedBytes(Region region, long byteCount) {
        region.usedBytes += byteCount;
        usedBytes.addAndGet(byteCount);
    }

    private void setEvacuated(Region region, boolean isEvacuated) {
        region.isEvacuated = isEvacuated;
        long lastByte = region.address + region.byteCount - 1;
        LongStream others =
                Arrays.stream(evacuatedBounds).filter(bound -> bound != region.address && bound != lastByte);
        evacuatedBounds = (isEvacuated
                        ? LongStream.concat(others, LongStream.of(region.address, lastByte))
                                .sorted()
                        : others)
                .toArray();
    }

    private void removeRegion(Region region) {
        setEvacuated(region, false);
        int index = searchRegions(region.address);
        regions.remove(index);
        System.arraycopy(regionAddresses, index + 1, regionAddresses, index, regions.size() - index);
        reservedBytes.addAndGet(-region.byteCount);
        offerSpareRegion(region);
    }

    private void linkBlock(long block, int size) {
        setSize(block, size);
        Native.putInt(block + PREVIOUS_SIZE_OFFSET, getPreviousSize(block) | Integer.MIN_VALUE);
        int sizeClass = isEvacuated(block) ? EVACUATED_CLASS : getSizeClass(size);
        long next = freeLists[sizeClass];
        Memory.putLong(block + NEXT_OFFSET, next);
        Memory.putLong(block + PREVIOUS_OFFSET, 0);
        if (next != 0) {
            Memory.putLong(next + PREVIOUS_OFFSET, block);
        }
        freeLists[sizeClass] = block;
        nonEmptyClasses.set(sizeClass);
    }

    private void unlinkBlock(long block) {
        Native.putInt(block + PREVIOUS_SIZE_OFFSET, getPreviousSize(block));
        long next = Memory.getLong(block + NEXT_OFFSET);
        long previous = Memory.getLong(block + PREVIOUS_OFFSET);
        if (next != 0) {
            Memory.putLong(next + PREVIOUS_OFFSET, previous);
        }
        if (previous != 0) {
            Memory.putLong(previous + NEXT_OFFSET, next);
        } else {
            int sizeClass = freeLists[EVACUATED_CLASS] == block ? EVACUATED_CLASS : getSizeClass(getSize(block));
            freeLists[sizeClass] = next;
            nonEmptyClasses.set(sizeClass, next != 0);
        }
    }

    /** The following block must not be free. */
    private static void setSize(long block, int size) {
        Native.putInt(block + SIZE_OFFSET, size);
        Native.putInt(block + toBytes(size) + PREVIOUS_SIZE_OFFSET, size);
    }

    private static int getSize(long block) {
        return Memory.getInt(block + SIZE_OFFSET);
    }

    private static int getPreviousSize(long block) {
        return Memory.getInt(block + PREVIOUS_SIZE_OFFSET) & Integer.MAX_VALUE;
    }

    private static boolean isFree(long block) {
        return Memory.getInt(block + PREVIOUS_SIZE_OFFSET) < 0;
    }

    private static int getSizeClass(int size) {
        int shift = Math.max(0, Integer.SIZE - 1 - CLASS_BITS - Integer.numberOfLeadingZeros(size));
        return (shift << CLASS_BITS) + (size >>> shift);
    }

    private static int toUnits(long byteCount) {
        return Math.max(MIN_UNITS, Math.toIntExact(Math.ceilDiv(byteCount, UNIT_BYTES) + 1));
    }

    private static long toBytes(int size) {
        return (long) size * UNIT_BYTES;
    }
}
