package io.orthant.bitmap.values;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.Prefetcher;
import io.orthant.bitmap.kernel.ValueArrays;
import io.orthant.bitmap.memory.Native;
import io.orthant.bitmap.memory.NativeHeap;
import java.util.function.LongConsumer;

/**
 * A reusable window on the one native block that holds the members and the values of a tag.
 *
 * <p>The rows are cut into <em>groups</em> of equal length. A group's members have consecutive <em>slots</em> in row order, from its
 * start to its end. A gap follows, up to its limit. Groups may lie in any order, and the slots after the last are the <em>free
 * end</em>. The block consists of a header, the 32-bit starts, ends and limits, one signed value per slot, and the members in the
 * form of the {@link Layout}. A bitset has the three numbers of a group side by side, which saves an insertion two cache misses.
 */
public final class ValueBlock {
    /** Each layout is an encoding of tags without values too, so set operations read the members unchanged. */
    public enum Layout {
        /** One group, and a 32-bit row per slot. */
        ROWS(Integer.BYTES, Integer.SIZE - 1),
        /** A group per tile, and the low 16 bits of a row per slot. */
        LIST(Character.BYTES, IdInterval.CHUNK_BITS),
        /** A group per 1,024 rows, and a bit per row, from a cache line on. */
        BITSET(0, 10);

        private static final int MAX_SHORT_ROW_COUNT = 512;

        /** From a density of 1/32 on, a bitset takes at most twice the memory of a list, and its values are about as fast to add up. */
        private static final int MIN_BITSET_MEMBERS_PER_TILE = Bitsets.BITS / 32;

        final int keyBytes;
        final int groupShift;

        Layout(int keyBytes, int groupShift) {
            this.keyBytes = keyBytes;
            this.groupShift = groupShift;
        }

        static Layout choose(int memberCount, int tileCount) {
            if (memberCount <= Math.max(MAX_SHORT_ROW_COUNT, 4 * tileCount)) {
                return ROWS;
            }
            return memberCount / tileCount < MIN_BITSET_MEMBERS_PER_TILE ? LIST : BITSET;
        }

        int countGroups(int tileCount) {
            return this == ROWS ? 1 : tileCount << (IdInterval.CHUNK_BITS - groupShift);
        }

        /** Returns {@code slotCount}, or the rows of a group if those are fewer. */
        int limitSlots(int slotCount) {
            return (int) Math.min(slotCount, 1L << groupShift);
        }
    }

    /** Takes the members of a tag in ascending order. */
    public interface MemberVisitor {
        void visitMember(int row, long millionths);
    }

    static final int BITSET_GROUP_BYTES = (1 << Layout.BITSET.groupShift) / Byte.SIZE;

    /** A search first tries this many slots on each side of where evenly spread rows would have its row. */
    private static final int SEARCH_RADIUS = 32;

    private static final int MAX_REQUESTED_SLOT_COUNT = 512;

    private static final Layout[] LAYOUTS = Layout.values();

    // The header starts with one byte each for the layout, the width and the scale.
    private static final int HAS_INSERTIONS = 3;
    private static final int TILE_CAPACITY = 4;
    private static final int TILE_COUNT = 8;
    private static final int MEMBER_COUNT = 12;
    private static final int USED_SLOT_COUNT = 16;
    private static final int SLOT_CAPACITY = 20;
    private static final int MAGNITUDE = 24;
    private static final int HEADER_BYTES = 32;

    private long address;
    private Layout layout = Layout.ROWS;
    private int width;
    private int scale;

    /** The bytes from a group's start to its end, and from there to its limit. */
    private long tableBytes;

    /** The 32-bit words from one group's start to the next group's. */
    private int groupStride;

    private long values;
    private long members;

    /** Returns the bytes that the block at {@code block} was allocated with. */
    public static long getByteCount(long block) {
        return (long) NativeHeap.getLength(block) * Long.BYTES;
    }

    public static int getMemberCount(long block) {
        return Memory.getInt(block + MEMBER_COUNT);
    }

    public static int getTileCount(long block) {
        return Memory.getInt(block + TILE_COUNT);
    }

