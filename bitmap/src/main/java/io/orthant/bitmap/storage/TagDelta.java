package io.orthant.bitmap.storage;

import io.orthant.bitmap.IdInterval;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The immutable entries of one tag in a heap delta. An entry has edits and, below them, optionally a container. */
final class TagDelta {
    /** This object, its key, its name, its arrays' headers and its share of the trie, with compressed pointers. */
    private static final int TAG_OVERHEAD_BYTES = 160;

    /** The chunk index, two references, an array header and its alignment. */
    private static final int ENTRY_OVERHEAD_BYTES = 36;

    private static final long[] NO_CHUNKS = {};
    private static final char[][] NO_EDITS = {};

    final TagKey key;
    final TagState state;
    final int entryCount;
    final long[] chunkIndexes;
    final char[][] edits;
    /** Null if no entry has a container, as for most tags. */
    private final char[] @Nullable [] containers;

    final long byteCount;

    TagDelta(TagKey key, TagState state) {
        this(key, state, 0, NO_CHUNKS, NO_EDITS, null, TAG_OVERHEAD_BYTES + key.name.length);
    }

    private TagDelta(
            TagKey key,
            TagState state,
            int entryCount,
            long[] chunkIndexes,
            char[][] edits,
            char[] @Nullable [] containers,
            long byteCount) {
        this.key = key;
        this.state = state;
        this.entryCount = entryCount;
        this.chunkIndexes = chunkIndexes;
        this.edits = edits;
        this.containers = containers;
        this.byteCount = byteCount;
    }

    char @Nullable [] getContainer(int index) {
        return containers == null ? null : containers[index];
    }

    /** Returns the index of the first entry from {@code chunkIndex} on; fastest at or just after {@code hint}. */
    int findPosition(long chunkIndex, int hint) {
        return SortedKeys.findPosition(chunkIndexes, (keys, index) -> keys[index], entryCount, hint, chunkIndex);
    }

    /** Returns the entries inside {@code interval}. */
    TagDelta slice(IdInterval interval) {
        int from = findPosition(interval.firstId() >>> IdInterval.CHUNK_BITS, 0);
        int to = findPosition((interval.lastId() >>> IdInterval.CHUNK_BITS) + 1, from);
        if (to - from == entryCount) {
            return this;
        }
        Builder builder = new Builder(new TagDelta(key, state));
        for (int index = from; index < to; index++) {
            builder.seek(chunkIndexes[index]);
            builder.put(getContainer(index), edits[index]);
        }
        return builder.build();
    }

    /** Makes a changed copy in one pass: {@link #seek} visits chunks in ascending order. */
    static final class Builder {
        private final TagDelta source;
        /** The first entry of the source that is not copied yet. */
        private int copiedCount;

        private int position;
        private boolean isPresent;
        private long chunkIndex;

        private int entryCount;
        private long[] chunkIndexes = NO_CHUNKS;
        private char[][] edits = NO_EDITS;
        private char[] @Nullable [] containers;
        private long byteCount;

        Builder(TagDelta source) {
            this.source = source;
            byteCount = source.byteCount;
        }

        TagKey getKey() {
            return source.key;
        }

        void seek(long newChunkIndex) {
            chunkIndex = newChunkIndex;
            position = source.findPosition(chunkIndex, position);
            isPresent = position < source.entryCount && source.chunkIndexes[position] == chunkIndex;
        }

        char[] getEdits() {
            return isPresent ? source.edits[position] : Edits.NONE;
        }

        char @Nullable [] getContainer() {
            return isPresent ? source.getContainer(position) : null;
        }

        /** Sets the entry of the current chunk, at most once. */
        void put(char @Nullable [] container, char[] newEdits) {
            byteCount += getByteCount(container, newEdits) - (isPresent ? getByteCount(getContainer(), getEdits()) : 0);
            int minimumCapacity = entryCount + source.entryCount - copiedCount + (isPresent ? 0 : 1);
            if (minimumCapacity > edits.length) {
                resize(entryCount == 0 ? minimumCapacity : 2 * minimumCapacity);
            }
            if (containers == null && (container != null || source.containers != null)) {
                containers = new char[edits.length][];
            }
            copyEntriesBefore(position);
            copiedCount += isPresent ? 1 : 0;
            chunkIndexes[entryCount] = chunkIndex;
            edits[entryCount] = newEdits;
            if (containers != null && container != null) {
                containers[entryCount] = container;
            }
            entryCount++;
        }

        boolean hasChanges() {
            return entryCount > 0;
        }

        TagDelta build() {
            if (!hasChanges()) {
                return source;
            }
            copyEntriesBefore(source.entryCount);
            if (entryCount < edits.length) {
                resize(entryCount);
            }
            long[] keys = entryCount == source.entryCount ? source.chunkIndexes : chunkIndexes;
            return new TagDelta(source.key, source.state, entryCount, keys, edits, containers, byteCount);
        }

        private void resize(int capacity) {
            chunkIndexes = Arrays.copyOf(chunkIndexes, capacity);
            edits = Arrays.copyOf(edits, capacity);
            containers = containers == null ? null : Arrays.copyOf(containers, capacity);
        }

        private void copyEntriesBefore(int end) {
            int count = end - copiedCount;
            System.arraycopy(source.chunkIndexes, copiedCount, chunkIndexes, entryCount, count);
            System.arraycopy(source.edits, copiedCount, edits, entryCount, count);
            if (source.containers != null && containers != null) {
                System.arraycopy(source.containers, copiedCount, containers, entryCount, count);
            }
            entryCount += count;
            copiedCount = end;
        }

        private static long getByteCount(char @Nullable [] container, char[] edits) {
            return ENTRY_OVERHEAD_BYTES
                    + (long) Character.BYTES * (edits.length + (container == null ? 0 : container.length));
        }
    }
}
