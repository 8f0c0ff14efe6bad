package io.orthant.bitmap.storage;

import io.orthant.bitmap.kernel.Scratch;
import org.jspecify.annotations.Nullable;

/** Reads the entries of one tag in one layer. Seeks in ascending order are the fast case. */
abstract sealed class LayerCursor permits FileCursor, DeltaCursor {
    static final int NO_CONTAINER = 0;

    // The current entry.
    int encoding;
    /** The container's payload length in 16-bit units. */
    int length;
    /** The payload's address; 0 if it is on the heap. */
    long payload;

    int removeCount;
    int addCount;

    /** Moves to a tag; returns null, and finds no entries, if {@code layer} does not mention it. */
    abstract @Nullable TagState open(Layer layer, TagKey key);

    /** Drops the references to the layer. */
    abstract void close();

    /** Moves to the entry of a chunk and returns whether there is one. */
    abstract boolean seek(long chunkIndex);

    /** Returns a chunk index from {@code from} on with no entry in between, or {@link TagCursor#NO_CHUNK}. */
    abstract long findNextChunk(long from);

    /** Returns the address of the container's payload, which is copied to the block {@code staging} if on the heap. */
    abstract long getPayloadAddress(long staging);

    abstract char[] readContainer();

    abstract char[] readEdits();

    abstract void copyAdds(long target, int offset);

    /** Applies the edits to a bitset that holds only this tag. */
    abstract void applyEdits(long bitset);

    /** Applies the edits to {@code count} sorted values with room for the adds, and returns the new count. */
    abstract int applyEditsToValues(long values, int count);

    /** Saves the bit at each remove, from {@code savedBits[offset]} on. May overwrite one further element. */
    abstract void saveBits(long bitset, byte[] savedBits, int offset);

    /** Applies the edits to a bitset that also holds other tags: a remove restores its saved bit. */
    abstract void applyEdits(long bitset, byte[] savedBits, int offset);

    /** Loads the lists of the next {@link TagCursor#WINDOW_CHUNKS} chunks into the cache; the result means nothing. */
    abstract int prefetch(long from);

    /** Adds the members of the container to {@code bitset}. */
    final void addContainerTo(long bitset, Scratch scratch) {
        Containers.addTo(bitset, encoding, getPayloadAddress(scratch.push()), length);
        scratch.pop();
    }
}
