package io.orthant.bitmap.storage;

import static io.orthant.bitmap.storage.SegmentFormat.ENTRY_END_BITS;
import static io.orthant.bitmap.storage.SegmentFormat.ENTRY_END_MASK;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.ValueLists;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads a tag's record in a segment file. Its owner keeps the file reachable. */
final class FileCursor extends LayerCursor {
    /** A record's header fields, and the addresses of its entries with their keys and of its payloads. */
    record Extents(
            long firstChunk,
            long lastChunk,
            int entryCount,
            int keyBytes,
            boolean hasBitset,
            long directory,
            long payloads,
            int payloadBytes) {}

    private @Nullable SegmentFile file;
    private long firstChunk;
    private int entryCount;
    /** 0 if the entries stand for consecutive chunks. */
    private int keyBytes;

    private long entries;
    private long keys;
    private long payloads;
    private int position;

    @Override
    @Nullable
    TagState open(Layer layer, TagKey key) {
        SegmentFile segment = (SegmentFile) layer;
        long record = segment.findRecord(key);
        if (record == 0) {
            entryCount = 0;
            return null;
        }
        file = segment;
        position = 0;
        firstChunk = Memory.getLong(record + SegmentFormat.RECORD_FIRST_CHUNK);
        entryCount = Memory.getInt(record + SegmentFormat.RECORD_ENTRY_COUNT) & Integer.MAX_VALUE;
        keyBytes = Memory.getByte(record + SegmentFormat.RECORD_FLAGS) >>> 4 & 0xF;
        entries = record + SegmentFormat.RECORD_NAME + key.name.length;
        keys = entries + (long) entryCount * Integer.BYTES;
        payloads = keys
                + (long) entryCount * keyBytes
                + Byte.toUnsignedInt(Memory.getByte(record + SegmentFormat.RECORD_PADDING));
        segment.checkEnd(payloads);
        return SegmentFile.getState(record);
    }

    @Override
    void close() {
        file = null;
    }

    @Override
    boolean seek(long chunkIndex) {
        long key = chunkIndex - firstChunk;
        long index = keyBytes == 0 ? key : findPosition(key);
        if (index < 0 || index >= entryCount || (keyBytes != 0 && getKey((int) index) != key)) {
            return false;
        }
        int entry = getEntry((int) index);
        encoding = entry >>> ENTRY_END_BITS;
        if (encoding == SegmentFormat.ABSENT) {
            return false;
        }
        length = computeLength(entry, getEnd((int) index - 1));
        payload = locatePayload(entry, length);
        removeCount = 0;
        addCount = 0;
        if (encoding == SegmentFormat.EDITS) {
            encoding = NO_CONTAINER;
            removeCount = Memory.getChar(payload);
            addCount = length - 1 - removeCount;
            if (addCount < 0) {
                throw Objects.requireNonNull(file).createDamageError();
            }
        }
        return true;
    }

    @Override
    long findNextChunk(long from) {
        int index = findEntry(from);
        return index < entryCount ? getChunkIndex(index) : TagCursor.NO_CHUNK;
    }

    @Override
    long getPayloadAddress(long staging) {
        return payload;
    }

    @Override
    char[] readContainer() {
        char[] container = new char[1 + length];
        container[0] = (char) encoding;
        Memory.read(payload, container, 1, length);
        return container;
    }

    @Override
    char[] readEdits() {
        char[] edits = new char[length];
        Memory.read(payload, edits, 0, length);
        return edits;
    }

    @Override
    void saveBits(long bitset, byte[] savedBits, int offset) {
        for (int index = 0; index < removeCount; index++) {
            savedBits[offset + index] = (byte) Bitsets.getBit(bitset, ValueLists.getValue(payload, 1 + index));
        }
    }

    @Override
    void copyAdds(long target, int offset) {
        ValueLists.copy(target, offset, locateAdds(), addCount);
    }

    @Override
    void applyEdits(long bitset, byte[] savedBits, int offset) {
        for (int index = 0; index < removeCount; index++) {
            Bitsets.putBit(bitset, ValueLists.getValue(payload, 1 + index), savedBits[offset + index]);
        }
        ValueLists.scatter(bitset, locateAdds(), addCount);
    }

    @Override
    void applyEdits(long bitset) {
        for (int index = 0; index < removeCount; index++) {
            Bitsets.putBit(bitset, ValueLists.getValue(payload, 1 + index), 0);
        }
        ValueLists.scatter(bitset, locateAdds(), addCount);
    }

    @Override
    int applyEditsToValues(long values, int count) {
        int newCount = count;
        for (int index = 0; index < removeCount + addCount; index++) {
            newCount = ValueLists.editSorted(
                    values, newCount, ValueLists.getValue(payload, 1 + index), index >= removeCount);
        }
        return newCount;
    }

