package io.orthant.bitmap.storage;

import org.jspecify.annotations.Nullable;

/**
 * Single edits in parallel arrays. Those of one tag are adjacent and in log order, and so are the tags of one page.
 *
 * @param values the millionths of each {@link #PUT} and {@link #INCREMENT}; null if there is none
 */
@SuppressWarnings("ArrayRecordComponent")
record SortedEdits(int[] tagIds, int[] rows, byte[] kinds, long @Nullable [] values) {
    static final byte ADD = 0;
    static final byte REMOVE = 1;

    /** An add without a row, which only creates the tag and sets its time. */
    static final byte STAMP = 2;

    static final byte PUT = 3;
    static final byte INCREMENT = 4;
}