    public ValueBlock open(long block) {
        address = block;
        layout = LAYOUTS[Memory.getByte(block)];
        width = Memory.getByte(block + 1);
        scale = Memory.getByte(block + 2);
        long columnBytes = (long) layout.countGroups(getTileCapacity()) * Integer.BYTES;
        tableBytes = layout == Layout.BITSET ? Integer.BYTES : columnBytes;
        groupStride = layout == Layout.BITSET ? ValueArrays.GROUP_STRIDE : 1;
        values = block + HEADER_BYTES + 3 * columnBytes;
        members = values + (long) getSlotCapacity() * width;
        if (layout == Layout.BITSET) {
            members = (members + Bitsets.ALIGNMENT - 1) & -Bitsets.ALIGNMENT;
        }
        return this;
    }

    /** Opens a new block without members, whose groups are undefined. */
    ValueBlock allocate(
            NativeHeap heap,
            Layout newLayout,
            int tileCapacity,
            int slotCapacity,
            ValueFormat format,
            LongConsumer reserveBytes) {
        long bitsetBytes = newLayout == Layout.BITSET ? (long) tileCapacity * Bitsets.BYTES : 0;
        int newWidth = format.getWidth();
        long wordCount = Math.ceilDiv(
                HEADER_BYTES
                        + 3L * newLayout.countGroups(tileCapacity) * Integer.BYTES
                        + (long) slotCapacity * (newWidth + newLayout.keyBytes)
                        + (bitsetBytes > 0 ? bitsetBytes + Bitsets.ALIGNMENT : 0)
                        + Math.max(0, ValueArrays.OVERRUN_COUNT * newWidth - ValueArrays.HEAP_OVERRUN_BYTES),
                Long.BYTES);
        reserveBytes.accept(wordCount * Long.BYTES);
        long block = heap.allocate(wordCount * Long.BYTES);
        NativeHeap.setLength(block, Math.toIntExact(wordCount));
        Native.fill(block, HEADER_BYTES, 0);
        Native.putByte(block, newLayout.ordinal());
        Native.putByte(block + 1, newWidth);
        Native.putByte(block + 2, format.scale());
        Native.putInt(block + TILE_CAPACITY, tileCapacity);
        Native.putInt(block + SLOT_CAPACITY, slotCapacity);
        Memory.putLong(block + MAGNITUDE, format.magnitude());
        open(block);
        Native.fill(members, bitsetBytes, 0);
        return this;
    }

    public long getAddress() {
        return address;
    }

    public Layout getLayout() {
        return layout;
    }

    /** Edits only widen the format. */
    public ValueFormat getFormat() {
        return new ValueFormat(scale, getMagnitude());
    }

    public int getMemberCount() {
        return getMemberCount(address);
    }

    /** Later tiles have no member. */
    public int getTileCount() {
        return getTileCount(address);
    }

    /** Returns the address of the bitset, or of the row in slot 0. */
    public long getMembersAddress() {
        return members;
    }

    public long getStartsAddress() {
        return address + HEADER_BYTES;
    }

    public long getEndsAddress() {
        return getStartsAddress() + tableBytes;
    }

    /** Returns the millionths of {@code row}, or {@link Decimals#NO_VALUE}. */
    public long findValue(int row) {
        int slot = row >>> IdInterval.CHUNK_BITS < getTileCount() ? findSlot(row) : -1;
        return slot < 0 ? Decimals.NO_VALUE : getUnits(slot) * Decimals.getUnit(scale);
    }

    /** Requests what locates the slot of {@code row}. */
    public void requestGroup(int row, Prefetcher prefetcher) {
        if (coversRow(row)) {
            int group = row >>> layout.groupShift;
            if (layout == Layout.BITSET) {
                // An insertion also reads the previous group's end and limit.
                prefetcher.addExtent(locateGroup(group) - 2L * Integer.BYTES, 5L * Integer.BYTES);
                prefetcher.addExtent(members + row / Byte.SIZE, 1);
            } else {
                prefetcher.addExtent(locateGroup(group), Integer.BYTES);
                prefetcher.addExtent(locateGroup(group) + tableBytes, Integer.BYTES);
            }
        }
    }

