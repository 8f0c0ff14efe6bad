package io.orthant.bitmap.values;

import static io.orthant.bitmap.values.ValueBlock.BITSET_GROUP_BYTES;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.ValueAdditions;
import io.orthant.bitmap.kernel.ValueArrays;
import io.orthant.bitmap.kernel.ValueTile;
import io.orthant.bitmap.kernel.ValueTotals;
import io.orthant.bitmap.values.ValueBlock.Layout;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.function.LongUnaryOperator;

/**
 * One sum per row of a tile, over the values of several tags. The tags' formats bound the sums, so they take the narrowest width that
 * cannot overflow: 4 bytes, 8 bytes, or one long each for the sums of the values' low and high halves.
 */
public final class TileSums implements TileValues {
    /** What the addends can add up to. */
    public static final class Bound {
        private int scale;
        private BigInteger millionths = BigInteger.ZERO;

        /** Includes an addend that counts {@code weight} times. */
        public void addFormat(ValueFormat format, int weight) {
            scale = Math.max(scale, format.scale());
            millionths = millionths.add(BigInteger.valueOf(format.magnitude() * Decimals.getUnit(format.scale()))
                    .multiply(BigInteger.valueOf(weight)));
        }
    }

    private static final int SPLIT_WIDTH = 2 * Long.BYTES;
    private static final int GROUP_ROWS = BITSET_GROUP_BYTES * Byte.SIZE;

    private final int scale;
    private final BigInteger magnitude;
    private final int width;
    private final long sums;

    /** @param allocator returns the address of a number of bytes */
    public TileSums(Bound bound, LongUnaryOperator allocator) {
        scale = bound.scale;
        magnitude = bound.millionths.divide(BigInteger.valueOf(Decimals.getUnit(scale)));
        width = magnitude.bitLength() < Integer.SIZE
                ? Integer.BYTES
                : magnitude.bitLength() < Long.SIZE ? Long.BYTES : SPLIT_WIDTH;
        sums = allocator.applyAsLong((long) Bitsets.BITS * width);
    }

    /** Returns whether a tile of a bitset is added with vectors, in a time that does not depend on its members. */
    public boolean addsVectors() {
        return width == Integer.BYTES && ValueAdditions.IS_SUPPORTED;
    }

    public void clearSums() {
        Bitsets.clear(sums, width * Byte.SIZE);
    }

    /** Adds the values that {@code block} has in {@code tile}, each {@code weight} times. */
    public void addBlock(ValueBlock block, int tile, int weight) {
        if (tile >= block.getTileCount()) {
            return;
        }
        long factor = getFactor(block.getScale());
        if (block.getLayout() == Layout.LIST && width == Integer.BYTES) {
            int start = block.getStart(tile);
            ValueAdditions.addListedValues(
                    sums,
                    block.locateKey(start),
                    block.getEnd(tile) - start,
                    block.locateValue(start),
                    block.getWidth(),
                    (int) (factor * weight));
            return;
        }
        if (block.getLayout() != Layout.BITSET) {
            for (int slot = block.findTileStart(tile), end = block.findTileEnd(tile); slot < end; slot++) {
                addUnits(block.getTileRow(slot), block.getUnits(slot) * factor, weight);
            }
            return;
        }
        int group = Layout.BITSET.countGroups(tile);
        for (int row = 0; row < Bitsets.BITS; row += GROUP_ROWS, group++) {
            long values = block.locateValue(block.getStart(group));
            if (addsVectors()) {
                ValueAdditions.addValues(
                        locateSum(row), block.locateBits(group), values, block.getWidth(), (int) (factor * weight));
            } else {
                addGroup(row, block.locateBits(group), values, block.getWidth(), factor, weight);
            }
        }
    }

