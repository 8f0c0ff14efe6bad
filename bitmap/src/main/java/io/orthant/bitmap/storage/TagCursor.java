package io.orthant.bitmap.storage;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Scratch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Moves over one tag of one version chunk by chunk.
 *
 * <p>For one thread, and reusable. It keeps the version's mappings and its scratch memory alive, so a caller keeps the
 * cursor reachable until it has finished with every address.
 */
public final class TagCursor extends TagChunk {
    /** Above every chunk index. */
    public static final long NO_CHUNK = Long.MAX_VALUE;

    /** The chunks that are read ahead at once: those of a typical range, and of a branch in a delta. */
    public static final int WINDOW_CHUNKS = 16;

    /** Of one window. Longer arrays are not copied, so they are prefetched just before they are scattered. */
    static final int MAX_PREFETCH_BYTES = 6 << 10;

    /** Sets of layers are bit masks. */
    static final int MAX_LAYERS = 30;

    private final DeltaCursor changes = new DeltaCursor();

    @SuppressWarnings("unused") // Keeps the files mapped.
    private @Nullable RangeVersion version;

    private long firstChunk;
    private long lastChunk;
    private int tagLayers;
    private int deletingLayers;
    /** Acquired, and read instead of the layers. */
    private @Nullable CachedTag cached;

    private long chunkIndex;

    public TagCursor(Scratch scratch) {
        super(scratch);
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

    /**
     * Sets each of {@code containers} to the {@link MappedContainer} of a chunk, or to 0. Unloads the chunk.
     *
     * @param windowStart the first chunk, a multiple of {@link #WINDOW_CHUNKS}
     * @return a bit for each element that is 0 because its chunk needs {@link #load} instead
     */
    public int readWindow(long windowStart, long[] containers) {
        chunkIndex = -1;
        if (cached != null) {
            cached.readWindow(windowStart, containers);
            return 0;
        }
        Arrays.fill(containers, 0);
        long from = Math.max(windowStart, firstChunk);
        long to = Math.min(windowStart + WINDOW_CHUNKS, lastChunk + 1);
        int layers = tagLayers;
        int layeredChunks = 0;
        if (layers != 0 && deletingLayers == 0 && cursors[getLowest(layers)] instanceof FileCursor file) {
            layeredChunks = file.readWindow(from, to, containers);
            layers &= layers - 1;
        }
        for (; layers != 0; layers &= layers - 1) {
            LayerCursor cursor = cursors[getLowest(layers)];
            for (long chunk = cursor.findNextChunk(from); chunk < to; chunk = cursor.findNextChunk(chunk + 1)) {
                layeredChunks |= 1 << (int) (chunk - windowStart);
                containers[(int) (chunk - windowStart)] = 0;
            }
        }
        return layeredChunks;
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

    /** Loads the result of {@link #findNextChunk} and returns it. */
    long loadNextChunk(long from) {
        long next = findNextChunk(from);
        if (next != NO_CHUNK) {
            load(next);
        }
        return next;
    }

    private void releaseCachedTag() {
        if (cached != null) {
            cached.release();
            cached = null;
        }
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
}
