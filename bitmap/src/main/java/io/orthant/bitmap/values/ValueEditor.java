package io.orthant.bitmap.values;

import static io.orthant.bitmap.Decimals.NO_VALUE;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.values.ValueBlock.Layout;
import java.util.function.IntUnaryOperator;

/**
 * Edits one {@link ValueBlock} at a time. Each edit returns the row's previous millionths, or {@link Decimals#NO_VALUE}.
 *
 * <p>A new member takes a slot of the gap after or before its group, whichever is nearer. A group without a gap moves to the free end, with a larger one. The editor
 * rewrites the block if the free end is used up, a value needs another width or scale, or the block is shared. Each rewrite leaves
 * gaps in proportion to the members, so an edit takes amortized constant time. A block that has only had ascending rows
 * has just the free end.
 */
public final class ValueEditor {
    private static final int GROWTH_DIVISOR = 4;

    /** A block shrinks once its members take less than this part of its slots. */
    private static final int SHRINK_DIVISOR = 4;

    private static final int MIN_SHRINKING_CAPACITY = 64;

    private final NativeHeap heap;
    private final ValueBlock block = new ValueBlock();
    private boolean isShared;

    public ValueEditor(NativeHeap heap) {
        this.heap = heap;
    }

    /** Returns a new block with {@code values} in the rows, in any order, that {@code mapRow} returns. It omits those that get -1. */
    public static long mapRows(NativeHeap heap, ValueSequence values, IntUnaryOperator mapRow) {
        ValueEditor editor = new ValueEditor(heap);
        editor.openBlock(ValueBlockBuilder.createBlock(heap, ValueSequence.EMPTY, _ -> {}));
        try {
            values.visitMembers((row, millionths) -> {
                int newRow = mapRow.applyAsInt(row);
                if (newRow >= 0) {
                    editor.putValue(newRow, millionths);
                }
            });
        } catch (RuntimeException e) {
            // A slice may come from a damaged file.
            heap.release(editor.block.getAddress());
            throw e;
        }
        return editor.finishBlock();
    }

    /** Takes over the caller's reference to {@code address}, until {@link #finishBlock}. */
    public void openBlock(long address) {
        block.open(address);
        isShared = heap.isShared(address);
    }

    /** Returns the edited block, and passes its reference to the caller. */
    public long finishBlock() {
        if (block.getSlotCapacity() > MIN_SHRINKING_CAPACITY
                && block.getMemberCount() < block.getSlotCapacity() / SHRINK_DIVISOR) {
            rewriteBlock(0, block.getFormat());
        }
        return block.getAddress();
    }

    /** Gives a new member the value 1, and leaves an existing one as it is. */
    public long addRow(int row) {
        int slot = findSlot(row);
        return slot >= 0 ? getValue(slot) : writeValue(row, slot, Decimals.ONE);
    }

    public long putValue(int row, long millionths) {
        return writeValue(row, findSlot(row), millionths);
    }

    /** Changes nothing if the sum is not {@link Decimals#isValid}. */
    public long incrementValue(int row, long millionths) {
        int slot = findSlot(row);
        long oldValue = slot < 0 ? 0 : getValue(slot);
        return Decimals.isValid(oldValue + millionths) ? writeValue(row, slot, oldValue + millionths) : oldValue;
    }

    public long removeRow(int row) {
        int slot = findSlot(row);
        if (slot < 0) {
            return NO_VALUE;
        }
        if (isShared) {
            rewriteBlock(row, block.getFormat());
            slot = block.findSlot(row);
        }
        long oldValue = getValue(slot);
        int group = row >>> block.getLayout().groupShift;
        int end = block.getEnd(group) - 1;
        block.copySlots(slot, block, slot + 1, end - slot);
        block.setEnd(group, end);
        if (block.getLayout() == Layout.BITSET) {
            Bitsets.clearBit(block.getMembersAddress(), row);
        }
        block.setMemberCount(block.getMemberCount() - 1);
        return oldValue;
    }

    private int findSlot(int row) {
        return block.coversRow(row) ? block.findSlot(row) : -1;
    }

    private long getValue(int slot) {
        return block.getUnits(slot) * Decimals.getUnit(block.getScale());
    }

