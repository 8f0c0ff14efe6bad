package io.orthant.bitmap.storage;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.rows.RowSet;
import java.util.function.Supplier;

/** Changes the tags of unshared content, and records each change for the next checkpoint. */
final class TagWriter {
    /** A larger update loads a cold tag, since the log would take 8 bytes for each row of a compressed chunk. */
    static final int MAX_COLD_EDIT_COUNT = 8192;

    /** Fewer rows are always logged, so that the update stream never keeps a tag from being evicted. */
    private static final int MIN_REWRITE_EDIT_COUNT = 16;

    /** An update is not logged if saving the tag whole takes at most this many bytes per updated row. */
    private static final int MAX_REWRITE_BYTES_PER_EDIT = 64;

    /** The removal of a row that no dictionary assigns. */
    private static final int NO_OP_EDIT = ~Integer.MAX_VALUE;

    private final RangeContent content;
    private final TagDirectory directory;
    private final TagEditor editor;

    TagWriter(RangeContent content) {
        this.content = content;
        directory = content.directory;
        editor = new TagEditor(content.heap);
    }

    /** An add creates the tag, even without rows. {@code rows} returns a rewound cursor each time. */
    void editTag(TagKey key, Supplier<IdSet.Cursor> rows, boolean isAdd) {
        if (!isAdd && !content.hasTag(key)) {
            return;
        }
        long entry = provideTag(key);
        long rowCount = 0;
        int tileCount = 0;
        for (IdSet.Cursor tile = rows.get(); tile.next(); ) {
            rowCount += tile.getCardinality();
            tileCount = (int) tile.getChunkIndex() + 1;
        }
        content.unsavedPairCount += isAdd ? rowCount : -rowCount;
        if (isAdd) {
            Entries.setAddSeconds(entry, content.clockSeconds);
            if (rowCount == 0 && !isRewritePending(entry)) {
                // A checkpoint saves the time only of a tag with an edit.
                logEdit(entry, NO_OP_EDIT);
            }
        }
        if (rowCount > MAX_COLD_EDIT_COUNT) {
            loadTag(key, entry);
        }
        long handle = Entries.getHandle(entry);
        if (handle != Blocks.COLD
                && rowCount >= MIN_REWRITE_EDIT_COUNT
                && rowCount * MAX_REWRITE_BYTES_PER_EDIT >= Blocks.getByteCount(handle)) {
            markRewritten(entry);
        } else if (!isRewritePending(entry)) {
            logEdits(entry, rows.get(), isAdd);
        }
        if (handle != Blocks.COLD && rowCount > 0) {
            editor.editRows(entry, rows, rowCount, tileCount, isAdd);
        }
    }

    void replaceTag(TagKey key, RowSet rows) {
        long entry = provideTag(key);
        editor.replaceRows(entry, rows);
        Entries.setAddSeconds(entry, content.clockSeconds);
        markRewritten(entry);
    }

    void dropTag(TagKey key) {
        if (content.hasTag(key)) {
            long entry = directory.provideEntry(key);
            editor.replaceBlock(entry, Blocks.ABSENT);
            markRewritten(entry);
            content.dropCount++;
            if (!key.isInternal()) {
                content.dropPosition = content.log.getLastPosition();
            }
        }
    }

    /** Applies an update in rows that names a tag to {@code key}, and leaves the known users as they are. */
    void applyUpdate(TagKey key, UpdateBatch.Kind kind, Supplier<IdSet.Cursor> rows) {
        switch (kind) {
            case ADD, REMOVE -> editTag(key, rows, kind == UpdateBatch.Kind.ADD);
            case CLEAR -> replaceTag(key, RowSet.EMPTY);
            case DROP -> dropTag(key);
            case DELETE_USERS, ADD_KNOWN_USERS, SUPPRESS_USERS, UNSUPPRESS_USERS -> {}
        }
    }

    /** Hides the users outside {@code interval}. */
    void restrictInterval(IdInterval interval) {
        content.interval = interval;
        content.dictionary.restrict(interval);
        RowSet knownRows = content.readRows(TagKey.KNOWN_USERS);
        RowSet visibleRows = content.createRowFilter().apply(knownRows);
        long knownCount = knownRows.countRows();
        long visibleCount = visibleRows.countRows();
        content.dictionary.setUserCount(visibleCount);
        if (visibleCount < knownCount) {
            replaceTag(TagKey.KNOWN_USERS, visibleRows);
            double share = (double) visibleCount / (double) knownCount;
            content.visibleShare *= share;
            content.unsavedPairCount = (long) (share * (double) content.unsavedPairCount);
            content.frozenPairCount = (long) (share * (double) content.frozenPairCount);
        }
    }

    private long provideTag(TagKey key) {
        long entry = directory.provideEntry(key);
        if (Entries.getHandle(entry) == Blocks.ABSENT) {
            Entries.setHandle(entry, Blocks.EMPTY);
            content.keys = content.keys.withKey(key);
            markRewritten(entry);
        }
        return entry;
    }

    private void loadTag(TagKey key, long entry) {
        if (Entries.getHandle(entry) == Blocks.COLD) {
            editor.replaceRows(entry, content.readRows(key));
        }
    }

    /** Returns whether a checkpoint that has yet to begin will save the tag whole. */
    private boolean isRewritePending(long entry) {
        return Entries.getRewritePosition(entry) > content.frozenPosition;
    }

    private void markRewritten(long entry) {
        if (!isRewritePending(entry)) {
            // The record only takes a position; no chain is read while its rewrite is unsaved.
            long position = content.log.appendEdit(0, 0);
            Entries.setEditPosition(entry, position);
            Entries.setRewritePosition(entry, position);
            content.rewritePosition = position;
        }
    }

    private void logEdits(long entry, IdSet.Cursor rows, boolean isAdd) {
        int inversion = isAdd ? 0 : -1;
        while (rows.next()) {
            if (rows.isArray()) {
                for (int index = 0; index < rows.getCardinality(); index++) {
                    logEdit(entry, ((int) rows.getBaseId() + rows.getValue(index)) ^ inversion);
                }
            } else {
                rows.forEachId(row -> logEdit(entry, (int) row ^ inversion));
            }
        }
    }

    private void logEdit(long entry, int edit) {
        Entries.setEditPosition(entry, content.log.appendEdit(Entries.getEditPosition(entry), edit));
    }
}
