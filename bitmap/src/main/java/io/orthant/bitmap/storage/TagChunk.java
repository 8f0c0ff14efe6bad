package io.orthant.bitmap.storage;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Scratch;
import io.orthant.bitmap.kernel.ValueLists;

/**
 * The chunk that a {@link TagCursor} has loaded: at most one container, and the edits and deleted users of the layers above
 * it. It combines them without copying containers from files.
 */
public abstract sealed class TagChunk permits TagCursor {
    /** A binary search per candidate beats scattering an array that is this many times longer. */
    public static final int SEARCH_RATIO = 24;

    /** Each edit of a sorted array moves half of it. */
    private static final int MAX_SORTED_EDIT_COUNT = 32;

    private static final LayerCursor[] NO_CURSORS = {};

    final Scratch scratch;

    // By layer.
    LayerCursor[] cursors = NO_CURSORS;
    LayerCursor[] deletedUsers = NO_CURSORS;

    boolean isReplaced;
    int maxCardinality;
    int containerLayer;
    int encoding;
    /** In 16-bit units. */
    int length;
    /** 0 unless the container is in native memory. */
    long payload;

    int editLayers;
    int maskingLayers;
    int removeCount;
    private byte[] savedBits = new byte[1];

    TagChunk(Scratch scratch) {
        this.scratch = scratch;
    }

    /** Returns the last result of {@link TagCursor#load}. */
    public int getMaxCardinality() {
        return maxCardinality;
    }

    /** Returns true only if the chunk holds every ID, and usually if it does. */
    public boolean isFull() {
        return encoding == Containers.FULL && (removeCount | maskingLayers) == 0;
    }

    /** Returns whether the chunk is a bitset with or without edits, to which {@link #copyTo} applies. */
    boolean isBitset() {
        return maskingLayers == 0 && (encoding == Containers.BITSET || encoding == Containers.FULL);
    }

    /** Returns the address of the chunk's bitset without its edits, or 0 if it has none outside the heap. */
    public long getMappedBitset() {
        return isBitset() ? payload : 0;
    }

    /** Returns the non-empty chunk as a {@link MappedContainer}, or 0 if it has edits or is on the heap. */
    public long getMappedContainer() {
        return (editLayers | maskingLayers) == 0 && payload != 0 ? MappedContainer.pack(encoding, payload, length) : 0;
    }

    /** Returns whether the chunk is a concatenation of lists, to which {@link #appendLists} applies. */
    public boolean isConcatenation() {
        return (removeCount | maskingLayers) == 0 && maxCardinality < Bitsets.BITS;
    }

    /** Returns whether {@link #copySortedValues} applies. */
    public boolean isArrayWithFewEdits() {
        return maskingLayers == 0
                && encoding == Containers.ARRAY
                && maxCardinality - length + removeCount <= MAX_SORTED_EDIT_COUNT;
    }

    /** Writes the members to {@code values}, which has room for {@link #getMaxCardinality}, and returns their count. */
    public int copySortedValues(long values) {
        ValueLists.copy(values, 0, locatePayload(values), length);
        int count = length;
        for (int layers = editLayers; layers != 0; layers &= layers - 1) {
            count = cursors[getLowest(layers)].applyEditsToValues(values, count);
        }
        return count;
    }

    /** Overwrites the block {@code target} with the chunk. */
    void copyTo(long target) {
        long source = locatePayload(target);
        if (source != target) {
            Bitsets.copy(target, source);
        }
        for (int layers = editLayers; layers != 0; layers &= layers - 1) {
            cursors[getLowest(layers)].applyEdits(target);
        }
    }

    /** Adds the chunk's members to {@code bitset}. */
    public void addTo(long bitset) {
        if (maskingLayers != 0) {
            addMaskedTo(bitset);
            return;
        }
        if (removeCount > 0 && isBitset()) {
            // Two more passes over the L1 cache cost less than saving a bit per remove.
            long members = scratch.push();
            copyTo(members);
            Bitsets.addAll(bitset, members);
            scratch.pop();
            return;
        }
        saveBits(bitset);
        addContainerTo(bitset);
        applyEdits(bitset);
    }

    /** Like {@link #addTo}, but the result is defined only for the {@code count} values at {@code candidates}. */
    public void addCandidatesTo(long bitset, long candidates, int count) {
        boolean isSearched = encoding == Containers.ARRAY && length > count * SEARCH_RATIO;
        if (maskingLayers != 0 || !(isSearched || encoding == Containers.BITSET || encoding == Containers.FULL)) {
            addTo(bitset);
            return;
        }
        saveBits(bitset);
        long source = locatePayload(scratch.push());
        if (isSearched) {
            ValueLists.search(bitset, source, length, candidates, count);
        } else {
            ValueLists.gather(bitset, source, candidates, count);
        }
        scratch.pop();
        applyEdits(bitset);
    }

    /**
     * Appends the chunk's members to the {@code count} values at {@code values}, unsorted, and returns the new count.
     * There must be room for {@link #getMaxCardinality} more, which must be below {@link Bitsets#BITS}.
     */
    public int appendValues(long values, int count) {
        int end = appendLists(values, count);
        if ((editLayers | maskingLayers) == 0) {
            return end;
        }
        long start = values + (long) count * Character.BYTES;
        long members = scratch.push();
        ValueLists.clearBits(members, start, end - count);
        addTo(members);
        end = count + ValueLists.retainOnce(start, end - count, members);
        scratch.pop();
        return end;
    }

