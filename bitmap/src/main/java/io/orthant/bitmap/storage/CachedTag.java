package io.orthant.bitmap.storage;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.Scratch;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * One tag of one range with its layers merged, in the memory of a {@link TagCache}: a directory of consecutive chunks,
 * then for each a bitset or a sorted array with spare capacity.
 *
 * <p>A reader of a newer version first applies the edits since {@link #position} in place, under an exclusive lock. No
 * thread waits for a lock: a reader that does not get it, or whose version is older, reads the layers instead.
 */
final class CachedTag {
    /** Their bitsets fit a slab. */
    private static final int MAX_CHUNKS = 1_000;

    // A directory entry is a long: the payload's offset in bytes, then its length and capacity in 16-bit units.
    private static final int LENGTH_SHIFT = 32;
    private static final int CAPACITY_SHIFT = 48;

    // The negative values of lockState.
    private static final int EXCLUSIVE = -1;
    private static final int EVICTED = -2;

    private static final AtomicIntegerFieldUpdater<CachedTag> LOCK_STATE =
            AtomicIntegerFieldUpdater.newUpdater(CachedTag.class, "lockState");

    /** In the {@link TagCacheIndex}. */
    final int slot;

    final TagKey key;

    /** That of {@link #key}, one cache miss closer. */
    private final byte[] name;

    private final Set<CachedTag> cachedTags;
    private final long address;
    private final int byteCount;
    private final long firstChunk;
    private final int chunkCount;

    /** The content is that of the version with this {@link Delta#getPosition}. Guarded by the lock. */
    private long position;

    /** The number of readers, unless negative. */
    private volatile int lockState = 1;

    /** Since the last {@link #takeReadBytes}. A race only changes when the tag is evicted. */
    private boolean wasRead;

    private CachedTag(
            int slot, RangeVersion version, TagKey key, long address, int byteCount, long firstChunk, int chunkCount) {
        cachedTags = version.cachedTags;
        position = version.getTopDelta().getPosition();
        this.slot = slot;
        this.key = key;
        name = key.name;
        this.address = address;
        this.byteCount = byteCount;
        this.firstChunk = firstChunk;
        this.chunkCount = chunkCount;
    }

    /** Copies the tag that {@code layers} is open on. Returns the copy acquired, or null if it does not fit. */
    static @Nullable CachedTag create(TagCache cache, int slot, RangeVersion version, TagKey key, TagCursor layers) {
        long firstChunk = layers.findNextChunk(0);
        if (firstChunk == TagCursor.NO_CHUNK || layers.findNextChunk(firstChunk + MAX_CHUNKS) != TagCursor.NO_CHUNK) {
            return null;
        }
        int chunkCount = 0;
        for (long chunk = firstChunk; chunk != TagCursor.NO_CHUNK; chunk = layers.findNextChunk(chunk + 1)) {
            chunkCount = Math.min(MAX_CHUNKS, (int) (chunk - firstChunk) + 1);
        }
        long[] directory = new long[chunkCount];
        int byteCount = layOut(directory, firstChunk, layers);
        CachedTag tag = cache.allocate(
                byteCount,
                address -> new CachedTag(slot, version, key, address, byteCount, firstChunk, directory.length));
        if (tag != null) {
            try {
                tag.copyContainers(directory, layers);
            } catch (RuntimeException | Error e) {
                tag.release();
                throw e;
            }
            version.cachedTags.add(tag);
        }
        return tag;
    }

    /** Returns false once the tag is evicted. */
    boolean isCopyOf(RangeVersion version, TagKey other) {
        return isSameRange(version) && Arrays.equals(name, other.name) && lockState != EVICTED;
    }

    /** Reads what a lookup and an update read first; the result means nothing. Needs no lock, as slabs are never freed. */
    int prefetchHeader() {
        return name.length + lockState + Memory.getByte(address) + Memory.getByte(address + Bitsets.ALIGNMENT);
    }

    /** Returns whether the caller may read the tag as of {@code version}, until it calls {@link #release}. Its {@code sameKey} equals {@link #key}, but is in the CPU cache. */
    boolean tryAcquire(RangeVersion version, TagKey sameKey, DeltaCursor changes, Scratch scratch) {
        int readerCount;
        do {
            readerCount = lockState;
            if (readerCount < 0) {
                return false;
            }
        } while (!LOCK_STATE.compareAndSet(this, readerCount, readerCount + 1));
        wasRead = true;
        Delta delta = version.getTopDelta();
        if (position <= delta.getPosition()) {
            if (position == delta.getPosition() || isUnchanged(delta, sameKey)) {
                return true;
            }
            if (LOCK_STATE.compareAndSet(this, 1, EXCLUSIVE)) {
                return updateAndUnlock(version, sameKey, changes, scratch, 1);
            }
        }
        release();
        return false;
    }

    void release() {
        LOCK_STATE.decrementAndGet(this);
    }

    /** Applies the edits through {@code version} unless the tag is in use, so that it outlives that version's delta. */
    void tryUpdate(RangeVersion version, DeltaCursor changes, Scratch scratch) {
        if (LOCK_STATE.compareAndSet(this, 0, EXCLUSIVE)) {
            updateAndUnlock(version, key, changes, scratch, 0);
        }
    }

    /** Returns the size of the copy if it is valid and was read since the last call, otherwise 0. */
    int takeReadBytes() {
        int readBytes = wasRead && lockState != EVICTED ? byteCount : 0;
        wasRead = false;
        return readBytes;
    }

    /** Returns whether the tag's memory may be reused. */
    boolean tryEvict() {
        if (LOCK_STATE.compareAndSet(this, 0, EVICTED)) {
            cachedTags.remove(this);
        }
        return lockState == EVICTED;
    }

    /** Returns a chunk's directory entry; its length is 0 if the chunk is empty. */
    long getEntry(long chunkIndex) {
        return hasEntry(chunkIndex) ? Memory.getLong(locateEntry(chunkIndex)) : 0;
    }

    long getPayloadAddress(long entry) {
        return address + (int) entry;
    }

    static int getLength(long entry) {
        return (char) (entry >>> LENGTH_SHIFT);
    }

    static boolean isBitset(long entry) {
        return getCapacity(entry) == Containers.BITSET_LENGTH;
    }

    /** See {@link TagCursor#readWindow}. */
    void readWindow(long from, long[] containers) {
        for (int index = 0; index < containers.length; index++) {
            long entry = getEntry(from + index);
            int encoding = isBitset(entry) ? Containers.BITSET : Containers.ARRAY;
            containers[index] = MappedContainer.pack(encoding, getPayloadAddress(entry), getLength(entry));
        }
    }

    long findNextChunk(long from) {
        return from - firstChunk < chunkCount ? Math.max(from, firstChunk) : TagCursor.NO_CHUNK;
    }

    /** See {@link TagCursor#prefetch}. */
    int prefetch(long from) {
        long to = from + TagCursor.WINDOW_CHUNKS;
        if (to <= firstChunk || from - firstChunk >= chunkCount) {
            return 0;
        }
        int start = from <= firstChunk ? 0 : (int) getEntry(from);
        int end = hasEntry(to) ? (int) getEntry(to) : byteCount;
        return Memory.touch(address + start, end - start <= TagCursor.MAX_PREFETCH_BYTES ? end - start : 1);
    }

    /** Fills {@code directory} with entries of length 0, and returns the size of the whole tag in bytes. */
    private static int layOut(long[] directory, long firstChunk, TagCursor layers) {
        int offset = directory.length * Long.BYTES;
        for (int index = 0; index < directory.length; index++) {
            int maxCardinality = layers.load(firstChunk + index);
            // Outgrowing the capacity evicts the tag; more spare capacity would slow down each prefetch.
            int capacity = maxCardinality + maxCardinality / 8 + 8;
            if (maxCardinality > Containers.MAX_ARRAY_CARDINALITY) {
                capacity = Containers.BITSET_LENGTH;
                offset = offset + Bitsets.ALIGNMENT - 1 & -Bitsets.ALIGNMENT;
            }
            directory[index] = (long) capacity << CAPACITY_SHIFT | offset;
            offset += capacity * Character.BYTES;
        }
        return offset;
    }

    private void copyContainers(long[] directory, TagCursor layers) {
        for (int index = 0; index < chunkCount; index++) {
            long entry = directory[index];
            long payload = getPayloadAddress(entry);
            int length = Containers.BITSET_LENGTH;
            layers.load(firstChunk + index);
            if (!isBitset(entry)) {
                char[] values = layers.readValues();
                length = Objects.checkIndex(values.length - 1, getCapacity(entry));
                Memory.write(payload, values, 1, length);
            } else if (layers.isBitset()) {
                layers.copyTo(payload);
            } else {
                Bitsets.clear(payload);
                layers.addTo(payload);
            }
            putEntry(firstChunk + index, entry, length);
        }
    }

    @SuppressWarnings("ReferenceEquality") // The set's identity stands for the range.
    private boolean isSameRange(RangeVersion version) {
        return cachedTags == version.cachedTags;
    }

    private boolean isUnchanged(Delta delta, TagKey sameKey) {
        return position >= delta.getStartPosition()
                && !delta.hasChangedSince(sameKey, position)
                && !delta.hasDeletedUsersSince(position);
    }

    /** Evicts the tag and returns false if the changes cannot be applied in place. */
    private boolean updateAndUnlock(
            RangeVersion version, TagKey sameKey, DeltaCursor changes, Scratch scratch, int readerCount) {
        boolean isUpdated = false;
        try {
            isUpdated = update(version, sameKey, changes, scratch);
            return isUpdated;
        } finally {
            changes.close();
            lockState = isUpdated ? readerCount : EVICTED;
            if (!isUpdated) {
                cachedTags.remove(this);
            }
        }
    }

    private boolean update(RangeVersion version, TagKey sameKey, DeltaCursor changes, Scratch scratch) {
        for (Layer layer : version.layers) {
            if (layer instanceof Delta delta && position < delta.getPosition()) {
                if (position < delta.getStartPosition() || delta.hasDeletedUsersSince(position)) {
                    return false;
                }
                int since = (int) (position - delta.getStartPosition());
                TagState state = changes.open(delta, sameKey);
                boolean isReplaced = state == TagState.REPLACED || state == TagState.DROPPED;
                if ((isReplaced && changes.hasGenerationSince(since))
                        || !changes.visitChunksChangedSince(
                                since, chunkIndex -> updateChunk(chunkIndex, changes, since, scratch))) {
                    return false;
                }
                position = delta.getPosition();
            }
        }
        // The changes before the version's first delta are only in its files.
        return position >= version.getTopDelta().getPosition();
    }

    private boolean updateChunk(long chunkIndex, DeltaCursor changes, int since, Scratch scratch) {
        if (!changes.seek(chunkIndex)) {
            return true;
        }
        long entry = getEntry(chunkIndex);
        long payload = getPayloadAddress(entry);
        changes.skipEditsThrough(since);
        if (isBitset(entry)) {
            if (changes.hasContainerSince(since)) {
                Bitsets.clear(payload);
                changes.addContainerTo(payload, scratch);
            }
            changes.applyEdits(payload);
            return true;
        }
        if (!hasEntry(chunkIndex)
                || changes.hasContainerSince(since)
                || getLength(entry) + changes.addCount > getCapacity(entry)) {
            return false;
        }
        // A binary search would miss the cache once per step.
        changes.prefetchSink += Memory.touch(payload, getLength(entry) * Character.BYTES);
        putEntry(chunkIndex, entry, changes.applyEditsToValues(payload, getLength(entry)));
        return true;
    }

    private boolean hasEntry(long chunkIndex) {
        return Long.compareUnsigned(chunkIndex - firstChunk, chunkCount) < 0;
    }

    private long locateEntry(long chunkIndex) {
        return address + (chunkIndex - firstChunk) * Long.BYTES;
    }

    private void putEntry(long chunkIndex, long entry, int length) {
        Memory.putLong(locateEntry(chunkIndex), entry + ((long) (length - getLength(entry)) << LENGTH_SHIFT));
    }

    private static int getCapacity(long entry) {
        return (int) (entry >>> CAPACITY_SHIFT);
    }
}
