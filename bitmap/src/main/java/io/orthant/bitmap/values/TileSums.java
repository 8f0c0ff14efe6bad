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
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * One sum per row of a tile, over the values of several tags. The tags' formats bound the sums, so they take the narrowest width that
 * cannot overflow: 4 bytes, 8 bytes, or one long each for the sums of the values' low and high halves.
 */
public final class TileSums implements TileValues {
    private static final int SPLIT_WIDTH = 2 * Long.BYTES;
    private static final int GROUP_ROWS = BITSET_GROUP_BYTES * Byte.SIZE;

    private final int scale;
    private final BigInteger magnitude;
    private final int width;
    private final long sums;

    /**
     * @param formats one for each addend
     * @param allocator returns the address of a number of bytes
     */
    public TileSums(List<ValueFormat> formats, LongUnaryOperator allocator) {
        scale = formats.stream().mapToInt(ValueFormat::scale).max().orElse(0);
        BigInteger bound = BigInteger.ZERO;
        for (ValueFormat format : formats) {
            bound = bound.add(BigInteger.valueOf(format.magnitude() * getFactor(format.scale())));
        }
        magnitude = bound;
        width = bound.bitLength() < Integer.SIZE
                ? Integer.BYTES
                : bound.bitLength() < Long.SIZE ? Long.BYTES : SPLIT_WIDTH;
        sums = allocator.applyAsLong((long) Bitsets.BITS * width);
    }

    /** Returns whether a tile of a bitset is added with vectors, in a time that does not depend on its members. */
    public boolean addsVectors() {
        return width == Integer.BYTES && ValueAdditions.IS_SUPPORTED;
    }

    public void clearSums() {
        Bitsets.clear(sums, width * Byte.SIZE);
    }

    /** Adds the values that {@code block} has in {@code tile}. */
    public void addBlock(ValueBlock block, int tile) {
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
                    (int) factor);
            return;
        }
        if (block.getLayout() != Layout.BITSET) {
            for (int slot = block.findTileStart(tile), end = block.findTileEnd(tile); slot < end; slot++) {
                addUnits(block.getTileRow(slot), block.getUnits(slot) * factor);
            }
            return;
        }
        int group = Layout.BITSET.countGroups(tile);
        for (int row = 0; row < Bitsets.BITS; row += GROUP_ROWS, group++) {
            long values = block.locateValue(block.getStart(group));
            if (addsVectors()) {
                ValueAdditions.addValues(
                        locateSum(row), block.locateBits(group), values, block.getWidth(), (int) factor);
            } else {
                addGroup(row, block.locateBits(group), values, block.getWidth(), factor);
            }
        }
    }

    /** Adds 1 for each row of a bitset. */
    public void addOnes(long bitset) {
        if (addsVectors()) {
            ValueAdditions.addConstant(sums, bitset, (int) getFactor(0));
            return;
        }
        for (int row = findNextRow(bitset, 0); row < Bitsets.BITS; row = findNextRow(bitset, row + 1)) {
            addOne(row);
        }
    }

    /** Adds 1 for a row of the tile, from 0 to 65,535. */
    public void addOne(int row) {
        addUnits(row, getFactor(0));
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

    private void addGroup(int firstRow, long members, long values, int valueWidth, long factor) {
        long value = values;
        for (int row = 0; row < GROUP_ROWS; row += Long.SIZE) {
            for (long word = Memory.getLong(members + row / Byte.SIZE); word != 0; word &= word - 1) {
                addUnits(
                        firstRow + row + Long.numberOfTrailingZeros(word),
                        ValueArrays.getValue(value, valueWidth) * factor);
                value += valueWidth;
            }
        }
    }

    private void addUnits(int row, long units) {
        if (width == Integer.BYTES) {
            Memory.putInt(sums, row, Memory.getInt(sums, row) + (int) units);
            return;
        }
        long sum = locateSum(row);
        if (width == Long.BYTES) {
            Memory.putLong(sum, Memory.getLong(sum) + units);
        } else {
            Memory.putLong(sum, Memory.getLong(sum) + Integer.toUnsignedLong((int) units));
            Memory.putLong(sum + Long.BYTES, Memory.getLong(sum + Long.BYTES) + (units >> Integer.SIZE));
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