    /** Like {@link #appendValues}, but ignores removes and keeps duplicates. */
    public int appendLists(long values, int count) {
        int end = count;
        if (encoding != LayerCursor.NO_CONTAINER) {
            ValueLists.copy(values, end, locatePayload(values + (long) end * Character.BYTES), length);
            end += length;
        }
        for (int layers = editLayers; layers != 0; layers &= layers - 1) {
            LayerCursor cursor = cursors[getLowest(layers)];
            cursor.copyAdds(values, end);
            end += cursor.addCount;
        }
        return end;
    }

    /** Returns how many of the chunk's members are set in the bitset {@code words}. */
    public int countMembersIn(long[] words) {
        boolean isClean = (editLayers | maskingLayers) == 0;
        long block = scratch.push();
        int count;
        if (isClean && encoding == Containers.ARRAY) {
            count = ValueLists.countMembers(locatePayload(block), maxCardinality, words);
        } else if (isClean && (encoding == Containers.BITSET || encoding == Containers.FULL)) {
            count = Bitsets.countIntersection(locatePayload(block), words);
        } else if (maxCardinality <= Bitsets.WORDS / 16) {
            count = ValueLists.countMembers(block, appendValues(block, 0), words);
        } else {
            Bitsets.clear(block);
            addTo(block);
            count = Bitsets.countIntersection(block, words);
        }
        scratch.pop();
        return count;
    }

    /** Returns whether the version's layers, if they are only the top of a stack, hide the tag in the rest of it. */
    boolean isReplaced() {
        return isReplaced;
    }

    /** Returns whether the chunk does not depend on layers below the version's. */
    boolean hasContainer() {
        return containerLayer >= 0 || isReplaced;
    }

    int getByteCount() {
        return Character.BYTES * (length + Edits.getCount(readEdits()));
    }

    /** Returns the chunk's members as a container, which may be empty. */
    char[] readContainer() {
        // A file may hold longer arrays than this release writes.
        boolean isCanonical = encoding != Containers.ARRAY || length <= Containers.MAX_ARRAY_CARDINALITY;
        if (containerLayer >= 0 && (editLayers | maskingLayers) == 0 && isCanonical) {
            return cursors[containerLayer].readContainer();
        }
        if (maxCardinality < Bitsets.BITS) {
            return Containers.encodeValues(readValues(), scratch);
        }
        long bitset = scratch.pushCleared();
        addTo(bitset);
        char[] container = Containers.encodeBitset(bitset);
        scratch.pop();
        return container;
    }

    /** Returns a new array with the sorted members from index 1 on. The chunk must consist of lists of values. */
    char[] readValues() {
        if (maskingLayers == 0) {
            char[] values = containerLayer < 0 ? Containers.EMPTY : cursors[containerLayer].readContainer();
            return Edits.applyToValues(values, readEdits());
        }
        long bitset = scratch.pushCleared();
        addTo(bitset);
        char[] values = new char[1 + Bitsets.count(bitset)];
        Bitsets.copyValues(bitset, values, 1);
        scratch.pop();
        return values;
    }

    /** Returns the combined edits above the chunk's container, without the users that later layers delete. */
    char[] readEdits() {
        char[] edits = Edits.NONE;
        for (int layers = editLayers | maskingLayers; layers != 0; layers &= layers - 1) {
            int layer = getLowest(layers);
            if ((maskingLayers >>> layer & 1) != 0) {
                edits = Edits.subtract(edits, pushDeletedUsers(layer));
                scratch.pop();
            }
            if ((editLayers >>> layer & 1) != 0) {
                edits = Edits.merge(edits, cursors[layer].readEdits());
            }
        }
        return edits;
    }

    private long locatePayload(long staging) {
        return payload != 0 ? payload : cursors[containerLayer].getPayloadAddress(staging);
    }

    private void addContainerTo(long bitset) {
        if (encoding != LayerCursor.NO_CONTAINER) {
            Containers.addTo(bitset, encoding, locatePayload(scratch.push()), length);
            scratch.pop();
        }
    }

    /**
     * The target may hold the bits of other tags, which a remove must not clear. So a remove restores the bit that the
     * target had before this tag was added to it.
     */
    private void saveBits(long bitset) {
        if (removeCount == 0) {
            return;
        }
        if (removeCount >= savedBits.length) {
            savedBits = new byte[2 * removeCount];
        }
        int offset = 0;
        for (int layers = editLayers; layers != 0; layers &= layers - 1) {
            LayerCursor cursor = cursors[getLowest(layers)];
            if (cursor.removeCount > 0) {
                cursor.saveBits(bitset, savedBits, offset);
                offset += cursor.removeCount;
            }
        }
    }

    private void applyEdits(long bitset) {
        int offset = 0;
        for (int layers = editLayers; layers != 0; layers &= layers - 1) {
            LayerCursor cursor = cursors[getLowest(layers)];
            cursor.applyEdits(bitset, savedBits, offset);
            offset += cursor.removeCount;
        }
    }

    /** The slow path for a chunk with deleted users, until the next compaction. */
    private void addMaskedTo(long bitset) {
        long members = scratch.pushCleared();
        addContainerTo(members);
        for (int layers = maskingLayers; layers != 0; layers &= layers - 1) {
            Bitsets.removeAll(members, pushDeletedUsers(getLowest(layers)));
            scratch.pop();
        }
        Edits.applyToBitset(members, readEdits());
        Bitsets.addAll(bitset, members);
        scratch.pop();
    }

    private long pushDeletedUsers(int layer) {
        long deleted = scratch.pushCleared();
        deletedUsers[layer].addContainerTo(deleted, scratch);
        return deleted;
    }

    static int getLowest(int layers) {
        return Integer.numberOfTrailingZeros(layers);
    }
}
