package io.orthant.bitmap.values;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.memory.Native;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.values.ValueBlock.Layout;
import java.util.function.LongConsumer;

/** Fills a new {@link ValueBlock} with members in ascending order. */
public final class ValueBlockBuilder implements ValueBlock.MemberVisitor {
    /** The slots of a group's first extent, and the least that a free end has. */
    static final int MIN_GROUP_CAPACITY = 4;

    private static final int MIN_GAP = 2;

    // The shares of the members that become gaps and the free end, and of the tiles that are spare.
    private static final int GAP_DIVISOR = 8;
    private static final int FREE_END_DIVISOR = 16;
    private static final int SPARE_TILE_DIVISOR = 8;

    /** The free slots of a block. */
    private enum Slack {
        NONE,

        /** Any one row of the block's tiles can be appended without a rewrite. */
        FREE_END,

        /** Any one row of the block's tiles can be inserted without a rewrite. */
        GAPS
    }

    private final ValueBlock block;
    private final Layout layout;
    private final boolean hasGaps;
    private final long unit;
    private int group;
    private int groupStart;
    private int nextSlot;

    /** Allocates the block, for at most {@code memberCount} members in the first {@code tileCount} tiles. */
    private ValueBlockBuilder(
            NativeHeap heap,
            int memberCount,
            int tileCount,
            ValueFormat format,
            Slack slack,
            LongConsumer reserveBytes) {
        hasGaps = slack == Slack.GAPS;
        layout = Layout.choose(memberCount, tileCount);
        unit = Decimals.getUnit(format.scale());
        long slotCapacity = memberCount;
        int tileCapacity = tileCount;
        if (hasGaps) {
            long gapCount = memberCount / GAP_DIVISOR + (long) MIN_GAP * layout.countGroups(tileCount);
            slotCapacity += Math.min(gapCount, (long) tileCount * Bitsets.BITS - memberCount);
        }
        if (slack != Slack.NONE) {
            slotCapacity += memberCount / FREE_END_DIVISOR + MIN_GROUP_CAPACITY;
            tileCapacity += tileCount / SPARE_TILE_DIVISOR;
        }
        block = new ValueBlock()
                .allocate(heap, layout, tileCapacity, Math.toIntExact(slotCapacity), format, reserveBytes);
        if (hasGaps) {
            block.markInsertions();
        }
    }

    /**
     * Returns a block without gaps, in the narrowest format.
     *
     * @param reserveBytes gets the size of the block before its allocation, and may throw
     */
    public static long createBlock(NativeHeap heap, ValueSequence values, LongConsumer reserveBytes) {
        var sizes = new ValueBlock.MemberVisitor() {
            int memberCount;
            int tileCount;
            ValueFormat format = ValueFormat.EMPTY;

            @Override
            public void visitMember(int row, long millionths) {
                memberCount++;
                tileCount = row / Bitsets.BITS + 1;
                format = format.includeValue(millionths);
            }
        };
        values.visitMembers(sizes);
        ValueBlockBuilder builder =
                new ValueBlockBuilder(heap, sizes.memberCount, sizes.tileCount, sizes.format, Slack.NONE, reserveBytes);
        try {
            values.visitMembers(builder);
        } catch (RuntimeException e) {
            // A slice may come from a damaged file.
            heap.release(builder.block.getAddress());
            throw e;
        }
        return builder.finishBlock();
    }

    /** Returns a block with the content of {@code source}, whose tiles and format must fit the given ones. With {@code hasSlack}, it has room for more members. */
    public static long copyBlock(
            NativeHeap heap, ValueBlock source, int tileCount, ValueFormat format, boolean hasSlack) {
        Slack slack = !hasSlack ? Slack.NONE : source.hasInsertions() ? Slack.GAPS : Slack.FREE_END;
        ValueBlockBuilder builder =
                new ValueBlockBuilder(heap, source.getMemberCount(), tileCount, format, slack, _ -> {});
        if (builder.layout == source.getLayout()
                && format.scale() == source.getScale()
                && format.getWidth() == source.getWidth()) {
            builder.copyGroups(source);
        } else {
            source.visitMembers(0, tileCount, builder);
        }
        return builder.finishBlock();
    }

    @Override
    public void visitMember(int row, long millionths) {
        finishGroupsBefore(row >>> layout.groupShift);
        block.putMember(nextSlot, row);
        block.putUnits(nextSlot++, millionths / unit);
    }

    /** Returns the block's address, with its one reference. */
    public long finishBlock() {
        finishGroupsBefore(layout.countGroups(block.getTileCapacity()));
        block.setUsedSlotCount(nextSlot);
        return block.getAddress();
    }

    private void copyGroups(ValueBlock source) {
        int tileCount = source.getTileCount();
        for (int index = 0; index < layout.countGroups(tileCount); index++) {
            finishGroupsBefore(index);
            int count = source.getEnd(index) - source.getStart(index);
            block.copySlots(nextSlot, source, source.getStart(index), count);
            nextSlot += count;
        }
        if (layout == Layout.BITSET) {
            Native.copy(block.getMembersAddress(), source.getMembersAddress(), (long) tileCount * Bitsets.BYTES);
        }
        block.setMemberCount(source.getMemberCount());
        block.setTileCount(tileCount);
    }

    private void finishGroupsBefore(int nextGroup) {
        for (; group < nextGroup; group++) {
            int count = nextSlot - groupStart;
            int capacity = hasGaps && count > 0 ? layout.limitSlots(count + count / GAP_DIVISOR + MIN_GAP) : count;
            int limit = Math.min(groupStart + capacity, block.getSlotCapacity());
            block.setGroup(group, groupStart, nextSlot, limit);
            groupStart = limit;
            nextSlot = limit;
        }
    }
}
