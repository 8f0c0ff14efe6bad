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
    DROPPED
}
