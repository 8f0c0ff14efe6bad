package io.orthant.bitmap.evaluation;

/** A compound term, bound to the cursors of one version. */
sealed interface Node permits IntersectionNode, CounterNode, WidePattern {
    /** Moves to a chunk. Returns false only if the result is empty there; otherwise {@link #evaluate} may follow. */
    boolean load(long chunkIndex);

    /** Returns the cardinality in the loaded chunk, and overwrites the bitset {@code target} with it. The root takes 0 for none. */
    int evaluate(long target);

    /** Returns a chunk index from {@code from} on with an empty result in between, or {@link TagCursor#NO_CHUNK}. */
    long findNextChunk(long from);
}
