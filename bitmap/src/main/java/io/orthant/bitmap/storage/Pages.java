package io.orthant.bitmap.storage;

import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.Native;
import io.orthant.bitmap.memory.NativeHeap;

/**
 * Edits pages. A page is one block with a range's tags among 64 consecutive IDs: a {@linkplain Slots slot} for each in the order of
 * the IDs, and then the rows of the inline tags in any order of the tags. The block's length is the used size in bytes. A page
 * holds one reference to each of its blocks and names.
 *
 * <p>A page is named by its <em>entry</em>, the address of two numbers: the mask of its tags, and its address, which is 0 for an empty mask.
 * An edit may move the page, which invalidates the addresses of its slots.
 */
final class Pages {
    static final int ENTRY_BYTES = 2 * Long.BYTES;

    /** Inline rows take multiples of this many bytes, so that most adds move no other tag. */
    private static final int INLINE_UNIT_BYTES = 16;

    /** A page that grows gets this fraction of spare capacity, plus its size up to {@link #MAX_DOUBLED_BYTES}. */
    private static final int SPARE_DIVISOR = 32;

    /** With less, an import would move a page for almost every tag. */
    private static final int MAX_DOUBLED_BYTES = 320;

    private static final int MIN_SPARE_BYTES = 32;

    private Pages() {}

    static long getMask(long entry) {
        return Memory.getLong(entry);
    }

    static long getPage(long entry) {
        return Memory.getLong(entry + Long.BYTES);
    }

    /** Returns the slot of the tag, or where it would be. */
    static long locateSlot(long entry, int tagId) {
        return getPage(entry) + (long) Long.bitCount(getMask(entry) & ((1L << tagId) - 1)) * Slots.BYTES;
    }

    static long getSlotsEnd(long entry) {
        return getPage(entry) + (long) Long.bitCount(getMask(entry)) * Slots.BYTES;
    }

    /** Writes to {@code targetEntry} a new page with the tags of {@code sourceEntry} in {@code keptMask}, which must have one of them. */
    static void copyPage(NativeHeap heap, int pageNumber, long sourceEntry, long keptMask, long targetEntry) {
        long mask = getMask(sourceEntry) & keptMask;
        int byteCount = 0;
        for (long rest = mask; rest != 0; rest &= rest - 1) {
            long slot = locateSlot(sourceEntry, Long.numberOfTrailingZeros(rest));
            byteCount += computeTagBytes(Slots.getInlineCount(Slots.getHandle(slot)));
        }
        long page = heap.allocate(byteCount);
        NativeHeap.setLength(page, byteCount);
        long target = page;
        long rows = page + (long) Long.bitCount(mask) * Slots.BYTES;
        for (long rest = mask; rest != 0; rest &= rest - 1, target += Slots.BYTES) {
            long source = locateSlot(sourceEntry, Long.numberOfTrailingZeros(rest));
            // Read once, since a reader may install a block at any time.
            long handle = Slots.getHandle(source);
            Slots.setHandle(target, handle);
            Memory.putLong(target + Long.BYTES, Memory.getLong(source + Long.BYTES));
            Blocks.retain(heap, handle);
            int count = Slots.getInlineCount(handle);
            if (count > 0) {
                Native.copy(rows, Slots.getInlineAddress(source, handle), computeInlineBytes(count));
                Slots.setInlineRows(target, rows, count);
                rows += computeInlineBytes(count);
            }
        }
        heap.getTagDictionary().retainIds(pageNumber, mask);
        setEntry(targetEntry, mask, page);
    }

    /** Replaces the page of {@code entry} with a copy that is not shared. */
    static void replacePage(NativeHeap heap, int pageNumber, long entry) {
        long page = getPage(entry);
        copyPage(heap, pageNumber, entry, -1L, entry);
        releasePage(heap, pageNumber, getMask(entry), page);
    }

    static void releasePage(NativeHeap heap, int pageNumber, long mask, long page) {
        heap.release(page, _ -> {
            for (int index = 0; index < Long.bitCount(mask); index++) {
                Blocks.release(heap, Slots.getHandle(page + (long) index * Slots.BYTES));
            }
            heap.getTagDictionary().releaseIds(pageNumber, mask);
        });
    }

    /** Returns the bytes of a page that a tag with {@code inlineCount} inline rows takes. */
    static int computeTagBytes(int inlineCount) {
        return Slots.BYTES + computeInlineBytes(inlineCount);
    }

