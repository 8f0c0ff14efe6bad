package io.orthant.bitmap.storage;

import io.orthant.bitmap.kernel.Bitsets;

/** A container in native memory that no edit changes, packed into a positive long: address, encoding and length. */
public final class MappedContainer {
    /** For a length of up to 4,096 units. */
    private static final int LENGTH_BITS = 13;

    private static final int ENCODING_BITS = 3;
    /** Addresses are even and below 2^48, so the lowest bit overlaps the encoding and the sign stays clear. */
    private static final int ADDRESS_SHIFT = LENGTH_BITS + ENCODING_BITS - 1;

    private MappedContainer() {}

    /** Returns 0 for an empty array. */
    static long pack(int encoding, long payload, int length) {
        if (encoding == Containers.FULL) {
            return pack(Containers.BITSET, Bitsets.FULL, Containers.BITSET_LENGTH);
        }
        return length == 0 ? 0 : (payload & -2L) << ADDRESS_SHIFT | (long) encoding << LENGTH_BITS | length;
    }

    /** {@code count} must be positive. */
    public static long packArray(long values, int count) {
        return pack(Containers.ARRAY, values, count);
    }

    public static boolean isArray(long container) {
        return getEncoding(container) == Containers.ARRAY;
    }

    public static boolean isBitset(long container) {
        return getEncoding(container) == Containers.BITSET;
    }

    public static long getAddress(long container) {
        return container >>> ADDRESS_SHIFT & -2L;
    }

    /** In 16-bit units. */
    public static int getLength(long container) {
        return (int) container & (1 << LENGTH_BITS) - 1;
    }

    public static void addTo(long container, long bitset) {
        Containers.addTo(bitset, getEncoding(container), getAddress(container), getLength(container));
    }

    private static int getEncoding(long container) {
        return (int) container >>> LENGTH_BITS & (1 << ENCODING_BITS) - 1;
    }
}
