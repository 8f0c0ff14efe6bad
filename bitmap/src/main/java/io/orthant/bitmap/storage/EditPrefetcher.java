package io.orthant.bitmap.storage;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.kernel.Prefetcher;

/** Loads the memory that a group of small updates will edit, with overlapping cache misses. */
final class EditPrefetcher {
    /** The first row of each update, complemented unless it is added. */
    private final int[] edits;

    private final Prefetcher prefetcher;
    private int updateCount;

    @SuppressWarnings("unused") // Keeps the JIT from removing the loads.
    private int sink;

    EditPrefetcher(int capacity) {
        edits = new int[capacity];
        prefetcher = new Prefetcher(capacity);
    }

    void addUpdate(UpdateBatch.Cursor update) {
        IdSet.Cursor rows = update.getIds();
        int row = rows.next() && rows.isArray() ? (int) rows.getBaseId() + rows.getValue(0) : 0;
        edits[updateCount++] = update.getKind() == UpdateBatch.Kind.ADD ? row : ~row;
    }

    /** {@code keys} starts with the tags of the added updates, which it then forgets. */
    void loadUpdates(TagDirectory directory, TagKey[] keys) {
        sink += directory.prefetchEntries(keys, updateCount);
        for (int index = 0; index < updateCount; index++) {
            long entry = directory.findEntry(keys[index]);
            if (entry != 0) {
                requestBlock(entry, edits[index]);
            }
        }
        prefetcher.loadExtents();
        updateCount = 0;
    }

    private static boolean editsBlock(long entry, int edit) {
        return switch (Blocks.getEncoding(Entries.getHandle(entry))) {
            case Blocks.BITSET, Blocks.RUNS -> true;
            case Blocks.LIST, Blocks.ROWS -> edit < 0 || Entries.getTailCount(entry) == Entries.TAIL_CAPACITY;
            default -> false;
        };
    }

    /** Requests the block's header, and the edited word of a bitset. The values of lists gained too little (journal/flat-scans.md). */
    private void requestBlock(long entry, int edit) {
        if (!editsBlock(entry, edit)) {
            return;
        }
        long handle = Entries.getHandle(entry);
        prefetcher.addExtent(Blocks.getBlock(handle) - Long.BYTES, Long.BYTES);
        int row = Math.max(edit, ~edit);
        if (Blocks.getEncoding(handle) == Blocks.BITSET && row >>> Blocks.TILE_BITS < Blocks.getTileCount(handle)) {
            prefetcher.addExtent(Blocks.getAddress(handle) + row / Byte.SIZE, 1);
        }
    }
}