    /** Requests the slots that an edit of {@code row} would read or move. The memory of {@link #requestGroup} should be loaded. */
    public void requestSlots(int row, boolean isRemoval, Prefetcher prefetcher) {
        if (!coversRow(row)) {
            return;
        }
        int group = row >>> layout.groupShift;
        // Searching a list would wait for its keys, so its row counts as new.
        int foundSlot = layout == Layout.BITSET ? findSlot(row) : ~estimateSlot(row);
        int slot = Math.max(foundSlot, ~foundSlot);
        int radius = layout == Layout.BITSET ? 0 : SEARCH_RADIUS / 2;
        int from = Math.max(getStart(group), slot - radius);
        int to = Math.min(getEnd(group), slot + radius) + 1;
        if (isRemoval || (foundSlot < 0 && !insertsDownward(group, slot))) {
            to = Math.min(getEnd(group) + 1, from + MAX_REQUESTED_SLOT_COUNT);
        } else if (foundSlot < 0) {
            from = Math.max(getStart(group) - 1, to - MAX_REQUESTED_SLOT_COUNT);
        }
        prefetcher.addExtent(locateValue(from), (long) (to - from) * width);
        if (layout != Layout.BITSET) {
            prefetcher.addExtent(locateKey(from), (long) (to - from) * layout.keyBytes);
        }
    }

    /** Visits the members in the tiles {@code [fromTile, toTile)}. */
    public void visitMembers(int fromTile, int toTile, MemberVisitor visitor) {
        long unit = Decimals.getUnit(scale);
        for (int tile = fromTile; tile < Math.min(toTile, getTileCount()); tile++) {
            int firstRow = tile << IdInterval.CHUNK_BITS;
            if (layout != Layout.BITSET) {
                for (int slot = findTileStart(tile), end = findTileEnd(tile); slot < end; slot++) {
                    visitor.visitMember(firstRow + getTileRow(slot), getUnits(slot) * unit);
                }
                continue;
            }
            for (int group = layout.countGroups(tile); group < layout.countGroups(tile + 1); group++) {
                int slot = getStart(group);
                for (int offset = 0; offset < BITSET_GROUP_BYTES; offset += Long.BYTES) {
                    int wordRow = (group << layout.groupShift) + offset * Byte.SIZE;
                    for (long word = Memory.getLong(locateBits(group) + offset); word != 0; word &= word - 1) {
                        visitor.visitMember(wordRow + Long.numberOfTrailingZeros(word), getUnits(slot++) * unit);
                    }
                }
            }
        }
    }

    /** Returns the slot of {@code row}, or the complement of its insertion point. The block must {@link #coversRow}. */
    int findSlot(int row) {
        int group = row >>> layout.groupShift;
        int slot = getStart(group);
        if (layout == Layout.BITSET) {
            long wordAddress = members + (long) (row >>> 6) * Long.BYTES;
            long word = Memory.getLong(wordAddress);
            slot = ValueArrays.findIndex(members, row, slot, getEnd(group));
            return (word >>> row & 1) != 0 ? slot : ~slot;
        }
        int length = getEnd(group) - slot;
        if (length == 0) {
            return ~slot;
        }
        int key = layout == Layout.ROWS ? row : (char) row;
        int low = Math.max(slot, estimateSlot(row) - SEARCH_RADIUS);
        int high = Math.min(slot + length, low + 2 * SEARCH_RADIUS);
        if ((low == slot || getKey(low) <= key) && (high == slot + length || getKey(high - 1) >= key)) {
            slot = low;
            length = high - low;
        }
        // Scattered rows would mispredict a branch per step.
        for (; length > 1; length -= length >>> 1) {
            int half = length >>> 1;
            slot += half & ~((key - getKey(slot + half)) >> 31);
        }
        int foundKey = getKey(slot);
        return foundKey == key ? slot : ~(slot + ((foundKey - key) >>> 31));
    }

    /** Returns whether an insertion at {@code slot} should move the earlier members into the gap of the previous group, instead of the later ones into the group's own. */
    boolean insertsDownward(int group, int slot) {
        int start = getStart(group);
        int end = getEnd(group);
        return group > 0
                && start < end
                && getLimit(group - 1) == start
                && getEnd(group - 1) < start
                && (slot - start < end - slot || (slot < end && end == getLimit(group)));
    }

    boolean coversRow(int row) {
        return layout == Layout.ROWS || row >>> IdInterval.CHUNK_BITS < getTileCapacity();
    }

    /** Returns the first slot of a tile in {@link Layout#ROWS} or {@link Layout#LIST}. */
    int findTileStart(int tile) {
        if (layout == Layout.LIST) {
            return getStart(tile);
        }
        int slot = findSlot(tile << IdInterval.CHUNK_BITS);
        return slot < 0 ? ~slot : slot;
    }

    int findTileEnd(int tile) {
        if (layout == Layout.LIST) {
            return getEnd(tile);
        }
        return tile + 1 < getTileCount() ? findTileStart(tile + 1) : getEnd(0);
    }

