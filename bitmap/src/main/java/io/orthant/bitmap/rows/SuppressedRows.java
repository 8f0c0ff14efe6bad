package io.orthant.bitmap.rows;

import io.orthant.bitmap.ids.IdSet;

/**
 * The rows that only record that an ID is suppressed. Such a row is assigned by the suppression and retired at its end, so no
 * tag ever holds it.
 */
public interface SuppressedRows {
    boolean isEmpty();

    boolean containsRow(int row);

    /** Clears the bits of the suppressed rows in the bitset of {@code tile}. */
    void clearBits(int tile, long[] words);

    void addRows(IdSet rows);

    /** Removes {@code rows}, and returns those that were suppressed. */
    IdSet removeRows(IdSet rows);
}
