package io.orthant.bitmap.storage;

/** The tags as one checkpoint saved them, readable until the last reference is released. Any thread may call it. */
public interface TagSource {
    /** Returns the verified content of a saved tag, or throws {@link UnreadableTagException}. */
    StoredTag readTag(TagKey key);

    /** Adds the Java heap of the files' indexes and checksums to {@code footprint}, and returns the bytes that are new to it. */
    long addIndexesTo(HeapFootprint footprint);

    void retain();

    void release();
}
