package io.orthant.bitmap.storage;

import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.Prefetcher;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.values.ValueBlock;
import org.jspecify.annotations.Nullable;

/** Loads the memory that a group of edits will touch. That is a chain of cache misses for each edit, and those of one stage overlap. */
final class EditPrefetcher {
    private static final int GROUP_SIZE = 32;
    private static final int VALUE_LINE_COUNT = 128;

    private final long[] slots = new long[GROUP_SIZE];
    private final long[] addresses = new long[3 * GROUP_SIZE];
    private final ValueBlock valueBlock = new ValueBlock();
    private @Nullable Prefetcher valuePrefetcher;
    private boolean hasValueBlocks;

    @SuppressWarnings("unused") // Keeps the JIT from removing the loads.
    private int sink;

    /** Loads a group of edits from {@code fromIndex} on, and returns the index after it. */
    int loadEdits(TagDirectory directory, SortedEdits edits, int fromIndex, int toIndex) {
        int count = Math.min(GROUP_SIZE, toIndex - fromIndex);
        int addressCount = 0;
        hasValueBlocks = false;
        for (int index = 0; index < count; index++) {
            int tagId = edits.tagIds()[fromIndex + index];
            slots[index] = directory.findSlot(tagId);
            if (slots[index] != 0) {
                addresses[addressCount++] = slots[index];
                addresses[addressCount++] =
                        NativeHeap.getHeader(Pages.getPage(directory.findEntry(tagId >>> TagDictionary.PAGE_BITS)));
            }
        }
        loadAddresses(addressCount);
        addressCount = 0;
        for (int index = 0; index < count; index++) {
            if (slots[index] != 0) {
                addressCount = requestStart(slots[index], edits.rows()[fromIndex + index], addressCount);
            }
        }
        loadAddresses(addressCount);
        addressCount = 0;
        for (int index = 0; index < count; index++) {
            if (slots[index] != 0) {
                addressCount =
                        requestValues(Memory.getLong(slots[index]), edits.rows()[fromIndex + index], addressCount);
            }
        }
        loadAddresses(addressCount);
        if (hasValueBlocks) {
            loadValues(edits.rows(), fromIndex, count);
        }
        return fromIndex + count;
    }

    private void loadValues(int[] rows, int fromIndex, int count) {
        Prefetcher prefetcher = valuePrefetcher == null ? new Prefetcher(VALUE_LINE_COUNT) : valuePrefetcher;
        valuePrefetcher = prefetcher;
        for (int index = 0; index < count; index++) {
            if (openValues(slots[index])) {
                valueBlock.requestGroup(rows[fromIndex + index], prefetcher);
            }
        }
        prefetcher.loadExtents();
        for (int index = 0; index < count; index++) {
            if (openValues(slots[index])) {
                valueBlock.requestSlots(rows[fromIndex + index], prefetcher);
            }
        }
        prefetcher.loadExtents();
    }

    /** Returns whether {@code slot}, which may be 0, has values. */
    private boolean openValues(long slot) {
        if (slot == 0 || !ValueTags.isValueBlock(Memory.getLong(slot))) {
            return false;
        }
        valueBlock.open(Blocks.getBlock(Memory.getLong(slot)));
        return true;
    }

    /** Requests the inline rows, or the block's header and what locates {@code row} in it. */
    private int requestStart(long slot, int row, int addressCount) {
        long handle = Memory.getLong(slot);
        long block = Blocks.getBlock(handle);
        boolean hasTile = row >>> Blocks.TILE_BITS < Blocks.getTileCount(handle);
        if (block == 0) {
            int inlineCount = Slots.getInlineCount(handle);
            long rows = inlineCount == 0 ? slot : Slots.getInlineAddress(slot, handle);
            addresses[addressCount] = rows + (long) (inlineCount / 2) * Integer.BYTES;
            addresses[addressCount + 1] = rows + (long) inlineCount * Integer.BYTES;
        } else {
            addresses[addressCount] = NativeHeap.getHeader(block);
            addresses[addressCount + 1] = switch (hasTile ? Blocks.getEncoding(handle) : Blocks.ABSENT) {
                case Blocks.BITSET -> Blocks.getAddress(handle) + row / Byte.SIZE;
                case Blocks.LIST, Blocks.GAPPED_LIST -> block + (long) (row >>> Blocks.TILE_BITS) * Integer.BYTES;
                default -> block;
            };
        }
        return addressCount + 2;
    }

    /** Requests where a list would have {@code row} if its values were evenly spread, and the end of that tile. */
    private int requestValues(long handle, int row, int addressCount) {
        hasValueBlocks |= ValueTags.isValueBlock(handle);
        int tile = row >>> Blocks.TILE_BITS;
        if (!Blocks.isList(handle) || tile >= Blocks.getTileCount(handle)) {
            return addressCount;
        }
        int start = Blocks.getInt(handle, tile);
        int end = Blocks.getListEnd(handle, tile);
        int index = Blocks.estimateIndex(start, end, row);
        addresses[addressCount] = Blocks.getElementAddress(handle, Math.max(start, index - Blocks.SEARCH_RADIUS));
        addresses[addressCount + 1] = Blocks.getElementAddress(handle, Math.min(end, index + Blocks.SEARCH_RADIUS));
        addresses[addressCount + 2] = Blocks.getElementAddress(handle, end);
        return addressCount + 3;
    }

    private void loadAddresses(int addressCount) {
        int sum = 0;
        for (int index = 0; index < addressCount; index++) {
            sum += Memory.getByte(addresses[index]);
        }
        sink = sum;
    }
}
