package io.orthant.bitmap.storage;

import static io.orthant.bitmap.storage.SegmentFormat.RECORD_ALIGNMENT;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.WritableByteChannel;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Writes a segment file sequentially: tags in name order, and each tag's entries in chunk order. */
final class SegmentWriter {
    /** Linux caches aligned writes of this size in huge pages, and mappings of them need far fewer TLB entries. */
    private static final int MAX_WRITE_BYTES = 2 << 20;

    private static final long MAX_FILE_BYTES = (1L << Integer.SIZE) * RECORD_ALIGNMENT;

    private final WritableByteChannel channel;
    private final CRC32C checksum = new CRC32C();
    private ByteBuffer buffer = ByteBuffer.allocate(1024).order(ByteOrder.LITTLE_ENDIAN);
    private long flushedBytes;

    /** Per record, its hash above its stored offset. */
    private long[] records = new long[16];

    private int tagCount;
    private int flags;
    private long firstChunk = Long.MAX_VALUE;
    private long lastChunk = -1;

    // The current record.
    private long[] chunkIndexes = new long[16];
    private int[] entries = new int[16];
    private int entryCount;
    private char[] payloads = new char[256];
    private int payloadLength;
    private boolean hasBitset;

    SegmentWriter(WritableByteChannel channel) throws IOException {
        this.channel = channel;
        writeNumber(SegmentFormat.MAGIC, Integer.BYTES);
        writeNumber(SegmentFormat.VERSION, Integer.BYTES);
    }

    void addContainer(long chunkIndex, char[] container) throws IOException {
        if (container[0] == Containers.BITSET) {
            hasBitset = true;
            int padding = -payloadLength & (Bitsets.ALIGNMENT / Character.BYTES - 1);
            appendPayload(new char[padding], 0);
        }
        appendPayload(container, 1);
        addEntry(chunkIndex, container[0]);
    }

    void addEdits(long chunkIndex, char[] edits) throws IOException {
        appendPayload(edits, 0);
        addEntry(chunkIndex, SegmentFormat.EDITS);
    }

    boolean hasEntries() {
        return entryCount > 0;
    }

    /** Writes the record of a tag, with the entries that were added since the last one. */
    void writeRecord(TagKey key, TagState state) throws IOException {
        long first = entryCount == 0 ? 0 : chunkIndexes[0];
        long span = entryCount == 0 ? 0 : chunkIndexes[entryCount - 1] - first + 1;
        // Up to twice the entry count, empty entries for the missing chunks take no more space than keys.
        int keyBytes = span <= 2L * entryCount ? 0 : span <= 1L << Integer.SIZE ? Integer.BYTES : Long.BYTES;
        long storedCount = keyBytes == 0 ? span : entryCount;
        int padding = writeHeader(key, state, first, storedCount, keyBytes, hasBitset);
        for (int index = 0; index < entryCount; index++) {
            if (keyBytes == 0 && index > 0) {
                for (long missing = chunkIndexes[index - 1] + 1; missing < chunkIndexes[index]; missing++) {
                    writeNumber(entries[index - 1] & SegmentFormat.ENTRY_END_MASK, Integer.BYTES);
                }
            }
            writeNumber(entries[index], Integer.BYTES);
        }
        for (int index = 0; keyBytes != 0 && index < entryCount; index++) {
            writeNumber(chunkIndexes[index] - first, keyBytes);
        }
        writeZeros(padding);
        writePayloads();
        writeZeros((int) (-getOffset() & (RECORD_ALIGNMENT - 1)));
        entryCount = 0;
        payloadLength = 0;
        hasBitset = false;
    }

    /** Writes the record that {@code source} is open on, without decoding it. */
    void copyRecord(TagKey key, TagState state, FileCursor source) throws IOException {
        FileCursor.Extents record = source.locateRecord();
        int padding = writeHeader(
                key, state, record.firstChunk(), record.entryCount(), record.keyBytes(), record.hasBitset());
        copyBytes(record.directory(), (long) record.entryCount() * (Integer.BYTES + record.keyBytes()));
        writeZeros(padding);
        copyBytes(record.payloads(), record.payloadBytes());
        writeZeros((int) (-getOffset() & (RECORD_ALIGNMENT - 1)));
        if (record.entryCount() > 0) {
            firstChunk = Math.min(firstChunk, record.firstChunk());
            lastChunk = Math.max(lastChunk, record.lastChunk());
        }
    }

    /** Writes the name index, the hash table and the footer. Only then does the file pass verification. */
    void finish() throws IOException {
        writeZeros(SegmentFormat.RECORDS_PADDING_BYTES);
        long[] slots = new long[SegmentFormat.getSlotCount(tagCount)];
        for (int ordinal = 0; ordinal < tagCount; ordinal++) {
            writeNumber(records[ordinal], Integer.BYTES);
            int slot = SegmentFormat.getFirstSlot((int) (records[ordinal] >>> 32), slots.length);
            while (slots[slot] != 0) {
                slot = (slot + 1) % slots.length;
            }
            slots[slot] = records[ordinal];
        }
        for (long slot : slots) {
            writeNumber(slot, Long.BYTES);
        }
        writeNumber(firstChunk, Long.BYTES);
        writeNumber(lastChunk, Long.BYTES);
        writeNumber(tagCount, Integer.BYTES);
        writeNumber(flags, Integer.BYTES);
        flush();
        writeNumber(checksum.getValue(), Integer.BYTES);
        flush();
    }