    /** Lets an unshared page grow by {@code byteCount} without moving. A page without tags must get one next. */
    static void reserveBytes(NativeHeap heap, long entry, int byteCount) {
        long page = getPage(entry);
        int length = page == 0 ? 0 : NativeHeap.getLength(page);
        if (page == 0 || length + byteCount > heap.getCapacity(page)) {
            long target = heap.allocate((long) length + byteCount);
            NativeHeap.setLength(target, length);
            if (page != 0) {
                Native.copy(target, page, length);
                heap.release(page);
            }
            setEntry(entry, getMask(entry), target);
        }
    }

    /** Adds an empty tag to an unshared page, and returns its slot. The caller must add the reference to its name. */
    static long insertSlot(NativeHeap heap, long entry, int tagId) {
        if (getPage(entry) == 0) {
            reserveBytes(heap, entry, Slots.BYTES + MIN_SPARE_BYTES);
        }
        int offset = (int) (locateSlot(entry, tagId) - getPage(entry));
        shiftTail(heap, entry, offset, Slots.BYTES);
        setEntry(entry, getMask(entry) | 1L << tagId, getPage(entry));
        long slot = getPage(entry) + offset;
        Slots.setHandle(slot, Blocks.EMPTY);
        Memory.putLong(slot + Long.BYTES, 0);
        return slot;
    }

    /** Removes an empty tag from an unshared page. The caller must release the reference to its name. */
    static void removeSlot(NativeHeap heap, long entry, int tagId) {
        if (getMask(entry) == 1L << tagId) {
            heap.release(getPage(entry));
            setEntry(entry, 0, 0);
        } else {
            shiftTail(heap, entry, (int) (locateSlot(entry, tagId) - getPage(entry)) + Slots.BYTES, -Slots.BYTES);
            setEntry(entry, getMask(entry) & ~(1L << tagId), getPage(entry));
        }
    }

    /**
     * Gives an inline tag of an unshared page room for exactly {@code count} rows, and returns their address. The first rows stay.
     * The caller must then call {@link Slots#setInlineRows} on the slot, which may have moved.
     */
    static long resizeInlineRows(NativeHeap heap, long entry, int tagId, int count) {
        long slot = locateSlot(entry, tagId);
        long handle = Slots.getHandle(slot);
        int oldBytes = computeInlineBytes(Slots.getInlineCount(handle));
        int offset = oldBytes == 0
                ? NativeHeap.getLength(getPage(entry))
                : (int) (Slots.getInlineAddress(slot, handle) - getPage(entry));
        if (computeInlineBytes(count) != oldBytes) {
            shiftTail(heap, entry, offset + oldBytes, computeInlineBytes(count) - oldBytes);
        }
        return getPage(entry) + offset;
    }

    /** Moves the bytes from {@code offset} on by {@code distance}, and corrects the slots before {@code offset} whose rows have moved. */
    private static void shiftTail(NativeHeap heap, long entry, int offset, int distance) {
        long page = getPage(entry);
        int oldLength = NativeHeap.getLength(page);
        if (offset < oldLength) {
            for (long slot = page, end = Math.min(page + offset, getSlotsEnd(entry)); slot < end; slot += Slots.BYTES) {
                long handle = Memory.getLong(slot);
                if (Slots.getInlineCount(handle) > 0 && Slots.getInlineAddress(slot, handle) >= page + offset) {
                    Slots.setHandle(slot, Slots.shiftInlineRows(handle, distance));
                }
            }
        }
        int length = oldLength + distance;
        int spareBytes = length / SPARE_DIVISOR + Math.clamp(length, MIN_SPARE_BYTES, MAX_DOUBLED_BYTES);
        long capacity = heap.getCapacity(page);
        boolean isMoved = length > capacity || (distance < 0 && capacity - length > 2L * spareBytes);
        long target = isMoved ? heap.allocate(length + spareBytes) : page;
        Native.copy(target + offset + distance, page + offset, oldLength - offset);
        NativeHeap.setLength(target, length);
        if (isMoved) {
            Native.copy(target, page, offset + Math.min(0, distance));
            heap.release(page);
            setEntry(entry, getMask(entry), target);
        }
    }

    static void setEntry(long entry, long mask, long page) {
        Memory.putLong(entry, mask);
        Memory.putLong(entry + Long.BYTES, page);
    }

    private static int computeInlineBytes(int count) {
        return (count * Integer.BYTES + INLINE_UNIT_BYTES - 1) & -INLINE_UNIT_BYTES;
    }
}