    @Override
    int prefetch(long from) {
        int first = findEntry(from);
        int start = getEnd(first - 1);
        int byteCount = (getEnd(Math.min(first + TagCursor.WINDOW_CHUNKS, entryCount) - 1) - start) * Character.BYTES;
        if (byteCount <= 0 || byteCount > TagCursor.MAX_PREFETCH_BYTES) {
            return 0;
        }
        long address = payloads + (long) start * Character.BYTES;
        Objects.requireNonNull(file).checkEnd(address + byteCount);
        return Memory.touch(address, byteCount);
    }

    /** Does {@link TagCursor#readWindow} for the chunks in {@code [from, to)} of a window; skips those without an entry. */
    int readWindow(long from, long to, long[] containers) {
        int editedChunks = 0;
        int fromIndex = findEntry(from);
        int toIndex = keyBytes == 0 ? findEntry(to) : fromIndex;
        while (toIndex < entryCount && getChunkIndex(toIndex) < to) {
            toIndex++;
        }
        position = toIndex;
        int start = getEnd(fromIndex - 1);
        for (int index = fromIndex; index < toIndex; index++) {
            int offset = (int) getChunkIndex(index) & (TagCursor.WINDOW_CHUNKS - 1);
            int entry = getEntry(index);
            int payloadLength = computeLength(entry, start);
            if (entry >>> ENTRY_END_BITS == SegmentFormat.EDITS) {
                editedChunks |= 1 << offset;
            } else {
                containers[offset] = MappedContainer.pack(
                        entry >>> ENTRY_END_BITS, locatePayload(entry, payloadLength), payloadLength);
            }
            start = entry & ENTRY_END_MASK;
        }
        return editedChunks;
    }

    /** Returns the extents of the open record. */
    Extents locateRecord() {
        boolean hasBitset = false;
        for (int index = 0; index < entryCount; index++) {
            hasBitset |= getEntry(index) >>> ENTRY_END_BITS == Containers.BITSET;
        }
        int payloadBytes = getEnd(entryCount - 1) * Character.BYTES;
        Objects.requireNonNull(file).checkEnd(payloads + payloadBytes);
        long lastKey = keyBytes == 0 || entryCount == 0 ? entryCount - 1 : getKey(entryCount - 1);
        return new Extents(
                firstChunk, firstChunk + lastKey, entryCount, keyBytes, hasBitset, entries, payloads, payloadBytes);
    }

    /** Returns the index of the first entry from the chunk {@code from} on, or {@link #entryCount}. */
    private int findEntry(long from) {
        long key = Math.max(0, from - firstChunk);
        return keyBytes == 0 ? (int) Math.min(key, entryCount) : findPosition(key);
    }

    private int getEntry(int index) {
        return Memory.getInt(entries + (long) index * Integer.BYTES);
    }

    private long getChunkIndex(int index) {
        return firstChunk + (keyBytes == 0 ? index : getKey(index));
    }

    /** Returns the length of an entry's payload, which it checks. The previous payload ends at {@code start}. */
    private int computeLength(int entry, int start) {
        int end = entry & ENTRY_END_MASK;
        // A bitset is aligned by padding in front of it.
        int payloadLength = entry >>> ENTRY_END_BITS == Containers.BITSET ? Containers.BITSET_LENGTH : end - start;
        SegmentFile segment = Objects.requireNonNull(file);
        segment.checkEnd(payloads + (long) end * Character.BYTES);
        if (payloadLength < 0 || payloadLength > Math.min(end, ValueLists.MAX_COUNT)) {
            throw segment.createDamageError();
        }
        return payloadLength;
    }

    private long locatePayload(int entry, int payloadLength) {
        return payloads + (long) ((entry & ENTRY_END_MASK) - payloadLength) * Character.BYTES;
    }

    /** Returns the end of an entry's payload in 16-bit units; 0 for index -1. */
    private int getEnd(int index) {
        return index < 0 ? 0 : getEntry(index) & ENTRY_END_MASK;
    }

    private long locateAdds() {
        return payload + (1L + removeCount) * Character.BYTES;
    }

    private long getKey(int index) {
        return keyBytes == Integer.BYTES
                ? Integer.toUnsignedLong(Memory.getInt(keys + (long) index * Integer.BYTES))
                : Memory.getLong(keys + (long) index * Long.BYTES);
    }

    /** Returns the index of the first key that is at least {@code key}; in constant time at or after the last result. */
    private int findPosition(long key) {
        position += position < entryCount && getKey(position) < key ? 1 : 0;
        if ((position < entryCount && getKey(position) < key) || (position > 0 && getKey(position - 1) >= key)) {
            position = 0;
            for (int high = entryCount; position < high; ) {
                int middle = (position + high) >>> 1;
                if (getKey(middle) < key) {
                    position = middle + 1;
                } else {
                    high = middle;
                }
            }
        }
        return position;
    }
}
