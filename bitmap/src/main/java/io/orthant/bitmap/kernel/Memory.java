package io.orthant.bitmap.kernel;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Access to native memory by address. All of it goes through one constant segment, so that the JIT folds the segment's
 * type, liveness and thread checks whatever other segments the process uses.
 */
public final class Memory {
    static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
    static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;

    /** Changes no valid address, but proves it in bounds to the JIT, which then drops the check (journal/evaluator.md). */
    static final long ADDRESS_MASK = (1L << 62) - 1;

    private static final VarHandle ARRAY_LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ORDER);

    static {
        if (!ORDER.equals(ByteOrder.nativeOrder())) {
            throw new IllegalStateException("Orthant needs a little-endian processor");
        }
    }

    private Memory() {}

    public static byte getByte(long address) {
        return ADDRESS_SPACE.get(JAVA_BYTE, address & ADDRESS_MASK);
    }

    public static char getChar(long address) {
        return ADDRESS_SPACE.get(JAVA_CHAR_UNALIGNED, address & ADDRESS_MASK);
    }

    public static int getInt(long address) {
        return ADDRESS_SPACE.get(JAVA_INT_UNALIGNED, address & ADDRESS_MASK);
    }

    public static long getLong(long address) {
        return ADDRESS_SPACE.get(JAVA_LONG_UNALIGNED, address & ADDRESS_MASK);
    }

    // In a loop, these forms mask the base once instead of each address.

    static char getChar(long base, int index) {
        return ADDRESS_SPACE.get(JAVA_CHAR_UNALIGNED, (base & ADDRESS_MASK) + (long) index * Character.BYTES);
    }

    static void putChar(long base, int index, int value) {
        ADDRESS_SPACE.set(JAVA_CHAR_UNALIGNED, (base & ADDRESS_MASK) + (long) index * Character.BYTES, (char) value);
    }

    public static int getInt(long base, int index) {
        return ADDRESS_SPACE.get(JAVA_INT_UNALIGNED, (base & ADDRESS_MASK) + (long) index * Integer.BYTES);
    }

    public static void putInt(long base, int index, int value) {
        ADDRESS_SPACE.set(JAVA_INT_UNALIGNED, (base & ADDRESS_MASK) + (long) index * Integer.BYTES, value);
    }

    static void putByte(long address, int value) {
        ADDRESS_SPACE.set(JAVA_BYTE, address & ADDRESS_MASK, (byte) value);
    }

    public static void putLong(long address, long value) {
        ADDRESS_SPACE.set(JAVA_LONG_UNALIGNED, address & ADDRESS_MASK, value);
    }

    public static boolean hasBytes(long address, byte[] expected) {
        // MemorySegment.mismatch has a fixed cost that exceeds the comparison of an ID.
        long difference = 0;
        int offset = 0;
        for (; offset <= expected.length - Long.BYTES; offset += Long.BYTES) {
            difference |= getLong(address + offset) ^ (long) ARRAY_LONGS.get(expected, offset);
        }
        for (; offset < expected.length; offset++) {
            difference |= getByte(address + offset) ^ expected[offset];
        }
        return difference == 0;
    }

    public static void read(long address, byte[] target, int offset, int count) {
        MemorySegment.copy(ADDRESS_SPACE, JAVA_BYTE, address, target, offset, count);
    }

    public static void read(long address, char[] target, int offset, int count) {
        MemorySegment.copy(ADDRESS_SPACE, JAVA_CHAR_UNALIGNED, address, target, offset, count);
    }

    public static void read(long address, long[] target) {
        MemorySegment.copy(ADDRESS_SPACE, JAVA_LONG_UNALIGNED, address, target, 0, target.length);
    }

    public static void write(long address, int[] source, int offset, int count) {
        MemorySegment.copy(source, offset, ADDRESS_SPACE, JAVA_INT_UNALIGNED, address, count);
    }

    public static void write(long address, long[] source) {
        MemorySegment.copy(source, 0, ADDRESS_SPACE, JAVA_LONG_UNALIGNED, address, source.length);
    }

    public static void write(long address, char[] source, int offset, int count) {
        MemorySegment.copy(source, offset, ADDRESS_SPACE, JAVA_CHAR_UNALIGNED, address, count);
    }
}
