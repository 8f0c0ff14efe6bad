package io.orthant.bitmap.storage;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Scratch;
import io.orthant.bitmap.kernel.ValueLists;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads one tag of one version chunk by chunk, and combines its layers without copying containers from files.
 *
 * <p>For one thread, and reusable. It keeps the version's mappings and its scratch memory alive, so a caller keeps the
 * cursor reachable until it has finished with every address.
 */
public final class TagCursor {
    /** Above every chunk index. */
    public static final long NO_CHUNK = Long.MAX_VALUE;

    /** The chunks that are read ahead at once: those of a typical range, and of a branch in a delta. */
    public static final int WINDOW_CHUNKS = 16;

    /** Sets of layers are bit masks. */
    static final int MAX_LAYERS = 30;

    /** A binary search per candidate beats scattering an array that is this many times longer. */
    public static final int SEARCH_RATIO = 24;

    private static final LayerCursor[] NO_CURSORS = {};

    private final Scratch scratch;
    private final DeltaCursor changes = new DeltaCursor();

    @SuppressWarnings("unused") // Keeps the files mapped.
    private @Nullable RangeVersion version;

    private long firstChunk;
    private long lastChunk;
    private LayerCursor[] cursors = NO_CURSORS;
    private LayerCursor[] deletedUsers = NO_CURSORS;
    private int tagLayers;
    private int deletingLayers;
    private boolean isReplaced;
    /** Acquired, and read instead of the layers. */
    private @Nullable CachedTag cached;

    // The loaded chunk.
    private long chunkIndex;
    private int maxCardinality;
    private int containerLayer;
    private int encoding;
    /** In 16-bit units. */
    private int length;
    /** 0 unless the container is in native memory. */
    private long payload;

    private int editLayers;
    private int maskingLayers;
    private int removeCount;

    private byte[] savedBits = new byte[1];

    public TagCursor(Scratch scratch) {
        this.scratch = scratch;
    }

    /** Moves to a tag and returns whether it exists; an unknown tag reads as empty. */
    public boolean open(RangeVersion newVersion, TagKey key) {
        releaseCachedTag();
        version = newVersion;
        Layer[] layers = newVersion.layers;
        firstChunk = newVersion.getInterval().firstId() >>> IdInterval.CHUNK_BITS;
        lastChunk = newVersion.getInterval().lastId() >>> IdInterval.CHUNK_BITS;
        chunkIndex = -1;
        tagLayers = 0;
        deletingLayers = 0;
        isReplaced = false;
        boolean exists = false;
        for (int layer = layers.length - 1; layer >= 0 && !isReplaced; layer--) {
            cursors = provideCursor(cursors, layers, layer);
            TagState state = cursors[layer].open(layers[layer], key);
            isReplaced = state == TagState.REPLACED || state == TagState.DROPPED;
            tagLayers |= state == null || state == TagState.DROPPED ? 0 : 1 << layer;
            exists |= state == TagState.EDITED || state == TagState.REPLACED;
            if (layers[layer].hasDeletedUsers()) {
                deletedUsers = provideCursor(deletedUsers, layers, layer);
                deletedUsers[layer].open(layers[layer], TagKey.DELETED_USERS);
                deletingLayers |= 1 << layer;
            }
        }
        return exists;
    }

    /** Moves to a tag, which it reads from {@code cache} if possible. The caller must {@link #close} the cursor. */
    public void openCached(RangeVersion newVersion, TagKey key, TagCache cache) {
        releaseCachedTag();
        CachedTag tag = newVersion.isLayered() ? cache.findTag(newVersion, key) : null;
        if (tag != null && tag.tryAcquire(newVersion, key, changes, scratch)) {
            cached = tag;
            lastChunk = newVersion.getInterval().lastId() >>> IdInterval.CHUNK_BITS;
        } else {
            open(newVersion, key);
            // A copy of a single file's record would be no faster.
            boolean isLayered = Integer.bitCount(tagLayers | deletingLayers) > 1
                    || (tagLayers != 0 && cursors[getLowest(tagLayers)] instanceof DeltaCursor);
            if (tag == null && isLayered) {
                cached = cache.recordMiss(newVersion, key, this);
            }
        }
        chunkIndex = -1;
        editLayers = 0;
        maskingLayers = 0;
        removeCount = 0;
    }

    /** Releases the version, so that an idle cursor does not keep old files mapped. */
    public void close() {
        releaseCachedTag();
        version = null;
        tagLayers = 0;
        closeAll(cursors);
        closeAll(deletedUsers);
    }

    /** Returns a chunk index from {@code from} on with no member in between, or {@link #NO_CHUNK}. Unloads the chunk. */
    public long findNextChunk(long from) {
        chunkIndex = -1;
        if (cached != null) {
            return cached.findNextChunk(from);
        }
        long next = NO_CHUNK;
        for (int layers = tagLayers; layers != 0; layers &= layers - 1) {
            next = Math.min(next, cursors[getLowest(layers)].findNextChunk(Math.max(from, firstChunk)));
        }
        return next <= lastChunk ? next : NO_CHUNK;
    }