    private long writeValue(int row, int foundSlot, long millionths) {
        long oldValue = foundSlot < 0 ? NO_VALUE : getValue(foundSlot);
        if (oldValue == millionths) {
            return oldValue;
        }
        long unit = Decimals.getUnit(block.getScale());
        long units = millionths / unit;
        int slot = foundSlot;
        if (isShared
                || units * unit != millionths
                || Decimals.findWidth(0, Math.abs(units)) > block.getWidth()
                || !block.coversRow(row)) {
            rewriteBlock(row, block.getFormat().includeValue(millionths));
            units = millionths / Decimals.getUnit(block.getScale());
            slot = block.findSlot(row);
        }
        slot = slot < 0 ? insertRow(row, ~slot) : slot;
        block.putUnits(slot, units);
        if (Math.abs(units) > block.getMagnitude()) {
            block.setMagnitude(Math.abs(units));
        }
        return oldValue;
    }

    /** Returns the slot of the new member, which precedes the member at {@code insertionSlot}. */
    private int insertRow(int row, int insertionSlot) {
        int group = row >>> block.getLayout().groupShift;
        int slot = insertionSlot;
        if (!block.hasInsertions()) {
            if (isAppended(group, slot)) {
                return appendRow(row, group);
            }
            block.markInsertions();
        }
        if (block.insertsDownward(group, slot)) {
            int start = block.getStart(group) - 1;
            block.copySlots(start, block, start + 1, --slot - start);
            block.setGroup(group - 1, block.getStart(group - 1), block.getEnd(group - 1), start);
            block.setGroup(group, start, block.getEnd(group), block.getLimit(group));
            block.putMember(slot, row);
            return slot;
        }
        if (block.getEnd(group) == block.getLimit(group)) {
            if (!tryGrowGroup(group)) {
                rewriteBlock(row, block.getFormat());
            }
            return insertRow(row, ~block.findSlot(row));
        }
        int end = block.getEnd(group);
        if (slot < end) {
            block.copySlots(slot + 1, block, slot, end - slot);
        }
        block.setEnd(group, end + 1);
        block.putMember(slot, row);
        return slot;
    }

    /** Returns whether a new member at {@code slot} could take the first slot of the free end. */
    private boolean isAppended(int group, int slot) {
        return slot == block.getEnd(group)
                && (slot == block.getStart(group) || block.getLimit(group) == block.getUsedSlotCount());
    }

    /** Returns the slot of the new member, and leaves no gap after it. */
    private int appendRow(int row, int group) {
        int slot = block.getEnd(group);
        if (slot < block.getLimit(group)) {
            block.setEnd(group, slot + 1);
        } else if (block.getUsedSlotCount() < block.getSlotCapacity()) {
            int count = slot - block.getStart(group);
            slot = block.getUsedSlotCount();
            block.setGroup(group, slot - count, slot + 1, slot + 1);
            block.setUsedSlotCount(slot + 1);
        } else {
            rewriteBlock(row, block.getFormat());
            return insertRow(row, ~block.findSlot(row));
        }
        block.putMember(slot, row);
        return slot;
    }

    /** The last group grows where it is. */
    private boolean tryGrowGroup(int group) {
        int start = block.getStart(group);
        int count = block.getEnd(group) - start;
        int newStart = block.getLimit(group) == block.getUsedSlotCount() ? start : block.getUsedSlotCount();
        int capacity =
                block.getLayout().limitSlots(count + count / GROWTH_DIVISOR + ValueBlockBuilder.MIN_GROUP_CAPACITY);
        if (capacity > block.getSlotCapacity() - newStart) {
            return false;
        }
        if (newStart != start) {
            block.copySlots(newStart, block, start, count);
        }
        block.setGroup(group, newStart, newStart + count, newStart + capacity);
        block.setUsedSlotCount(newStart + capacity);
        return true;
    }

    /** Replaces the block by an unshared one with free slots, which covers {@code row}. */
    private void rewriteBlock(int row, ValueFormat format) {
        int tileCount = Math.max(block.getTileCount(), (row >>> IdInterval.CHUNK_BITS) + 1);
        long copy = ValueBlockBuilder.copyBlock(heap, block, tileCount, format, true);
        heap.release(block.getAddress());
        block.open(copy);
        isShared = false;
    }
}
