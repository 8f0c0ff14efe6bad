package io.orthant.bitmap.storage;

import io.orthant.bitmap.ids.IdSet;

/** An edit of many rows of a cold tag, which the {@link ColdEditLog} keeps compressed. The next checkpoint saves the tag whole. */
sealed interface BulkEdit {
    /** Returns the Java heap of the edit's argument. */
    long getByteCount();

    /** A row that is a member already keeps its value. */
    record Add(IdSet rows) implements BulkEdit {
        @Override
        public long getByteCount() {
            return rows.getByteCount();
        }
    }

    record Remove(IdSet rows) implements BulkEdit {
        @Override
        public long getByteCount() {
            return rows.getByteCount();
        }
    }

    /** The first edit of a tag whose files do not count. */
    record Create(IdSet rows) implements BulkEdit {
        @Override
        public long getByteCount() {
            return rows.getByteCount();
        }
    }

    /** Like {@link Create}, for rows that may not be computed yet. */
    record Select(DeferredSelection selection) implements BulkEdit {
        @Override
        public long getByteCount() {
            return selection.getMaxByteCount();
        }
    }

    /** The tag has taken over the content and the earlier edits of the tag {@code savedKey}. */
    record Rename(TagKey savedKey) implements BulkEdit {
        @Override
        public long getByteCount() {
            return savedKey.getName().length;
        }
    }
}
