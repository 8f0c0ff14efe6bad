package io.orthant.bitmap.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;

/** Writes and atomic operations on native memory by address. {@link io.orthant.bitmap.kernel.Memory} has the plain reads. */
public final class Native {
    private static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
    private static final VarHandle INTS = ValueLayout.JAVA_INT.varHandle();
    private static final VarHandle LONGS = ValueLayout.JAVA_LONG.varHandle();

    private Native() {}

    public static void putByte(long address, int value) {
        ADDRESS_SPACE.set(JAVA_BYTE, address, (byte) value);
    }

    public static void putChar(long address, int value) {
        ADDRESS_SPACE.set(JAVA_CHAR_UNALIGNED, address, (char) value);
    }

    public static void putInt(long address, int value) {
        ADDRESS_SPACE.set(JAVA_INT_UNALIGNED, address, value);
    }

    /** The extents may overlap. */
    public static void copy(long target, long source, long byteCount) {
        MemorySegment.copy(ADDRESS_SPACE, source, ADDRESS_SPACE, target, byteCount);
    }

    public static void fill(long address, long byteCount, int value) {
        ADDRESS_SPACE.asSlice(address, byteCount).fill((byte) value);
    }

    public static void write(long address, byte[] source, int offset, int count) {
        MemorySegment.copy(source, offset, ADDRESS_SPACE, JAVA_BYTE, address, count);
    }

    public static boolean compareAndSetLong(long address, long expected, long value) {
        return LONGS.compareAndSet(ADDRESS_SPACE, address, expected, value);
    }

    static int getIntAcquire(long address) {
        return (int) INTS.getAcquire(ADDRESS_SPACE, address);
    }

    static int getAndAddInt(long address, int increment) {
        return (int) INTS.getAndAdd(ADDRESS_SPACE, address, increment);
    }
}
