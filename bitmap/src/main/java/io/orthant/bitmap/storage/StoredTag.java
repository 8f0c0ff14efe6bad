package io.orthant.bitmap.storage;

import io.orthant.bitmap.rows.RowSet;
import io.orthant.bitmap.values.ValueSequence;
import org.jspecify.annotations.Nullable;

/**
 * A tag as it was last saved whole, and its later edits.
 *
 * @param values null for a tag without values. Otherwise the last saved value of each row, which may be no member anymore. A member
 *     that it lacks has the value 1
 */
public record StoredTag(
        RowSet rows, EditSequence edits, @Nullable ValueSequence values) {
    /** Returns the members after the edits. */
    public RowSet computeMembers() {
        return edits.applyTo(rows);
    }
}
