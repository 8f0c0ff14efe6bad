package io.orthant.bitmap.storage;

import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** One immutable layer of a range. */
abstract sealed class Layer permits SegmentFile, Delta {
    /** Returns {@code reusable} if it is a cursor for this kind of layer, otherwise a new one. */
    abstract LayerCursor provideCursor(@Nullable LayerCursor reusable);

    /** Returns null if the layer does not mention the tag. */
    abstract @Nullable TagState findState(TagKey key);

    /** Returns whether the layer has a {@link TagKey#DELETED_USERS} tag. */
    abstract boolean hasDeletedUsers();

    /** Returns whether the layer deletes users or drops tags, whose data the layers below may still hold. */
    abstract boolean hasTombstones();

    /** Returns in order the names from {@code from} on: at least those that the layer mentions. */
    abstract Iterator<TagKey> listNames(TagKey from);

    /** Reads what lookups of {@code keys} will read, with the cache misses overlapping; the result means nothing. */
    abstract int prefetch(TagKey[] keys);
}
