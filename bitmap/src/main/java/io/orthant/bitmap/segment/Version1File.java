package io.orthant.bitmap.segment;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.storage.TagKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the part of a segment file of format 1 that lies in one range. Such a file holds user IDs instead of rows. For each
 * tag and chunk it has either a container, which replaces the chunk of the earlier file, or edits.
 */
final class Version1File {
    /** The users that this file deletes from the earlier one. */
    private static final TagKey DELETED_USERS = TagKey.of(new byte[] {(byte) 0xFE});

    /** Without the checksum. */
    private static final int FOOTER_BYTES = 24;

    private static final int FOOTER_TAG_COUNT_OFFSET = 16;
    private static final int RECORD_HEADER_BYTES = 16;
    private static final int RECORD_ALIGNMENT = 4;

    /** An entry is its encoding above the end of its payload in 16-bit units. */
    private static final int ENTRY_END_BITS = 29;

    private static final int SLICE_BYTES = 1 << 20;

    /** A run takes 4 bytes in the file, and its chunk up to 8 KiB once it is read. */
    private static final int MAX_SLICE_ENTRY_COUNT = 1024;

    // The encodings of entries. The remaining one, 4, is a full chunk.
    private static final int ABSENT = 0;
    private static final int ARRAY = 1;
    private static final int BITSET = 2;
    private static final int RUNS = 3;
    private static final int EDITS = 5;

    /** @param keyBytes the size of an entry's distance from {@code firstChunk}; 0 if the chunks are consecutive */
    private record Header(
            TagRecord.Kind kind, long firstChunk, int entryCount, int keyBytes, int paddingBytes, long entriesOffset) {}

    private final VerifiedFile file;
    private final IdInterval interval;
    private final Map<TagKey, Header> headers = new HashMap<>();
    private final IdSet deletedUsers;

    Version1File(String name, InputFile input, IdInterval interval) throws IOException {
        this.interval = interval;
        file = VerifiedFile.openVersion1(name, input);
        long footerOffset = file.getContentBytes() - FOOTER_BYTES;
        int tagCount = file.readBytes(footerOffset, FOOTER_BYTES).getInt(FOOTER_TAG_COUNT_OFFSET);
        long hashTableBytes = (tagCount + tagCount / 2 + 1L) * Long.BYTES;
        int indexBytes = tagCount * Integer.BYTES;
        ByteBuffer index = file.readBytes(footerOffset - hashTableBytes - indexBytes, indexBytes);
        while (index.hasRemaining()) {
            readHeader(Integer.toUnsignedLong(index.getInt()) * RECORD_ALIGNMENT);
        }
        Header deletions = headers.remove(DELETED_USERS);
        deletedUsers = deletions == null ? IdSet.EMPTY : applyEntries(deletions, interval, IdSet.EMPTY);
    }

    Set<TagKey> getKeys() {
        return headers.keySet();
    }

    /** Returns a tag's members in {@code slice} after this file, given those before it. Null stands for a tag that does not exist. */
    @Nullable
    IdSet applyRecord(TagKey key, IdInterval slice, @Nullable IdSet earlierMembers) throws CorruptSegmentException {
        IdSet members = earlierMembers == null ? null : IdSets.subtract(earlierMembers, deletedUsers);
        Header header = headers.get(key);
        if (header == null) {
            return members;
        }
        return switch (header.kind()) {
            case EDITED -> applyEntries(header, slice, Objects.requireNonNullElse(members, IdSet.EMPTY));
            case REPLACED -> applyEntries(header, slice, IdSet.EMPTY);
            case DROPPED -> null;
        };
    }

    /** Returns IDs in the range at which to cut a tag so that this file has about {@link #SLICE_BYTES} of each slice. */
    List<Long> listSliceStarts(TagKey key) throws CorruptSegmentException {
        Header header = headers.get(key);
        if (header == null) {
            return List.of();
        }
        List<Long> firstIds = new ArrayList<>();
        ByteBuffer directory = readDirectory(header);
        for (int index = 0; index < header.entryCount(); index++) {
            long firstId = getChunkIndex(header, directory, index) << IdInterval.CHUNK_BITS;
            boolean isFull =
                    getPayloadEnd(directory, index) / SLICE_BYTES > getPayloadEnd(directory, index - 1) / SLICE_BYTES
                            || (index > 0 && index % MAX_SLICE_ENTRY_COUNT == 0);
            if (isFull && interval.contains(firstId)) {
                firstIds.add(firstId);
            }
        }
        return List.copyOf(firstIds);
    }

