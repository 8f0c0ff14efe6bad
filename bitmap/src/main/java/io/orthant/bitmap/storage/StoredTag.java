package io.orthant.bitmap.storage;

import io.orthant.bitmap.rows.RowSet;

/** A tag as it was last saved whole, and its later edits. */
public record StoredTag(RowSet rows, EditSequence edits) {
    /** Returns the members after the edits. */
    public RowSet computeMembers() {
        return edits.applyTo(rows);
    }
}
