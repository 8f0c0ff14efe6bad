package io.orthant.bitmap.storage;

import com.sun.management.OperatingSystemMXBean;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.HugePages;
import io.orthant.bitmap.kernel.ValueLists;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The bounded native memory of all {@link CachedTag}s, and the decision which tags get one (journal/tag-cache.md). It is
 * a ring of slabs that are allocated on first use, reused by the CLOCK algorithm and never freed. Thread-safe.
 */
public final class TagCache {
    /** Four huge pages, which hold the largest tag. */
    private static final int MAX_SLAB_BYTES = 8 << 20;

    private static final int MIN_SLAB_COUNT = 4;

    /** Limits the heap objects of the cached tags to about a tenth of the capacity. */
    private static final int MIN_ENTRY_BYTES = 2 << 10;

    /** Lower gains little, and makes a small cache copy tags that it evicts unread (journal/tag-cache.md). */
    private static final int ADMISSION_READ_COUNT = 4;

    /** Once each admission evicts, a tag must be frequent enough to repay its copy before its own eviction. */
    private static final int FULL_FACTOR = 3;
    /** 16 MiB of heap. */
    private static final int MAX_INDEX_SLOTS = 1 << 21;

    /** Holds the bitsets of about ten ranges of the reference data, which get half of all reads. */
    private static final long MIN_DEFAULT_BYTES = 512 << 20;

    private record Slab(long address, List<CachedTag> tags) {}

    private final int slabBytes;
    private final long slabCount;
    private final int admissionReadCount;
    private final TagCacheIndex index;
    private final RangeActivity activity = new RangeActivity();
    private final List<Slab> slabs = new ArrayList<>();
    private int slabIndex = -1;
    private long filledSlabCount;
    private int freeBytes;
    private volatile boolean isHalfFull;
    private volatile boolean isFull;

    /** @param capacityBytes 0 disables the cache */
    public TagCache(long capacityBytes) {
        this(capacityBytes, ADMISSION_READ_COUNT);
    }

    TagCache(long capacityBytes, int admissionReadCount) {
        if (capacityBytes < 0) {
            throw new IllegalArgumentException("capacityBytes of the tag cache is negative: " + capacityBytes);
        }
        this.admissionReadCount = admissionReadCount;
        slabBytes = (int) Math.min(MAX_SLAB_BYTES, capacityBytes / MIN_SLAB_COUNT) & -Bitsets.ALIGNMENT;
        slabCount = slabBytes < MIN_ENTRY_BYTES ? 0 : capacityBytes / slabBytes;
        index = new TagCacheIndex(Math.clamp(capacityBytes / MIN_ENTRY_BYTES, 1, MAX_INDEX_SLOTS));
    }

    /**
     * Returns a cache of {@code orthant.tagCacheBytes} bytes. Without that system property it takes as much as the
     * heap and at least 512 MiB, but leaves five sixths of the remaining memory to the mapped files.
     */
    public static TagCache createDefault() {
        long heapBytes = Runtime.getRuntime().maxMemory();
        long totalBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        String configuredBytes = System.getProperty("orthant.tagCacheBytes");
        return new TagCache(
                configuredBytes == null
                        ? Math.clamp((totalBytes - heapBytes) / 6, 0, Math.max(MIN_DEFAULT_BYTES, heapBytes))
                        : Long.parseLong(configuredBytes));
    }

    /** Forgets the reads of the tags that are not cached yet. */
    public void resetReadCounts() {
        index.resetCounts();
    }

    public synchronized long getAllocatedBytes() {
        return (long) slabs.size() * slabBytes;
    }

    public void recordEvaluation(RangeVersion version) {
        activity.recordEvaluation(version);
    }