    private void readHeader(long offset) throws CorruptSegmentException {
        ByteBuffer fields = file.readBytes(offset, RECORD_HEADER_BYTES);
        long firstChunk = fields.getLong();
        int entryCount = fields.getInt();
        int nameLength = fields.getChar();
        int flags = Byte.toUnsignedInt(fields.get());
        int paddingBytes = Byte.toUnsignedInt(fields.get());
        long nameOffset = offset + RECORD_HEADER_BYTES;
        TagRecord.Kind kind = TagRecord.Kind.fromOrdinal(flags & 0xF);
        headers.put(
                TagKey.of(file.readBytes(nameOffset, nameLength).array()),
                new Header(kind, firstChunk, entryCount, flags >>> 4, paddingBytes, nameOffset + nameLength));
    }

    private IdSet applyEntries(Header header, IdInterval slice, IdSet earlierMembers) throws CorruptSegmentException {
        ByteBuffer directory = readDirectory(header);
        int fromIndex = countEntriesBelow(header, directory, slice.firstId() >>> IdInterval.CHUNK_BITS);
        int toIndex = countEntriesBelow(header, directory, (slice.lastId() >>> IdInterval.CHUNK_BITS) + 1);
        int skippedBytes = getPayloadEnd(directory, fromIndex - 1);
        ByteBuffer payloads = file.readBytes(
                header.entriesOffset() + directory.capacity() + header.paddingBytes() + skippedBytes,
                getPayloadEnd(directory, toIndex - 1) - skippedBytes);
        IdSet.Builder added = new IdSet.Builder();
        IdSet.Builder removed = new IdSet.Builder();
        Set<Long> replacedChunks = new HashSet<>();
        for (int index = fromIndex; index < toIndex; index++) {
            long chunkIndex = getChunkIndex(header, directory, index);
            int encoding = directory.getInt(index * Integer.BYTES) >>> ENTRY_END_BITS;
            if (encoding == ABSENT) {
                continue;
            }
            int start = getPayloadEnd(directory, index - 1);
            ByteBuffer payload = payloads.slice(start - skippedBytes, getPayloadEnd(directory, index) - start)
                    .order(ByteOrder.LITTLE_ENDIAN);
            if (encoding == EDITS) {
                copyValues(payload, payload.getChar(), chunkIndex, removed);
            } else {
                replacedChunks.add(chunkIndex);
            }
            if (encoding == EDITS || encoding == ARRAY) {
                copyValues(payload, payload.remaining() / Character.BYTES, chunkIndex, added);
            } else {
                added.addChunk(chunkIndex, decodeWords(encoding, payload));
            }
        }
        IdSet.Builder kept = new IdSet.Builder();
        for (IdSet.Cursor chunk = earlierMembers.openCursor(); chunk.next(); ) {
            if (!replacedChunks.contains(chunk.getChunkIndex())) {
                kept.addChunk(chunk);
            }
        }
        return IdSets.unite(IdSets.subtract(kept.build(), removed.build()), added.build());
    }

    private ByteBuffer readDirectory(Header header) throws CorruptSegmentException {
        return file.readBytes(header.entriesOffset(), header.entryCount() * (Integer.BYTES + header.keyBytes()));
    }

    private static int countEntriesBelow(Header header, ByteBuffer directory, long chunkIndex) {
        int count = 0;
        while (count < header.entryCount() && getChunkIndex(header, directory, count) < chunkIndex) {
            count++;
        }
        return count;
    }

    private static long getChunkIndex(Header header, ByteBuffer directory, int index) {
        int keyOffset = header.entryCount() * Integer.BYTES + index * header.keyBytes();
        return header.firstChunk()
                + switch (header.keyBytes()) {
                    case 0 -> index;
                    case Integer.BYTES -> Integer.toUnsignedLong(directory.getInt(keyOffset));
                    default -> directory.getLong(keyOffset);
                };
    }

    /** Returns the end of an entry's payload in bytes; 0 for index -1. */
    private static int getPayloadEnd(ByteBuffer directory, int index) {
        return index < 0
                ? 0
                : (directory.getInt(index * Integer.BYTES) & ((1 << ENTRY_END_BITS) - 1)) * Character.BYTES;
    }

    private static void copyValues(ByteBuffer payload, int valueCount, long chunkIndex, IdSet.Builder target) {
        char[] values = new char[valueCount];
        payload.asCharBuffer().get(values);
        payload.position(payload.position() + valueCount * Character.BYTES);
        target.addChunk(chunkIndex, values, valueCount);
    }

    private static long[] decodeWords(int encoding, ByteBuffer payload) {
        if (encoding == BITSET) {
            long[] words = new long[IdSet.WORD_COUNT];
            // Padding in front of a bitset aligns it.
            payload.position(payload.limit() - words.length * Long.BYTES)
                    .asLongBuffer()
                    .get(words);
            return words;
        }
        if (encoding == RUNS) {
            return RunEncodedPart.decodeRuns(payload, payload.remaining() / RunEncodedPart.RUN_BYTES);
        }
        long[] words = new long[IdSet.WORD_COUNT];
        Arrays.fill(words, -1L);
        return words;
    }
}
