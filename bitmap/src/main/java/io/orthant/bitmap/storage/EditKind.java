package io.orthant.bitmap.storage;

/** What one recorded edit did to a tag. */
public enum EditKind {
    /** The row was no member, and is one now. */
    ADD,
    /** The row was a member, and is none now. */
    REMOVE,
    /** The row is a member of a cold tag now, and may have been one before. */
    UNCHECKED_ADD,
    /** The row is no member of a cold tag now, and may have been none before. */
    UNCHECKED_REMOVE,
    /** The row was a member already, and has another value now. */
    VALUE,
    /** Only the tag's time or existence flag has changed. It has no row. */
    TOUCHED,
    /** The tag was absent and is empty now. It has no row. */
    CREATED,
    /** Any member or value may have changed. It has no row. */
    REPLACED,
    /** The tag is absent now. It has no row. */
    DROPPED;

    boolean hasRow() {
        return compareTo(VALUE) <= 0;
    }

    /** Returns -1 for a remove and otherwise 0, without a branch: scattered edits would mispredict it. */
    @SuppressWarnings("EnumOrdinal")
    int getRemovalMask() {
        return -((((1 << REMOVE.ordinal()) | (1 << UNCHECKED_REMOVE.ordinal())) >>> ordinal()) & 1);
    }
}
