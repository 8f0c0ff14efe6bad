package io.orthant.bitmap.evaluation;

import static io.orthant.bitmap.kernel.LabelCodes.BLOCK_STEPS;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.LabelCodes;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.RowLists;
import io.orthant.bitmap.kernel.ValueLists;
import io.orthant.bitmap.memory.Native;

/**
 * The label of each row of the audience in one span, in a dimension of a {@link Crosstab}. The labels are cut into <em>parts</em>, each of which
 * has one {@linkplain LabelCodes code} per row. The index is usable only if no row has two labels of one part.
 */
final class LabelIndex {
    private static final int PART_SIZE = LabelCodes.MAX_STEP;

    private final Workspace workspace;
    private final int labelCount;
    private final int partCount;

    /** For each tile of a span and each part, the codes of the rows. 0 stands for no label. */
    private final long codes;

    /** For each cell of the other dimensions and each part, a 32-bit count per code. A range has fewer than 2^31 rows. */
    private final long counts;

    /** A power of two above all codes. */
    private final int codeCount;

    private final long[] blockBitsets = new long[LabelCodes.BLOCK_STEPS];
    private int fromTile = -1;
    private boolean isUsable;

    /** Takes scratch memory for spans of {@code spanTiles}, and for {@code otherCellCount} counts per label. */
    LabelIndex(Workspace workspace, int spanTiles, int labelCount, int otherCellCount) {
        this.workspace = workspace;
        this.labelCount = labelCount;
        partCount = Math.ceilDiv(labelCount, PART_SIZE);
        codeCount = 2 * Integer.highestOneBit(getStep(0));
        codes = workspace.scratch.allocate((long) spanTiles * partCount * Bitsets.BITS);
        long countBytes = (long) otherCellCount * partCount * codeCount * Integer.BYTES;
        counts = workspace.scratch.allocate(countBytes);
        Native.fill(counts, countBytes, 0);
    }

    /**
     * Indexes a span unless it is the current one, and returns whether the index is usable there.
     *
     * @param labelBitsets has the address of each label's bitsets in the span, from {@code firstIndex} on
     */
    boolean tryIndexSpan(int newFromTile, int toTile, long audience, long[] labelBitsets, int firstIndex) {
        if (fromTile == newFromTile) {
            return isUsable;
        }
        fromTile = newFromTile;
        isUsable = true;
        int tileCount = toTile - fromTile;
        for (int part = 0; part < partCount && isUsable; part++) {
            isUsable = tryIndexPart(part, tileCount, audience, labelBitsets, firstIndex + part * PART_SIZE);
        }
        return isUsable;
    }

    /** Counts the rows of {@code tile}'s {@code bitset} by label. {@code rows} is scratch memory for those of a tile. */
    void addRows(int otherCell, int tile, long bitset, long rows) {
        int rowCount = RowLists.expandBitsets(rows, bitset, 1, 0);
        for (int part = 0; part < partCount; part++) {
            LabelCodes.countRows(
                    locateCounts(otherCell, part), locateCodes(tile - fromTile, part), rows, rowCount, Integer.BYTES);
        }
    }

    /** Like {@link #addRows}, for a {@linkplain ValueLists list} of rows. */
    void addValues(int otherCell, int tile, long values, int valueCount) {
        for (int part = 0; part < partCount; part++) {
            LabelCodes.countRows(
                    locateCounts(otherCell, part),
                    locateCodes(tile - fromTile, part),
                    values,
                    valueCount,
                    Character.BYTES);
        }
    }

    int getCount(int otherCell, int label) {
        return Memory.getInt(locateCounts(otherCell, label / PART_SIZE), LabelCodes.getCode(getStep(label)));
    }

    private boolean tryIndexPart(int part, int tileCount, long audience, long[] labelBitsets, int firstIndex) {
        long position = workspace.scratch.getPosition();
        long union = workspace.scratch.allocate((1L + LabelCodes.DIGIT_COUNT) * LabelCodes.DIGIT_STRIDE);
        long digits = union + LabelCodes.DIGIT_STRIDE;
        for (int index = 0; index <= LabelCodes.DIGIT_COUNT; index++) {
            Bitsets.clear(union + (long) index * LabelCodes.DIGIT_STRIDE, tileCount);
        }
        int size = getStep(part * PART_SIZE);
        boolean hasOverlap = false;
        for (int step = Math.ceilDiv(size, BLOCK_STEPS) * BLOCK_STEPS; step > 0 && !hasOverlap; step -= BLOCK_STEPS) {
            for (int index = 0; index < BLOCK_STEPS; index++) {
                int label = size - step + index;
                blockBitsets[index] = label < 0 ? Bitsets.EMPTY : labelBitsets[firstIndex + label];
            }
            hasOverlap = LabelCodes.addBitsets(union, digits, step, blockBitsets, audience, tileCount);
            workspace.cost += Costs.BITSET_TILE * BLOCK_STEPS * tileCount;
        }
        for (int tile = 0; tile < tileCount && !hasOverlap; tile++) {
            LabelCodes.writeCodes(locateCodes(tile, part), digits + (long) tile * Bitsets.BYTES);
            workspace.cost += Costs.RESULT_TILE;
        }
        workspace.scratch.releaseTo(position);
        return !hasOverlap;
    }

    /** Returns the number of labels from {@code label} to the end of its part. */
    private int getStep(int label) {
        return Math.min(PART_SIZE - label % PART_SIZE, labelCount - label);
    }

    private long locateCodes(int spanIndex, int part) {
        return codes + (long) (spanIndex * partCount + part) * Bitsets.BITS;
    }

    private long locateCounts(int otherCell, int part) {
        return counts + ((long) otherCell * partCount + part) * codeCount * Integer.BYTES;
    }
}
