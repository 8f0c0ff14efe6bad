package io.orthant.bitmap.storage;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.Native;
import io.orthant.bitmap.rows.RowSet;
import java.lang.invoke.VarHandle;

/**
 * The fields of a slot, which is all that a range stores of a tag beside its members. The handle of an {@link Blocks#INLINE} tag
 * has, in place of an address, the number of its rows and their distance from the slot.
 */
final class Slots {
    static final int BYTES = 16;
    static final int MAX_INLINE_COUNT = 64;

    private static final int ADD_SECONDS = 8;
    private static final int IS_ACCESSED = 12;
    private static final int HAS_COLD_VALUES = 13;
    private static final int CHECKPOINT_NUMBER = 14;

    private static final int DISTANCE_SHIFT = 8;
    private static final int COUNT_SHIFT = 32;

    private Slots() {}

    /** An acquiring read, since another reader may just have loaded the tag. */
    static long getHandle(long slot) {
        long handle = Memory.getLong(slot);
        VarHandle.acquireFence();
        return handle;
    }

    static void setHandle(long slot, long handle) {
        Memory.putLong(slot, handle);
    }

    /** Makes a cold tag resident. Its members stay the same, so a reader may do this in a shared page. */
    static boolean tryInstallHandle(long slot, long coldHandle, long handle) {
        return Native.compareAndSetLong(slot, coldHandle, handle);
    }

    /** Returns the range's clock, rounded up, when the tag was last added to or replaced. */
    static int getAddSeconds(long slot) {
        return Memory.getInt(slot + ADD_SECONDS);
    }

    static void setAddSeconds(long slot, int addSeconds) {
        Native.putInt(slot + ADD_SECONDS, addSeconds);
    }

    static boolean isAccessed(long slot) {
        return Memory.getByte(slot + IS_ACCESSED) != 0;
    }

    /** A hint for eviction, which any thread may write. */
    static void setAccessed(long slot, boolean isAccessed) {
        if (isAccessed(slot) != isAccessed) {
            Native.putByte(slot + IS_ACCESSED, isAccessed ? 1 : 0);
        }
    }

    /** Returns whether a cold tag has values. It is undefined for a resident one. */
    static boolean hasColdValues(long slot) {
        return Memory.getByte(slot + HAS_COLD_VALUES) != 0;
    }

    static void setColdValues(long slot, boolean hasValues) {
        Native.putByte(slot + HAS_COLD_VALUES, hasValues ? 1 : 0);
    }

    /** Returns the low 16 bits of the number of the checkpoint that saves the tag's last change. */
    static int getCheckpointNumber(long slot) {
        return Memory.getChar(slot + CHECKPOINT_NUMBER);
    }

    static void setCheckpointNumber(long slot, int checkpointNumber) {
        Native.putChar(slot + CHECKPOINT_NUMBER, checkpointNumber);
    }

    /** Returns 0 unless the handle is inline. */
    static int getInlineCount(long handle) {
        return Blocks.getEncoding(handle) == Blocks.INLINE ? (char) (handle >>> COUNT_SHIFT) : 0;
    }

    static long getInlineAddress(long slot, long handle) {
        return slot + ((int) handle >>> DISTANCE_SHIFT);
    }

    /** Makes the slot refer to the {@code count} sorted rows at {@code address}, which follow it in its page. */
    static void setInlineRows(long slot, long address, int count) {
        long handle = Blocks.EMPTY;
        if (count > 0) {
            int tileCount = (Memory.getInt(address, count - 1) >>> Blocks.TILE_BITS) + 1;
            handle = Blocks.createHandle(
                    (long) count << COUNT_SHIFT | (address - slot) << DISTANCE_SHIFT, Blocks.INLINE, tileCount);
        }
        setHandle(slot, handle);
    }

    /** Returns {@code handle} for inline rows that lie {@code byteCount} further from their slot. */
    static long shiftInlineRows(long handle, long byteCount) {
        return handle + (byteCount << DISTANCE_SHIFT);
    }

    /** The tag must be resident. */
    static boolean containsRow(long slot, int row) {
        long handle = getHandle(slot);
        return Blocks.getEncoding(handle) == Blocks.INLINE
                ? Blocks.searchRows(getInlineAddress(slot, handle), getInlineCount(handle), 1, row) >= 0
                : Blocks.containsRow(handle, row);
    }

    /** Returns the members of a resident tag, which are valid until it changes. */
    static RowSet readRows(long slot) {
        long handle = getHandle(slot);
        if (Blocks.getEncoding(handle) != Blocks.INLINE) {
            return BlockCodec.decode(handle);
        }
        IdSet.Builder rows = IdSet.Builder.borrow();
        for (int index = 0; index < getInlineCount(handle); index++) {
            rows.add(Memory.getInt(getInlineAddress(slot, handle), index));
        }
        return RowSet.of(rows.build());
    }
}
