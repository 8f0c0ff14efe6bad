package io.orthant.bitmap.storage;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A set-associative table that finds cached tags, and counts the reads of the others. It has no lock: a race loses
 * a count or an entry, and a lookup compares the range and the name of what it finds.
 */
final class TagCacheIndex {
    private static final int BUCKET_SLOTS = 4;

    /** A slot's counter is a fingerprint of the name above a read count. The highest count marks a cached tag. */
    private static final int COUNT_MASK = 0xF;

    private static final VarHandle TAGS = MethodHandles.arrayElementVarHandle(CachedTag[].class);

    private final int[] counters;
    private final @Nullable CachedTag[] tags;

    TagCacheIndex(int slotCount) {
        counters = new int[Math.ceilDiv(slotCount, BUCKET_SLOTS) * BUCKET_SLOTS];
        tags = new CachedTag[counters.length];
    }

    @Nullable
    CachedTag findTag(RangeVersion version, TagKey key) {
        CachedTag tag = findCandidate(version, key);
        return tag != null && tag.isCopyOf(version, key) ? tag : null;
    }

    /** Like {@link #findTag}, but does not read the result, so in rare cases it is another tag. */
    @Nullable
    CachedTag findCandidate(RangeVersion version, TagKey key) {
        int slot = findSlot(locateBucket(version, key), key);
        return slot < 0 ? null : (CachedTag) TAGS.getAcquire(tags, slot);
    }

    /** Reads the tag's bucket; the result means nothing. */
    int prefetch(RangeVersion version, TagKey key) {
        int bucket = locateBucket(version, key);
        return counters[bucket] + (tags[bucket] == null ? 0 : 1);
    }

    /**
     * Counts a read of an uncached tag. A tag without a slot decrements the lowest count of its bucket, and takes the slot
     * at 0, so that only frequent tags accumulate reads.
     *
     * @return the tag's slot if this is read number {@code readCount}, otherwise -1
     */
    int recordMiss(RangeVersion version, TagKey key, int readCount) {
        int bucket = locateBucket(version, key);
        int slot = findSlot(bucket, key);
        int count = slot < 0 || isCached(slot) ? 1 : getCount(slot) + 1;
        if (slot < 0) {
            slot = bucket;
            for (int other = bucket + 1; other < bucket + BUCKET_SLOTS; other++) {
                slot = getCount(other) < getCount(slot) ? other : slot;
            }
            if (getCount(slot) > 0) {
                counters[slot] -= isCached(slot) ? 0 : 1;
                return -1;
            }
        }
        tags[slot] = null;
        counters[slot] = (key.hash & ~COUNT_MASK) | (count < readCount ? count : 0);
        return count < readCount ? -1 : slot;
    }

    void put(CachedTag tag) {
        TAGS.setRelease(tags, tag.slot, tag);
        counters[tag.slot] = tag.key.hash | COUNT_MASK;
    }

    void remove(CachedTag tag) {
        if (tag.equals(tags[tag.slot])) {
            counters[tag.slot] = 0;
            tags[tag.slot] = null;
        }
    }

    void resetCounts() {
        Arrays.setAll(counters, slot -> isCached(slot) && tags[slot] != null ? counters[slot] : 0);
    }

    private int locateBucket(RangeVersion version, TagKey key) {
        long hash =
                ((long) System.identityHashCode(version.cachedTags) << Integer.SIZE ^ key.hash) * 0x9E3779B97F4A7C15L;
        return (int) (((hash >>> Integer.SIZE) * counters.length) >>> Integer.SIZE) & -BUCKET_SLOTS;
    }

    private int findSlot(int bucket, TagKey key) {
        int matches = 0;
        for (int offset = 0; offset < BUCKET_SLOTS; offset++) {
            matches |= (((counters[bucket + offset] ^ key.hash) >>> Integer.bitCount(COUNT_MASK)) - 1) >>> 31 << offset;
        }
        return matches == 0 ? -1 : bucket + Integer.numberOfTrailingZeros(matches);
    }

    private int getCount(int slot) {
        return counters[slot] & COUNT_MASK;
    }

    private boolean isCached(int slot) {
        return getCount(slot) == COUNT_MASK;
    }
}
