package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Bitsets.OFFSET_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;
import static io.orthant.bitmap.kernel.ValueArrays.BYTES;
import static io.orthant.bitmap.kernel.ValueArrays.INTS;
import static io.orthant.bitmap.kernel.ValueArrays.LONGS;
import static io.orthant.bitmap.kernel.ValueArrays.SHORTS;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Compares the values of a {@link ValueTile} with an interval. It reads the members and their values in one pass, so that the computation
 * overlaps with the cache misses. Each width has its own loop, since the JIT compiles vectors only of a constant species.
 */
public final class ValueComparisons {
    private ValueComparisons() {}

    /**
     * Keeps those rows of the bitset {@code rows} that are members, and whose value lies from {@code lowest} through {@code highest}, or
     * outside if {@code isNegated}. Both bounds must fit the width. With {@code highest == lowest - 1}, the interval has all values.
     */
    public static void filterRows(long rows, ValueTile tile, long lowest, long highest, boolean isNegated) {
        long span = highest - lowest;
        long inversion = isNegated ? -1L : 0;
        switch (tile.width()) {
            case Byte.BYTES -> filterBytes(rows, tile, (byte) lowest, (byte) span, inversion);
            case Short.BYTES -> filterShorts(rows, tile, (short) lowest, (short) span, inversion);
            case Integer.BYTES -> filterInts(rows, tile, (int) lowest, (int) span, inversion);
            default -> filterLongs(rows, tile, lowest, span, inversion);
        }
    }

    private static void filterBytes(long rows, ValueTile tile, byte lowest, byte span, long inversion) {
        ByteVector lowests = ByteVector.broadcast(BYTES, lowest);
        ByteVector spans = ByteVector.broadcast(BYTES, span);
        long address = 0;
        for (int index = 0; index < tile.wordCount(); index = (index + 1) & OFFSET_MASK) {
            address = tile.locateWord(index, address);
            long members = ValueArrays.getWord(tile.members(), index);
            long bits = 0;
            int lane = 0;
            do {
                bits |= ByteVector.fromMemorySegment(
                                        BYTES,
                                        ADDRESS_SPACE,
                                        (address + (long) lane * Byte.BYTES) & ADDRESS_MASK,
                                        ORDER)
                                .sub(lowests)
                                .compare(VectorOperators.ULE, spans)
                                .toLong()
                        << lane;
                lane = (lane + BYTES.length()) & OFFSET_MASK;
            } while (lane < Long.bitCount(members));
            ValueArrays.intersectWord(rows, index, Long.expand(bits ^ inversion, members));
            address += (long) Long.bitCount(members) * Byte.BYTES;
        }
    }

    private static void filterShorts(long rows, ValueTile tile, short lowest, short span, long inversion) {
        ShortVector lowests = ShortVector.broadcast(SHORTS, lowest);
        ShortVector spans = ShortVector.broadcast(SHORTS, span);
        long address = 0;
        for (int index = 0; index < tile.wordCount(); index = (index + 1) & OFFSET_MASK) {
            address = tile.locateWord(index, address);
            long members = ValueArrays.getWord(tile.members(), index);
            long bits = 0;
            int lane = 0;
            do {
                bits |= ShortVector.fromMemorySegment(
                                        SHORTS,
                                        ADDRESS_SPACE,
                                        (address + (long) lane * Short.BYTES) & ADDRESS_MASK,
                                        ORDER)
                                .sub(lowests)
                                .compare(VectorOperators.ULE, spans)
                                .toLong()
                        << lane;
                lane = (lane + SHORTS.length()) & OFFSET_MASK;
            } while (lane < Long.bitCount(members));
            ValueArrays.intersectWord(rows, index, Long.expand(bits ^ inversion, members));
            address += (long) Long.bitCount(members) * Short.BYTES;
        }
    }

    private static void filterInts(long rows, ValueTile tile, int lowest, int span, long inversion) {
        IntVector lowests = IntVector.broadcast(INTS, lowest);
        IntVector spans = IntVector.broadcast(INTS, span);
        long address = 0;
        for (int index = 0; index < tile.wordCount(); index = (index + 1) & OFFSET_MASK) {
            address = tile.locateWord(index, address);
            long members = ValueArrays.getWord(tile.members(), index);
            long bits = 0;
            int lane = 0;
            do {
                bits |= IntVector.fromMemorySegment(
                                        INTS,
                                        ADDRESS_SPACE,
                                        (address + (long) lane * Integer.BYTES) & ADDRESS_MASK,
                                        ORDER)
                                .sub(lowests)
                                .compare(VectorOperators.ULE, spans)
                                .toLong()
                        << lane;
                lane = (lane + INTS.length()) & OFFSET_MASK;
            } while (lane < Long.bitCount(members));
            ValueArrays.intersectWord(rows, index, Long.expand(bits ^ inversion, members));
            address += (long) Long.bitCount(members) * Integer.BYTES;
        }
    }

    private static void filterLongs(long rows, ValueTile tile, long lowest, long span, long inversion) {
        LongVector lowests = LongVector.broadcast(LONGS, lowest);
        LongVector spans = LongVector.broadcast(LONGS, span);
        long address = 0;
        for (int index = 0; index < tile.wordCount(); index = (index + 1) & OFFSET_MASK) {
            address = tile.locateWord(index, address);
            long members = ValueArrays.getWord(tile.members(), index);
            long bits = 0;
            int lane = 0;
            do {
                bits |= LongVector.fromMemorySegment(
                                        LONGS,
                                        ADDRESS_SPACE,
                                        (address + (long) lane * Long.BYTES) & ADDRESS_MASK,
                                        ORDER)
                                .sub(lowests)
                                .compare(VectorOperators.ULE, spans)
                                .toLong()
                        << lane;
                lane = (lane + LONGS.length()) & OFFSET_MASK;
            } while (lane < Long.bitCount(members));
            ValueArrays.intersectWord(rows, index, Long.expand(bits ^ inversion, members));
            address += (long) Long.bitCount(members) * Long.BYTES;
        }
    }
}
