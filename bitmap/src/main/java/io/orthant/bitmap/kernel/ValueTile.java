package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.ValueArrays.GROUP_STRIDE;
import static io.orthant.bitmap.kernel.ValueArrays.GROUP_WORDS;

import java.lang.foreign.Arena;

/**
 * The addresses of the {@link ValueArrays values} of up to one tile.
 *
 * @param members a bitset of {@code wordCount} words
 * @param starts a table with the index of each group's first value, at a distance of {@link ValueArrays#GROUP_STRIDE}
 * @param values the value with the index 0
 */
public record ValueTile(long members, int wordCount, long starts, long values, int width) {
    private static final int GROUP_SHIFT = Integer.numberOfTrailingZeros(GROUP_WORDS);
    private static final int GROUP_COUNT = Bitsets.WORDS / GROUP_WORDS;
    private static final long FULL_BITSET = Arena.global()
            .allocate(Bitsets.BYTES, Bitsets.ALIGNMENT)
            .fill((byte) -1)
            .address();
    private static final long FULL_STARTS = Arena.global()
            .allocate((long) GROUP_COUNT * GROUP_STRIDE * Integer.BYTES, Integer.BYTES)
            .address();

    static {
        for (int group = 0; group < GROUP_COUNT; group++) {
            Memory.putInt(FULL_STARTS, group * GROUP_STRIDE, group * GROUP_WORDS * Long.SIZE);
        }
    }

    /** Returns a tile in which row n has value n of an array. Its rows are {@code valueCount} rounded up to whole words. */
    public static ValueTile ofArray(long values, int width, int valueCount) {
        return new ValueTile(FULL_BITSET, Math.ceilDiv(valueCount, Long.SIZE), FULL_STARTS, values, width);
    }

    /** Returns the address of the first value of word {@code index}. The values of the previous word end at {@code previousEnd}. */
    long locateWord(int index, long previousEnd) {
        return (index & (GROUP_WORDS - 1)) != 0
                ? previousEnd
                : values + (long) Memory.getInt(starts, (index >>> GROUP_SHIFT) * GROUP_STRIDE) * width;
    }
}
