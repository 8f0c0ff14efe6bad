package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.storage.TagCursor;

/** A tag in an evaluation. The plans of a shared pass have one leaf per tag, and so read and patch its bitsets once. */
final class Leaf {
    final TagCursor cursor;

    /** The block for the tag's bitsets, or 0 until it needs one. */
    long block;

    /** The chunk that {@link #block} holds. */
    long copiedChunk;

    Leaf(TagCursor cursor) {
        this.cursor = cursor;
    }
}
