package io.orthant.bitmap.storage;

import io.orthant.bitmap.names.TagDictionary;
import java.util.List;

/** Adapts the {@link TagDictionary} to the callers that do not use it yet. */
public final class TagNameUsage {
    public static final int OVERHEAD_BYTES = TagDictionary.NAME_OVERHEAD_BYTES;
    public static final int REFERENCE_BYTES = 0;

    private TagNameUsage() {}

    public static boolean isStored(byte[] bytes, int offset, int length) {
        return false;
    }

    public static long getCreatedBytes() {
        return 0;
    }

    public static long getMaxBytes(RangeVersion version) {
        return version.getTagDictionary().getReferencedBytes();
    }

    public static long getReferenceBytes(RangeVersion version) {
        return 0;
    }

    public static boolean isReferenced(RangeVersion version, byte[] bytes, int offset, int length) {
        return true;
    }

    public static int getDropCount(RangeVersion version) {
        return 0;
    }

    public static boolean hasPurgeableNames(RangeVersion version) {
        return false;
    }

    public static long countDistinctBytes(List<RangeVersion> versions) {
        return getMaxBytes(versions.getFirst());
    }
}
