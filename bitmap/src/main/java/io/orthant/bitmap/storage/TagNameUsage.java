package io.orthant.bitmap.storage;

import java.util.BitSet;
import java.util.List;

/** Estimates the Java heap of tag names. A name takes it once, however many ranges contain the tag. */
public final class TagNameUsage {
    /** A {@link TagKey}, the header of its name, its slot, its buckets and its nodes in the skip list. */
    public static final int OVERHEAD_BYTES = 168;

    private TagNameUsage() {}

    /** Returns whether a range in this process has the tag or its staged copy, or had it so recently that its key remains. */
    public static boolean isStored(byte[] bytes, int offset, int length) {
        return TagKey.isIndexed(bytes, offset, length)
                || TagKey.isIndexed(TagKey.toStagedName(bytes, offset, length), 0, length + 1);
    }

    /** Returns the heap of all names that this process has stored so far. It never falls. */
    public static long getCreatedBytes() {
        return TagKey.getIndexedBytes();
    }

    /** Returns an upper bound of the heap of the names in {@code version}, in constant time. */
    public static long getMaxBytes(RangeVersion version) {
        return version.getContent().keys.maxNameBytes;
    }

    /** Returns the number of drops whose names {@code version} may still hold. */
    public static int getDropCount(RangeVersion version) {
        return version.getContent().dropCount;
    }

    /** Returns whether the next checkpoint releases the names of dropped tags. */
    public static boolean hasPurgeableNames(RangeVersion version) {
        return getDropCount(version) >= RangeContent.MIN_PURGED_KEY_COUNT;
    }

    /** Returns the heap of the distinct names in {@code versions}. The few dropped ones that no checkpoint would release do not count. */
    public static long countDistinctBytes(List<RangeVersion> versions) {
        BitSet countedIndexes = new BitSet();
        long byteCount = 0;
        for (RangeVersion version : versions) {
            boolean countsDroppedTags = hasPurgeableNames(version);
            for (TagKey key : version.getContent().keys.toArray()) {
                if (!countedIndexes.get(key.getIndex()) && (countsDroppedTags || version.hasTag(key))) {
                    countedIndexes.set(key.getIndex());
                    byteCount += getByteCount(key);
                }
            }
        }
        return byteCount;
    }

    static long getByteCount(TagKey key) {
        return OVERHEAD_BYTES + (long) key.getName().length;
    }
}
