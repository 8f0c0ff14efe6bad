package io.orthant.bitmap.values;

import static io.orthant.bitmap.values.ValueBlock.BITSET_GROUP_BYTES;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.ValueArrays;
import io.orthant.bitmap.kernel.ValueTile;
import io.orthant.bitmap.values.ValueBlock.Layout;
import java.math.BigInteger;

/** The values of one tile of a {@link ValueBlock}. For a list, the kernels read or write one bit per slot, which this class moves from or to the members' rows. */
public final class BlockScanner implements TileValues {
    public static final int SCRATCH_BYTES = 2 * Bitsets.BYTES;

    private static final int GROUPS_PER_TILE = Bitsets.BYTES / BITSET_GROUP_BYTES;

    private final ValueBlock block;
    private final long passingRows;
    private final long slotBits;
    private int tile;

    /** @param scratch the address of {@link #SCRATCH_BYTES} */
    public BlockScanner(ValueBlock block, long scratch) {
        this.block = block;
        passingRows = scratch;
        slotBits = scratch + Bitsets.BYTES;
    }

    public void selectTile(int newTile) {
        tile = newTile;
    }

    @Override
    public int getScale() {
        return block.getScale();
    }

    @Override
    public BigInteger getMagnitude() {
        return BigInteger.valueOf(block.getMagnitude());
    }

    @Override
    public void filterRows(long bitset, ValuePredicate predicate) {
        if (tile >= block.getTileCount()) {
            Bitsets.fill(bitset, 0);
        } else if (block.getLayout() == Layout.BITSET) {
            Scans.filterRows(bitset, openBitsetTile(), predicate);
        } else {
            filterList(bitset, predicate);
        }
    }

    @Override
    public Totals computeTotals(long bitset) {
        if (tile >= block.getTileCount()) {
            return Totals.EMPTY;
        }
        return block.getLayout() == Layout.BITSET
                ? Scans.computeTotals(bitset, openBitsetTile(), getScale())
                : computeListTotals(bitset);
    }

    private ValueTile openBitsetTile() {
        int group = tile * GROUPS_PER_TILE;
        return new ValueTile(
                block.locateBits(group),
                Bitsets.WORDS,
                block.locateGroup(group),
                block.locateValue(0),
                block.getWidth());
    }

    private void filterList(long bitset, ValuePredicate predicate) {
        int start = block.findTileStart(tile);
        int count = block.findTileEnd(tile) - start;
        Bitsets.fill(slotBits, -1L);
        Scans.filterRows(slotBits, ValueTile.ofArray(block.locateValue(start), block.getWidth(), count), predicate);
        Bitsets.fill(passingRows, 0);
        for (int index = 0; index < count; index += Long.SIZE) {
            long word = Memory.getLong(slotBits + index / Byte.SIZE) & -1L >>> Math.max(0, index + Long.SIZE - count);
            for (; word != 0; word &= word - 1) {
                Bitsets.setBit(passingRows, block.getTileRow(start + index + Long.numberOfTrailingZeros(word)));
            }
        }
        ValueArrays.intersectBits(bitset, passingRows);
    }

    private Totals computeListTotals(long bitset) {
        int start = block.findTileStart(tile);
        int count = block.findTileEnd(tile) - start;
        for (int index = 0; index < count; index += Long.SIZE) {
            long word = 0;
            for (int bit = 0; bit < Math.min(Long.SIZE, count - index); bit++) {
                word |= (long) Bitsets.getBit(bitset, block.getTileRow(start + index + bit)) << bit;
            }
            Memory.putLong(slotBits + index / Byte.SIZE, word);
        }
        return Scans.computeTotals(
                slotBits, ValueTile.ofArray(block.locateValue(start), block.getWidth(), count), getScale());
    }
}