    /** Returns the low 16 bits of the row in a slot of {@link Layout#ROWS} or {@link Layout#LIST}. */
    char getTileRow(int slot) {
        return Memory.getChar(locateKey(slot));
    }

    /** Stores {@code row} as the member in {@code slot}, and counts it. */
    void putMember(int slot, int row) {
        switch (layout) {
            case ROWS -> Native.putInt(locateKey(slot), row);
            case LIST -> Native.putChar(locateKey(slot), row);
            case BITSET -> Bitsets.setBit(members, row);
        }
        setMemberCount(getMemberCount() + 1);
        setTileCount(Math.max(getTileCount(), (row >>> IdInterval.CHUNK_BITS) + 1));
    }

    /** Copies {@code count} slots of {@code source}, which has the same layout and width and may be this block. */
    void copySlots(int toSlot, ValueBlock source, int fromSlot, int count) {
        Native.copy(locateValue(toSlot), source.locateValue(fromSlot), (long) count * width);
        if (layout != Layout.BITSET) {
            Native.copy(locateKey(toSlot), source.locateKey(fromSlot), (long) count * layout.keyBytes);
        }
    }

    long getUnits(int slot) {
        return ValueArrays.getValue(locateValue(slot), width);
    }

    void putUnits(int slot, long units) {
        ValueArrays.putValue(locateValue(slot), width, units);
    }

    long locateValue(int slot) {
        return values + (long) slot * width;
    }

    long locateGroup(int group) {
        return getStartsAddress() + (long) group * groupStride * Integer.BYTES;
    }

    long locateBits(int group) {
        return members + (long) group * BITSET_GROUP_BYTES;
    }

    int getStart(int group) {
        return Memory.getInt(getStartsAddress(), group * groupStride);
    }

    int getEnd(int group) {
        return Memory.getInt(getEndsAddress(), group * groupStride);
    }

    int getLimit(int group) {
        return Memory.getInt(getEndsAddress() + tableBytes, group * groupStride);
    }

    void setEnd(int group, int end) {
        Memory.putInt(getEndsAddress(), group * groupStride, end);
    }

    void setGroup(int group, int start, int end, int limit) {
        Memory.putInt(getStartsAddress(), group * groupStride, start);
        setEnd(group, end);
        Memory.putInt(getEndsAddress() + tableBytes, group * groupStride, limit);
    }

    int getWidth() {
        return width;
    }

    int getScale() {
        return scale;
    }

    long getMagnitude() {
        return Memory.getLong(address + MAGNITUDE);
    }

    void setMagnitude(long magnitude) {
        Memory.putLong(address + MAGNITUDE, magnitude);
    }

    /** Returns whether a member was added before others. Until then the groups need no gaps, which a scan would have to read. */
    boolean hasInsertions() {
        return Memory.getByte(address + HAS_INSERTIONS) != 0;
    }

    void markInsertions() {
        Native.putByte(address + HAS_INSERTIONS, 1);
    }

    int getTileCapacity() {
        return Memory.getInt(address + TILE_CAPACITY);
    }

    void setTileCount(int tileCount) {
        Native.putInt(address + TILE_COUNT, tileCount);
    }

    void setMemberCount(int memberCount) {
        Native.putInt(address + MEMBER_COUNT, memberCount);
    }

    int getSlotCapacity() {
        return Memory.getInt(address + SLOT_CAPACITY);
    }

    /** Returns the first slot of the free end. */
    int getUsedSlotCount() {
        return Memory.getInt(address + USED_SLOT_COUNT);
    }

    void setUsedSlotCount(int slotCount) {
        Native.putInt(address + USED_SLOT_COUNT, slotCount);
    }

    /** Returns the slot that {@code row} would have if the rows of its group were evenly spread. */
    private int estimateSlot(int row) {
        int group = row >>> layout.groupShift;
        int start = getStart(group);
        long product = (long) (getEnd(group) - start) * (row - (group << layout.groupShift));
        return start
                + (int)
                        (layout == Layout.ROWS
                                ? product / Math.max(row + 1L, (long) getTileCount() * Bitsets.BITS)
                                : product >>> layout.groupShift);
    }

    long locateKey(int slot) {
        return members + (long) slot * layout.keyBytes;
    }

    private int getKey(int slot) {
        return layout == Layout.ROWS ? Memory.getInt(locateKey(slot)) : getTileRow(slot);
    }
}