    /** Writes a record up to its directory, and returns the padding that must follow the directory. */
    private int writeHeader(TagKey key, TagState state, long first, long storedCount, int keyBytes, boolean isAligned)
            throws IOException {
        registerRecord(key, state);
        long directoryEnd =
                getOffset() + SegmentFormat.RECORD_NAME + key.name.length + storedCount * (Integer.BYTES + keyBytes);
        int padding = (int) (-directoryEnd & (isAligned ? Bitsets.ALIGNMENT - 1 : Character.BYTES - 1));
        writeNumber(first, Long.BYTES);
        writeNumber(storedCount, Integer.BYTES);
        writeNumber(key.name.length, Character.BYTES);
        writeNumber(state.ordinal() | keyBytes << 4, Byte.BYTES);
        writeNumber(padding, Byte.BYTES);
        for (byte next : key.name) {
            writeNumber(next, Byte.BYTES);
        }
        return padding;
    }

    private void copyBytes(long address, long byteCount) throws IOException {
        for (long offset = 0; offset < byteCount; ) {
            ensureRemaining();
            int count = (int) Math.min(byteCount - offset, buffer.remaining());
            Memory.read(address + offset, buffer.array(), buffer.position(), count);
            buffer.position(buffer.position() + count);
            offset += count;
        }
    }

    private void registerRecord(TagKey key, TagState state) throws IOException {
        if (getOffset() >= MAX_FILE_BYTES) {
            throw new IOException("a segment file is limited to " + MAX_FILE_BYTES + " bytes; split the range");
        }
        if (tagCount == records.length) {
            records = Arrays.copyOf(records, 2 * tagCount);
        }
        records[tagCount++] = (long) key.hash << 32 | getOffset() / RECORD_ALIGNMENT;
        flags |= state == TagState.DROPPED ? SegmentFormat.HAS_DROPPED_TAGS : 0;
        flags |= key.equals(TagKey.DELETED_USERS) ? SegmentFormat.HAS_DELETED_USERS : 0;
    }

    private void addEntry(long chunkIndex, int encoding) {
        if (entryCount == entries.length) {
            entries = Arrays.copyOf(entries, 2 * entryCount);
            chunkIndexes = Arrays.copyOf(chunkIndexes, 2 * entryCount);
        }
        chunkIndexes[entryCount] = chunkIndex;
        entries[entryCount++] = encoding << SegmentFormat.ENTRY_END_BITS | payloadLength;
        firstChunk = Math.min(firstChunk, chunkIndex);
        lastChunk = Math.max(lastChunk, chunkIndex);
    }

    private void appendPayload(char[] source, int from) throws IOException {
        int newLength = payloadLength + source.length - from;
        if (newLength > SegmentFormat.ENTRY_END_MASK) {
            throw new IOException("a tag is limited to 1 GiB per range; split the range");
        }
        if (newLength > payloads.length) {
            payloads = Arrays.copyOf(payloads, 2 * newLength);
        }
        System.arraycopy(source, from, payloads, payloadLength, source.length - from);
        payloadLength = newLength;
    }

    private void writePayloads() throws IOException {
        for (int position = 0; position < payloadLength; ) {
            ensureRemaining();
            int count = Math.min(payloadLength - position, buffer.remaining() / Character.BYTES);
            buffer.asCharBuffer().put(payloads, position, count);
            buffer.position(buffer.position() + count * Character.BYTES);
            position += count;
        }
    }

    private void writeZeros(int count) throws IOException {
        for (int index = 0; index < count; index++) {
            writeNumber(0, Byte.BYTES);
        }
    }

    /** Writes the low {@code byteCount} bytes of {@code value}. */
    private void writeNumber(long value, int byteCount) throws IOException {
        if (buffer.remaining() >= Long.BYTES) {
            buffer.putLong(buffer.position(), value).position(buffer.position() + byteCount);
            return;
        }
        for (int index = 0; index < byteCount; index++) {
            ensureRemaining();
            buffer.put((byte) (value >>> (index * Byte.SIZE)));
        }
    }

    private long getOffset() {
        return flushedBytes + buffer.position();
    }

    /** The buffer starts small, since the simulator writes many tiny files. */
    private void ensureRemaining() throws IOException {
        if (buffer.hasRemaining()) {
            return;
        }
        if (buffer.capacity() < MAX_WRITE_BYTES) {
            buffer = ByteBuffer.allocate(2 * buffer.capacity())
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .put(buffer.flip());
        } else {
            flush();
        }
    }

    private void flush() throws IOException {
        checksum.update(buffer.array(), 0, buffer.position());
        flushedBytes += buffer.position();
        for (buffer.flip(); buffer.hasRemaining(); ) {
            channel.write(buffer);
        }
        buffer.clear();
    }
}
