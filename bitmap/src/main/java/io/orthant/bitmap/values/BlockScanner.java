package io.orthant.bitmap.values;

import static io.orthant.bitmap.values.ValueBlock.BITSET_GROUP_BYTES;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.ByteValueScans;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.ValueArrays;
import io.orthant.bitmap.kernel.ValueTotals;
import io.orthant.bitmap.memory.Native;
import io.orthant.bitmap.values.ValueBlock.Layout;
import java.math.BigInteger;

/**
 * The values of one tile of a {@link ValueBlock}. The kernels run on a <em>span</em>, the slots of groups that follow each other, gaps
 * included. They read or write one bit per slot, which this class moves from or to the members' rows.
 */
public final class BlockScanner implements TileValues {
    public static final int SCRATCH_BYTES = 2 * Bitsets.BYTES + Bitsets.ALIGNMENT;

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
        } else if (isScannedInOnePass() && !predicate.isEmpty()) {
            ByteValueScans.filterRows(
                    bitset,
                    block.locateBits(tile * GROUPS_PER_TILE),
                    locateStarts(),
                    block.locateValue(0),
                    predicate.lowest().byteValue(),
                    predicate.highest().byteValue(),
                    predicate.isNegated() ? -1L : 0);
        } else if (block.getLayout() == Layout.BITSET) {
            filterBitset(bitset, predicate);
        } else {
            filterList(bitset, predicate);
        }
    }

    @Override
    public Totals computeTotals(long bitset) {
        ValueTotals totals = new ValueTotals();
        if (tile >= block.getTileCount()) {
            return Totals.EMPTY;
        } else if (isScannedInOnePass()) {
            ByteValueScans.addTotals(
                    bitset, block.locateBits(tile * GROUPS_PER_TILE), locateStarts(), block.locateValue(0), totals);
        } else if (block.getLayout() == Layout.BITSET) {
            addBitsetTotals(bitset, totals);
        } else {
            addListTotals(bitset, totals);
        }
        return Scans.convertTotals(totals, getScale());
    }

    private boolean isScannedInOnePass() {
        return ByteValueScans.IS_SUPPORTED && block.getLayout() == Layout.BITSET && block.getWidth() == Byte.BYTES;
    }

    private long locateStarts() {
        return block.locateGroup(tile * GROUPS_PER_TILE);
    }

    private void filterBitset(long bitset, ValuePredicate predicate) {
        for (int group = tile * GROUPS_PER_TILE; group < (tile + 1) * GROUPS_PER_TILE; ) {
            int spanStart = block.getStart(group);
            int lastGroup = findLastGroup(group);
            compareSlots(spanStart, block.getEnd(lastGroup) - spanStart, predicate);
            for (; group <= lastGroup; group++) {
                ValueArrays.spreadBits(
                        locateGroup(bitset, group),
                        block.locateBits(group),
                        slotBits,
                        block.getStart(group) - spanStart);
            }
        }
    }

    private void filterList(long bitset, ValuePredicate predicate) {
        int start = block.findTileStart(tile);
        int count = block.findTileEnd(tile) - start;
        compareSlots(start, count, predicate);
        Bitsets.fill(passingRows, 0);
        for (int index = 0; index < count; index += Long.SIZE) {
            long word = Memory.getLong(slotBits + index / Byte.SIZE) & -1L >>> Math.max(0, index + Long.SIZE - count);
            for (; word != 0; word &= word - 1) {
                Bitsets.setBit(passingRows, block.getTileRow(start + index + Long.numberOfTrailingZeros(word)));
            }
        }
        ValueArrays.intersectBits(bitset, passingRows);
    }

    private void addBitsetTotals(long bitset, ValueTotals totals) {
        for (int group = tile * GROUPS_PER_TILE; group < (tile + 1) * GROUPS_PER_TILE; ) {
            int spanStart = block.getStart(group);
            int lastGroup = findLastGroup(group);
            int count = block.getEnd(lastGroup) - spanStart;
            Native.fill(slotBits, count / Byte.SIZE + 2L * Long.BYTES, 0);
            for (; group <= lastGroup; group++) {
                ValueArrays.gatherBits(
                        locateGroup(bitset, group),
                        block.locateBits(group),
                        slotBits,
                        block.getStart(group) - spanStart);
            }
            totals.addValues(block.locateValue(spanStart), block.getWidth(), count, slotBits);
        }
    }

    private void addListTotals(long bitset, ValueTotals totals) {
        int start = block.findTileStart(tile);
        int count = block.findTileEnd(tile) - start;
        for (int index = 0; index < count; index += Long.SIZE) {
            long word = 0;
            for (int bit = 0; bit < Math.min(Long.SIZE, count - index); bit++) {
                word |= (long) Bitsets.getBit(bitset, block.getTileRow(start + index + bit)) << bit;
            }
            Memory.putLong(slotBits + index / Byte.SIZE, word);
        }
        totals.addValues(block.locateValue(start), block.getWidth(), count, slotBits);
    }

    private void compareSlots(int start, int count, ValuePredicate predicate) {
        Scans.compareValues(block.locateValue(start), block.getWidth(), count, predicate, slotBits);
    }

    /** Returns the last group of the span that starts at {@code firstGroup}. */
    private int findLastGroup(int firstGroup) {
        int group = firstGroup;
        while (group + 1 < (tile + 1) * GROUPS_PER_TILE && block.getStart(group + 1) == block.getLimit(group)) {
            group++;
        }
        return group;
    }

    private static long locateGroup(long bitset, int group) {
        return bitset + (long) (group % GROUPS_PER_TILE) * BITSET_GROUP_BYTES;
    }
}
