package io.orthant.bitmap.segment;

import io.orthant.bitmap.rows.RowSet;
import io.orthant.bitmap.storage.EditSequence;
import io.orthant.bitmap.storage.StoredTag;
import io.orthant.bitmap.values.ValueSequence;
import org.jspecify.annotations.Nullable;

/**
 * What one file, or several consecutive ones, say about a tag.
 *
 * @param addSeconds the range's clock at the tag's last add or replace
 */
record TagRecord(Kind kind, StoredTag content, int addSeconds) {
    /** The ordinals are part of the file formats. */
    enum Kind {
        /** The tag exists, and the edits apply to its members in the earlier files. */
        EDITED,
        /** The tag exists, and the earlier files do not count. */
        REPLACED,
        /** The tag does not exist, whatever the earlier files hold. */
        DROPPED;

        private static final Kind[] VALUES = values();

        static Kind fromOrdinal(int ordinal) {
            return VALUES[ordinal];
        }
    }

    /** Set in the byte of the kind if {@code addSeconds} follows; otherwise that is 0. */
    static final int ADD_SECONDS_FLAG = 0x80;

    /** Set in the byte of the kind if the record ends with a {@link ValueSection}. */
    static final int VALUES_FLAG = 0x40;

    static final TagRecord DROPPED =
            new TagRecord(Kind.DROPPED, new StoredTag(RowSet.EMPTY, EditSequence.EMPTY, null), 0);

    static TagRecord ofRows(RowSet rows, @Nullable ValueSequence values, int addSeconds) {
        return new TagRecord(Kind.REPLACED, new StoredTag(rows, EditSequence.EMPTY, values), addSeconds);
    }

    static TagRecord ofEdits(EditSequence edits, @Nullable ValueSequence values, int addSeconds) {
        return new TagRecord(Kind.EDITED, new StoredTag(RowSet.EMPTY, edits, values), addSeconds);
    }

    /** Returns the effect of this record followed by {@code later}. No other code interprets the order of files. */
    TagRecord mergeWith(TagRecord later) {
        if (later.kind != Kind.EDITED) {
            return later;
        }
        EditSequence edits = content.edits().concat(later.content.edits());
        ValueSequence values = content.values();
        ValueSequence laterValues = later.content.values();
        if (laterValues != null) {
            values = values == null ? laterValues : values.overwriteWith(laterValues);
        }
        return new TagRecord(
                kind == Kind.EDITED ? kind : Kind.REPLACED,
                new StoredTag(content.rows(), edits, values),
                later.addSeconds);
    }
}
