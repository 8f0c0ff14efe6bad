package io.orthant.bitmap.storage;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.rows.RowSet;
import java.util.Arrays;

/**
 * A tag as it was last saved whole, and its later edits.
 *
 * @param edits oldest first; {@code row} adds a row and {@code ~row} removes it
 */
public record StoredTag(RowSet rows, int[] edits) {
    /** Returns the last edit of each row, sorted by row. */
    static int[] normalizeEdits(int[] edits) {
        long[] order = new long[edits.length];
        Arrays.setAll(order, index -> (long) Math.max(edits[index], ~edits[index]) << Integer.SIZE | index);
        Arrays.sort(order);
        int[] result = new int[edits.length];
        int count = 0;
        for (int index = 0; index < order.length; index++) {
            if (index + 1 == order.length || order[index] >>> Integer.SIZE != order[index + 1] >>> Integer.SIZE) {
                result[count++] = edits[(int) order[index]];
            }
        }
        return Arrays.copyOf(result, count);
    }

    /** Returns the members after the edits. */
    public RowSet computeMembers() {
        if (edits.length == 0) {
            return rows;
        }
        IdSet.Builder added = new IdSet.Builder();
        IdSet.Builder removed = new IdSet.Builder();
        for (int edit : normalizeEdits(edits)) {
            (edit < 0 ? removed : added).add(Math.max(edit, ~edit));
        }
        return rows.subtract(RowSet.of(removed.build())).unite(RowSet.of(added.build()));
    }
}
