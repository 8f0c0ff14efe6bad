package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.RowLists;
import io.orthant.bitmap.kernel.ValueLists;
import java.util.Arrays;

/** The label of each row of one tile, in a dimension of a {@link Crosstab}. It is usable only if no row has two. */
final class LabelIndex {
    static final int BYTES = Bitsets.BITS * Character.BYTES;

    /** The label plus 1, or 0 for none. */
    private final char[] codes = new char[Bitsets.BITS];

    private final int[] countsByCode;
    private int tile = -1;
    private boolean isUsable;

    LabelIndex(int labelCount) {
        countsByCode = new int[labelCount + 1];
    }

    /** Returns true, and clears the index, unless it holds {@code newTile} already. */
    boolean startTile(int newTile) {
        if (tile == newTile) {
            return false;
        }
        tile = newTile;
        isUsable = true;
        Arrays.fill(codes, (char) 0);
        return true;
    }

    boolean isUsable() {
        return isUsable;
    }

    /** Gives {@code label} to the rows in both {@code members} and {@code audience}. {@code rows} is scratch memory for those of a tile. */
    void addLabel(int label, long members, long audience, long rows) {
        int previousCodes = 0;
        for (int index = 0, count = RowLists.expandWords(rows, members, audience, Bitsets.WORDS, 0);
                index < count;
                index++) {
            int row = (char) Memory.getInt(rows, index);
            previousCodes |= codes[row];
            codes[row] = (char) (label + 1);
        }
        isUsable &= previousCodes == 0;
    }

    /** Adds the number of rows of {@code bitset} with each label to {@code counts[firstIndex + label * stride]}. */
    void addCounts(long bitset, long rows, long[] counts, int firstIndex, int stride) {
        for (int index = 0, count = RowLists.expandBitsets(rows, bitset, 1, 0); index < count; index++) {
            countsByCode[codes[(char) Memory.getInt(rows, index)]]++;
        }
        moveCounts(counts, firstIndex, stride);
    }

    /** Like {@link #addCounts}, for a {@linkplain ValueLists list} of rows. */
    void addValueCounts(long values, int valueCount, long[] counts, int firstIndex, int stride) {
        for (int index = 0; index < valueCount; index++) {
            countsByCode[codes[ValueLists.getValue(values, index)]]++;
        }
        moveCounts(counts, firstIndex, stride);
    }

    private void moveCounts(long[] counts, int firstIndex, int stride) {
        for (int code = 1; code < countsByCode.length; code++) {
            counts[firstIndex + (code - 1) * stride] += countsByCode[code];
        }
        Arrays.fill(countsByCode, 0);
    }
}