    /**
     * Moves to a chunk of the version's interval, to which the methods below then refer.
     *
     * @return an upper bound of its cardinality: {@link Bitsets#BITS} unless it consists of lists of values
     */
    public int load(long newChunkIndex) {
        if (newChunkIndex == chunkIndex) {
            return maxCardinality;
        }
        chunkIndex = newChunkIndex;
        if (cached == null) {
            return loadLayers(newChunkIndex);
        }
        long entry = cached.getEntry(newChunkIndex);
        payload = cached.getPayloadAddress(entry);
        length = CachedTag.getLength(entry);
        encoding = CachedTag.isBitset(entry) ? Containers.BITSET : Containers.ARRAY;
        maxCardinality = CachedTag.isBitset(entry) ? Bitsets.BITS : length;
        return maxCardinality;
    }

    private int loadLayers(long newChunkIndex) {
        encoding = LayerCursor.NO_CONTAINER;
        length = 0;
        containerLayer = -1;
        editLayers = 0;
        removeCount = 0;
        int bound = 0;
        for (int layers = tagLayers; layers != 0; ) {
            int layer = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(layers);
            layers ^= 1 << layer;
            LayerCursor cursor = cursors[layer];
            if (cursor.seek(newChunkIndex)) {
                editLayers |= Math.min(1, cursor.removeCount + cursor.addCount) << layer;
                removeCount += cursor.removeCount;
                bound += cursor.addCount;
                if (cursor.encoding != LayerCursor.NO_CONTAINER) {
                    containerLayer = layer;
                    encoding = cursor.encoding;
                    length = cursor.length;
                    payload = encoding == Containers.FULL ? Bitsets.FULL : cursor.payload;
                    bound += encoding == Containers.ARRAY ? length : Bitsets.BITS;
                    break;
                }
            }
        }
        maskingLayers = deletingLayers == 0 ? 0 : findMaskingLayers();
        maxCardinality = Math.min(bound, Bitsets.BITS);
        return maxCardinality;
    }

    /** Returns the last chunk of the version's interval. */
    public long getLastChunk() {
        return lastChunk;
    }

    /** Returns the last result of {@link #load}. */
    public int getMaxCardinality() {
        return maxCardinality;
    }

    /**
     * Loads the lists of the next {@link #WINDOW_CHUNKS} chunks into the cache, and unloads the chunk. The result means
     * nothing, but must be consumed.
     */
    public int prefetch(long from) {
        chunkIndex = -1;
        if (cached != null) {
            return cached.prefetch(from);
        }
        int sum = 0;
        for (int layers = tagLayers; layers != 0; layers &= layers - 1) {
            sum += cursors[getLowest(layers)].prefetch(from);
        }
        return sum;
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

    /** Returns the address of the chunk's {@link #getMaxCardinality} members, or 0 unless they are one array outside the heap. */
    public long getMappedArray() {
        return encoding == Containers.ARRAY && (editLayers | maskingLayers) == 0 ? payload : 0;
    }

    public boolean hasEdits() {
        return editLayers != 0;
    }

    /** Returns whether the chunk is a concatenation of lists, to which {@link #appendLists} applies. */
    public boolean isConcatenation() {
        return (removeCount | maskingLayers) == 0 && maxCardinality < Bitsets.BITS;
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

    /** Loads the result of {@link #findNextChunk} and returns it. */
    long loadNextChunk(long from) {
        long next = findNextChunk(from);
        if (next != NO_CHUNK) {
            load(next);
        }
        return next;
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

    private void releaseCachedTag() {
        if (cached != null) {
            cached.release();
            cached = null;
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

    /** Returns the layers above the container that delete users of this chunk. */
    private int findMaskingLayers() {
        int result = 0;
        for (int layers = deletingLayers & -1 << (containerLayer + 1); layers != 0; layers &= layers - 1) {
            int layer = getLowest(layers);
            result |= deletedUsers[layer].seek(chunkIndex) ? 1 << layer : 0;
        }
        return result;
    }

    private static LayerCursor[] provideCursor(LayerCursor[] pool, Layer[] layers, int layer) {
        LayerCursor[] result = pool.length < layers.length ? Arrays.copyOf(pool, layers.length) : pool;
        result[layer] = layers[layer].provideCursor(result[layer]);
        return result;
    }

    private static void closeAll(LayerCursor[] pool) {
        for (LayerCursor cursor : pool) {
            if (cursor != null) {
                cursor.close();
            }
        }
    }

    private static int getLowest(int layers) {
        return Integer.numberOfTrailingZeros(layers);
    }
}