    /** Adds {@code weight} for each row of a bitset. */
    public void addOnes(long bitset, int weight) {
        if (addsVectors()) {
            ValueAdditions.addConstant(sums, bitset, (int) (getFactor(0) * weight));
            return;
        }
        for (int row = findNextRow(bitset, 0); row < Bitsets.BITS; row = findNextRow(bitset, row + 1)) {
            addOne(row, weight);
        }
    }

    /** Adds {@code weight} for a row of the tile, from 0 to 65,535. */
    public void addOne(int row, int weight) {
        addUnits(row, getFactor(0), weight);
    }

    @Override
    public int getScale() {
        return scale;
    }

    @Override
    public BigInteger getMagnitude() {
        return magnitude;
    }

    @Override
    public void filterRows(long bitset, ValuePredicate predicate) {
        if (width != SPLIT_WIDTH) {
            Scans.filterRows(bitset, ValueTile.ofArray(sums, width, Bitsets.BITS), predicate);
            return;
        }
        for (int row = findNextRow(bitset, 0); row < Bitsets.BITS; row = findNextRow(bitset, row + 1)) {
            if (!predicate.acceptsUnits(getSplitSum(row))) {
                Bitsets.clearBit(bitset, row);
            }
        }
    }

    @Override
    public Totals computeTotals(long bitset) {
        if (width != SPLIT_WIDTH) {
            return Scans.computeTotals(bitset, ValueTile.ofArray(sums, width, Bitsets.BITS), scale);
        }
        Totals totals = Totals.EMPTY;
        for (int row = findNextRow(bitset, 0); row < Bitsets.BITS; row = findNextRow(bitset, row + 1)) {
            totals = totals.add(Totals.ofValue(new BigDecimal(getSplitSum(row), scale)));
        }
        return totals;
    }

    private void addGroup(int firstRow, long members, long values, int valueWidth, long factor, int weight) {
        long value = values;
        for (int row = 0; row < GROUP_ROWS; row += Long.SIZE) {
            for (long word = Memory.getLong(members + row / Byte.SIZE); word != 0; word &= word - 1) {
                addUnits(
                        firstRow + row + Long.numberOfTrailingZeros(word),
                        ValueArrays.getValue(value, valueWidth) * factor,
                        weight);
                value += valueWidth;
            }
        }
    }

    private void addUnits(int row, long units, int weight) {
        if (width == Integer.BYTES) {
            Memory.putInt(sums, row, Memory.getInt(sums, row) + (int) units * weight);
            return;
        }
        long sum = locateSum(row);
        if (width == Long.BYTES) {
            Memory.putLong(sum, Memory.getLong(sum) + units * weight);
        } else {
            // The carry keeps the low half from overflowing, whatever the weights.
            long low = Memory.getLong(sum) + Integer.toUnsignedLong((int) units) * weight;
            long high = (units >> Integer.SIZE) * weight + (low >>> Integer.SIZE);
            Memory.putLong(sum, Integer.toUnsignedLong((int) low));
            Memory.putLong(sum + Long.BYTES, Math.addExact(Memory.getLong(sum + Long.BYTES), high));
        }
    }

    private BigInteger getSplitSum(int row) {
        return ValueTotals.joinHalves(Memory.getLong(locateSum(row) + Long.BYTES), Memory.getLong(locateSum(row)));
    }

    private long locateSum(int row) {
        return sums + (long) row * width;
    }

    /** Returns the sums' units in one unit of {@code addendScale} places. */
    private long getFactor(int addendScale) {
        return Decimals.getUnit(Decimals.MAX_SCALE - scale + addendScale);
    }

    /** Returns {@link Bitsets#BITS} if no row from {@code fromRow} on is set. */
    private static int findNextRow(long bitset, int fromRow) {
        for (int row = fromRow; row < Bitsets.BITS; row = (row | (Long.SIZE - 1)) + 1) {
            long word = Memory.getLong(bitset + (long) (row / Long.SIZE) * Long.BYTES) >>> row;
            if (word != 0) {
                return row + Long.numberOfTrailingZeros(word);
            }
        }
        return Bitsets.BITS;
    }
}
