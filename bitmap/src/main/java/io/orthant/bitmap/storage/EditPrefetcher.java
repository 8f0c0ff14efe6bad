package io.orthant.bitmap.storage;

import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.Prefetcher;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.values.ValueBlock;
import org.jspecify.annotations.Nullable;

/**
 * Loads the memory that a group of edits will touch. That is a chain of cache misses for each edit, and those of one stage overlap. A miss that
 * overlaps with no other costs as much as ten that do, so it loads every line that an edit is likely to read or move. See journal/edit-cost.md.
 */
final class EditPrefetcher {
    /** Each stage waits once for the latency of the memory. The lines of a group fit the L1 cache. */
    private static final int GROUP_SIZE = 64;

    /** The processor's own prefetcher follows a longer move. */
    private static final int MAX_EXTENT_LINE_COUNT = 24;

    private static final int VALUE_LINE_COUNT = 128;
    private static final ThreadLocal<EditPrefetcher> INSTANCES = ThreadLocal.withInitial(EditPrefetcher::new);

    private final long[] slots = new long[GROUP_SIZE];
    private final long[] addresses = new long[4 * GROUP_SIZE];
    private final ValueBlock valueBlock = new ValueBlock();
    private @Nullable Prefetcher valuePrefetcher;
    private int addressCount;
    private boolean hasValueBlocks;

    @SuppressWarnings("unused") // Keeps the JIT from removing the loads.
    private int sink;

    private EditPrefetcher() {}

    static EditPrefetcher getForCurrentThread() {
        return INSTANCES.get();
    }

    /** Loads a group of edits from {@code fromIndex} on, and returns the index after it. */
    int loadEdits(TagDirectory directory, SortedEdits edits, int fromIndex, int toIndex) {
        int count = Math.min(GROUP_SIZE, toIndex - fromIndex);
        hasValueBlocks = false;
        loadSlots(directory, edits.tagIds(), fromIndex, count);
        for (int index = 0; index < count; index++) {
            if (slots[index] != 0) {
                requestStart(slots[index], edits.rows()[fromIndex + index]);
            }
        }
        loadAddresses();
        for (int index = 0; index < count; index++) {
            if (slots[index] != 0) {
                requestElements(Memory.getLong(slots[index]), edits.rows()[fromIndex + index]);
            }
        }
        loadAddresses();
        if (hasValueBlocks) {
            loadValues(edits.rows(), edits.kinds(), fromIndex, count);
        }
        return fromIndex + count;
    }

    private void loadSlots(TagDirectory directory, int[] tagIds, int fromIndex, int count) {
        for (int index = 0; index < count; index++) {
            slots[index] = directory.findEntry(tagIds[fromIndex + index] >>> TagDictionary.PAGE_BITS);
            if (slots[index] != 0) {
                requestLine(slots[index]);
            }
        }
        loadAddresses();
        boolean mayShare = directory.mayShare();
        for (int index = 0; index < count; index++) {
            long entry = slots[index];
            int tagId = tagIds[fromIndex + index];
            slots[index] = entry == 0 || (Pages.getMask(entry) >>> tagId & 1) == 0 ? 0 : Pages.locateSlot(entry, tagId);
            if (slots[index] != 0) {
                requestLine(slots[index]);
                if (mayShare) {
                    requestLine(NativeHeap.getHeader(Pages.getPage(entry)));
                }
            }
        }
        loadAddresses();
    }

    private void loadValues(int[] rows, byte[] kinds, int fromIndex, int count) {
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
                valueBlock.requestSlots(
                        rows[fromIndex + index], kinds[fromIndex + index] == SortedEdits.REMOVE, prefetcher);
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
    private void requestStart(long slot, int row) {
        long handle = Memory.getLong(slot);
        long block = Blocks.getBlock(handle);
        if (block == 0) {
            int inlineCount = Slots.getInlineCount(handle);
            if (inlineCount > 0) {
                long rows = Slots.getInlineAddress(slot, handle);
                requestExtent(rows, rows + (long) inlineCount * Integer.BYTES);
            }
            return;
        }
        requestLine(NativeHeap.getHeader(block));
        int tile = row >>> Blocks.TILE_BITS;
        int tileCount = Blocks.getTileCount(handle);
        long start = block + (long) tile * Integer.BYTES;
        long arrayBytes = (long) tileCount * Integer.BYTES;
        switch (tile < tileCount ? Blocks.getEncoding(handle) : Blocks.ABSENT) {
            case Blocks.BITSET -> requestLine(Blocks.getAddress(handle) + row / Byte.SIZE);
            case Blocks.LIST -> requestExtent(start, block + arrayBytes);
            case Blocks.GAPPED_LIST -> {
                requestLine(start);
                requestLine(start + arrayBytes);
            }
            default -> requestLine(block);
        }
    }

    /** Requests the elements from where the search for {@code row} starts to the last one that its edit moves. */
    private void requestElements(long handle, int row) {
        int encoding = Blocks.getEncoding(handle);
        int tile = row >>> Blocks.TILE_BITS;
        hasValueBlocks |= encoding == Blocks.VALUES;
        if (Blocks.isList(handle) && tile < Blocks.getTileCount(handle)) {
            int start = Blocks.getInt(handle, tile);
            int end = Blocks.getListEnd(handle, tile);
            long values = Blocks.getValuesAddress(handle);
            int movedEnd = encoding == Blocks.LIST ? Blocks.getCount(handle) : end;
            requestExtent(
                    values + (long) Blocks.estimateLowerBound(start, end, row) * Character.BYTES,
                    values + (long) movedEnd * Character.BYTES);
        } else if (encoding == Blocks.ROWS || encoding == Blocks.RUNS) {
            long first = Blocks.getAddress(handle);
            long end = Blocks.getElementAddress(handle, Blocks.getCount(handle));
            requestExtent(Math.max(first, end - MAX_EXTENT_LINE_COUNT * Blocks.CACHE_LINE_BYTES), end);
        }
    }

    private void requestExtent(long firstAddress, long lastAddress) {
        long line = firstAddress & -Blocks.CACHE_LINE_BYTES;
        long lastLine = Math.min(lastAddress, line + MAX_EXTENT_LINE_COUNT * Blocks.CACHE_LINE_BYTES);
        for (; line <= lastLine; line += Blocks.CACHE_LINE_BYTES) {
            requestLine(line);
        }
    }

    private void requestLine(long address) {
        if (addressCount == addresses.length) {
            loadAddresses();
        }
        addresses[addressCount++] = address;
    }

    private void loadAddresses() {
        int sum = 0;
        for (int index = 0; index < addressCount; index++) {
            sum += Memory.getByte(addresses[index]);
        }
        sink = sum;
        addressCount = 0;
    }
}