    /** Overlaps the cache misses of opening cursors on {@code keys}. The result means nothing, but must be consumed. */
    public int prefetch(RangeVersion version, TagKey[] keys) {
        if (!version.isLayered()) {
            return version.prefetchFiles(keys);
        }
        int sum = 0;
        for (TagKey key : keys) {
            sum += index.prefetch(version, key);
        }
        sum += version.prefetchDeltas(keys);
        CachedTag[] tags = new CachedTag[keys.length];
        TagKey[] uncachedKeys = new TagKey[keys.length];
        int tagCount = 0;
        for (int position = 0; position < keys.length; position++) {
            CachedTag tag = index.findCandidate(version, keys[position]);
            if (tag == null) {
                uncachedKeys[position - tagCount] = keys[position];
            } else {
                tags[tagCount++] = tag;
            }
        }
        for (int position = 0; position < tagCount; position++) {
            sum += tags[position].slot;
        }
        for (int position = 0; position < tagCount; position++) {
            sum += tags[position].prefetchHeader();
        }
        return sum + version.prefetchFiles(Arrays.copyOf(uncachedKeys, keys.length - tagCount));
    }

    @Nullable
    CachedTag findTag(RangeVersion version, TagKey key) {
        return index.findTag(version, key);
    }

    /** Counts a read of the uncached tag that {@code layers} is open on. Returns an acquired copy if it is admitted. */
    @Nullable
    CachedTag recordMiss(RangeVersion version, TagKey key, TagCursor layers) {
        if (isHalfFull && !samplesMiss(version, key)) {
            return null;
        }
        int slot =
                slabCount == 0 ? -1 : index.recordMiss(version, key, admissionReadCount * (isFull ? FULL_FACTOR : 1));
        CachedTag tag = slot < 0 ? null : CachedTag.create(this, slot, version, key, layers);
        if (tag != null) {
            index.put(tag);
        }
        return tag;
    }

    /** Passes the address of {@code byteCount} aligned bytes to {@code factory}; returns null if there is no room. */
    synchronized @Nullable CachedTag allocate(int byteCount, LongFunction<CachedTag> factory) {
        int size = Math.max(MIN_ENTRY_BYTES, byteCount + Bitsets.ALIGNMENT - 1 & -Bitsets.ALIGNMENT);
        int requiredBytes = size + ValueLists.OVERRUN_BYTES;
        if (requiredBytes > slabBytes || (requiredBytes > freeBytes && !advanceSlab())) {
            return null;
        }
        Slab slab = slabs.get(slabIndex);
        CachedTag tag = factory.apply(slab.address() + slabBytes - freeBytes);
        slab.tags().add(tag);
        freeBytes -= size;
        return tag;
    }

    /**
     * A node evaluates most of its replicas only for hedges. Their bitsets would displace the arrays of the ranges that it
     * evaluates for every query, so few of their misses count.
     */
    private boolean samplesMiss(RangeVersion version, TagKey key) {
        double weight = 2 * activity.getShare(version);
        return new SplittableRandom((long) key.hash + activity.getCountSinceHalving()).nextDouble() < weight * weight;
    }

    /** Returns false, and skips the next slab until the next wrap, if half of it was read since the last wrap, or a tag in it is in use. */
    private boolean advanceSlab() {
        freeBytes = 0;
        if (slabs.size() < slabCount) {
            slabs.add(new Slab(HugePages.allocate(slabBytes), new ArrayList<>()));
        }
        isHalfFull = 2L * slabs.size() > slabCount;
        isFull |= slabIndex + 1 == slabCount;
        slabIndex = (slabIndex + 1) % slabs.size();
        List<CachedTag> tags = slabs.get(slabIndex).tags();
        if (tags.stream().mapToInt(CachedTag::takeReadBytes).sum() > slabBytes / 2) {
            return false;
        }
        if (filledSlabCount++ % slabCount == 0) {
            // A tag must collect its reads while the cache fills once, so a smaller cache admits only more frequent
            // tags.
            resetReadCounts();
        }
        tags.forEach(index::remove);
        tags.removeIf(CachedTag::tryEvict);
        freeBytes = tags.isEmpty() ? slabBytes : 0;
        return tags.isEmpty();
    }
}
