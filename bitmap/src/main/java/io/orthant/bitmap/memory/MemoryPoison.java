package io.orthant.bitmap.memory;

/**
 * Fills native memory of undefined content with a pattern, so that reading it gives a wrong result instead of zeros or a plausible
 * earlier one. Tests turn it on with {@code ORTHANT_POISON_MEMORY=1}. It is off otherwise, since it writes all temporary memory twice;
 * see journal/bugs/interval-count-reads-undefined-register.md.
 */
public final class MemoryPoison {
    public static final boolean IS_ENABLED = "1".equals(System.getenv("ORTHANT_POISON_MEMORY"));

    /** Half of the bits of a bitset, and a negative row, length or address. */
    private static final int PATTERN = 0xA5;

    private MemoryPoison() {}

    /** Does nothing unless {@link #IS_ENABLED}. */
    public static void fillMemory(long address, long byteCount) {
        if (IS_ENABLED) {
            Native.fill(address, byteCount, PATTERN);
        }
    }
}
