package io.orthant.bitmap.ids;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The serialized forms of a Roaring bitmap that {@link RoaringReader} reads. */
public enum RoaringLayout {
    PORTABLE_32,
    /** A bucket count of 8 bytes; then a key of 4 bytes and a 32-bit bitmap per bucket. */
    PORTABLE_64,
    /** The default of {@code Roaring64NavigableMap.serialize}: a boolean, a count of 4 bytes, and big-endian numbers. */
    JAVA_LEGACY_64;

    /** The bytes that tell the layouts apart. */
    public static final int HEADER_BYTES = 16;

    private static final int LEGACY_PREFIX_BYTES = 1 + Integer.BYTES;

    /**
     * Returns the layout by the position of the first cookie, or null if the input is no bitmap.
     *
     * @param start the first {@link #HEADER_BYTES} of the input, or all of a shorter one
     */
    public static @Nullable RoaringLayout detectLayout(byte[] start) {
        ByteBuffer header = ByteBuffer.wrap(Arrays.copyOf(start, HEADER_BYTES)).order(ByteOrder.LITTLE_ENDIAN);
        // A bucket count can equal a cookie, so this layout is tested first.
        if (header.getInt(Integer.BYTES) == 0 && startsBucketList(header, start.length, Long.BYTES, header.getInt(0))) {
            return PORTABLE_64;
        }
        if (RoaringReader.isCookie(header.getInt(0))) {
            return PORTABLE_32;
        }
        boolean startsWithBoolean = header.get(0) == 0 || header.get(0) == 1;
        return startsWithBoolean && startsBucketList(header, start.length, LEGACY_PREFIX_BYTES, header.getInt(1))
                ? JAVA_LEGACY_64
                : null;
    }

    /** Returns whether a key and a cookie follow {@code prefixBytes}, or nothing does and {@code bucketCount} is 0. */
    private static boolean startsBucketList(ByteBuffer header, int length, int prefixBytes, int bucketCount) {
        return length == prefixBytes
                ? bucketCount == 0
                : RoaringReader.isCookie(header.getInt(prefixBytes + Integer.BYTES));
    }
}
