package io.orthant.bitmap.storage;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.rows.RowSet;
import io.orthant.bitmap.rows.TileBitsets;
import java.util.stream.LongStream;

/** Collects the rows that a run adds to any tag, so that the known users change once per run instead of per tag. */
final class NewUsers {
    /** Up to this many rows of a tile are looked up at once, which spares a batch of known users any bitset. */
    private static final int MAX_LOOKUP_COUNT = 64;

    private final RangeContent content;

    /** The rows that may be new. */
    private final TileBitsets candidates = new TileBitsets();

    /** New rows that were looked up one by one. They may repeat. */
    private LongStream.Builder newRows = LongStream.builder();

    private boolean hasNewRows;

    NewUsers(RangeContent content) {
        this.content = content;
    }

    void collectRows(IdSet.Cursor rows) {
        long knownUsers = content.directory.findSlot(TagDictionary.KNOWN_USERS);
        while (rows.next()) {
            int tile = (int) rows.getChunkIndex();
            long[] words = candidates.findWords(tile);
            if (words == null && rows.getCardinality() <= MAX_LOOKUP_COUNT) {
                lookUpRows(knownUsers, rows);
            } else if (words == null && (knownUsers == 0 || !isWholeTileKnown(Slots.getHandle(knownUsers), tile))) {
                words = candidates.provideWords(tile);
            }
            if (words != null) {
                rows.setBits(words);
            }
        }
    }

    /** Collects the rows that the single edits from {@code fromIndex} on add. */
    void collectRows(PendingEdits edits, int fromIndex) {
        long knownUsers = content.directory.findSlot(TagDictionary.KNOWN_USERS);
        for (int index = fromIndex; index < edits.getCount(); index++) {
            int row = edits.findAddedRow(index);
            if (row >= 0) {
                lookUpRow(knownUsers, row);
            }
        }
    }

    /** Returns and forgets the collected rows that are not known. */
    IdSet takeRows() {
        if (candidates.isEmpty() && !hasNewRows) {
            return IdSet.EMPTY;
        }
        IdSet rows = IdSet.of(newRows.build().toArray());
        if (!candidates.isEmpty()) {
            RowSet unknownRows = RowSet.of(candidates.takeRows()).subtract(content.readRows(TagDictionary.KNOWN_USERS));
            rows = IdSets.unite(unknownRows.collectRows(), rows);
        }

        newRows = LongStream.builder();
        hasNewRows = false;
        return rows;
    }

    private void lookUpRows(long knownUsers, IdSet.Cursor rows) {
        for (int index = 0; index < rows.getCardinality(); index++) {
            lookUpRow(knownUsers, (int) rows.getBaseId() + rows.getValue(index));
        }
    }

    private void lookUpRow(long knownUsers, int row) {
        if (knownUsers == 0 || !Slots.containsRow(knownUsers, row)) {
            newRows.add(row);
            hasNewRows = true;
        }
    }

    /** May return false for a known tile. */
    private static boolean isWholeTileKnown(long knownUsers, int tile) {
        int base = tile << Blocks.TILE_BITS;
        int run = Blocks.getEncoding(knownUsers) == Blocks.RUNS ? Blocks.findRow(knownUsers, base) : -1;
        return run >= 0 && Blocks.getInt(knownUsers, 2 * run + 1) >= base + (Blocks.TILE_ROWS - 1);
    }
}
