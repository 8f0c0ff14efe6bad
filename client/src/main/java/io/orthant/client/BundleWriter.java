package io.orthant.client;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * Writes the body of {@code POST /v1/import?format=bundle}: the magic {@code ORB1}, then for each entry a 16-bit name
 * length, the UTF-8 tag, a 32-bit byte length and a portable 64-bit Roaring bitmap, and last a name length of 0. Lengths
 * are little-endian. A tag may occur in several entries.
 *
 * <p>For string IDs, the bitmaps hold indexes into the last ID table before them. A table is {@link #ID_TABLE_MARKER} instead
 * of a name length, a 32-bit count, and each ID as a 16-bit length and its UTF-8.
 */
public final class BundleWriter {
    public static final int ID_TABLE_MARKER = 0xFFFF;

    /** A node holds one table in memory for each import. */
    public static final int MAX_TABLE_ID_COUNT = 1 << 16;

    private static final byte[] MAGIC = "ORB1".getBytes(StandardCharsets.US_ASCII);
    private static final int MAX_TEXT_BYTES = ID_TABLE_MARKER - 1;

    private final DataOutputStream output;

    public BundleWriter(OutputStream output) throws IOException {
        this.output = new DataOutputStream(output);
        output.write(MAGIC);
    }

    /** Writes an entry from a bitmap that is already in the portable 64-bit format. */
    public void writeRoaring64(String tag, byte[] portableBitmap) throws IOException {
        writeHeader(tag, portableBitmap.length);
        output.write(portableBitmap);
    }

    /** Writes an entry from a bitmap that is already in the portable 32-bit format. */
    public void writeRoaring32(String tag, byte[] portableBitmap) throws IOException {
        // The 64-bit format is a bucket count, then each bucket's upper 32 bits and its 32-bit bitmap.
        writeHeader(tag, Math.addExact(Long.BYTES + Integer.BYTES, portableBitmap.length));
        output.writeLong(Long.reverseBytes(1));
        output.writeInt(0);
        output.write(portableBitmap);
    }

    /** Writes an entry of IDs below 2^32; the bitmap's values are unsigned. */
    public void write(String tag, RoaringBitmap userIds) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(userIds.serializedSizeInBytes());
        userIds.serialize(buffer);
        writeRoaring32(tag, buffer.array());
    }

    /** Writes tags of string IDs. Each bitmap holds indexes into {@code userIds}, which may have any size. */
    public void write(List<String> userIds, Map<String, RoaringBitmap> indexesByTag) throws IOException {
        indexesByTag.forEach((tag, indexes) -> {
            if (!indexes.isEmpty() && Integer.toUnsignedLong(indexes.last()) >= userIds.size()) {
                throw new IllegalArgumentException("tag '" + tag + "' has the index "
                        + Integer.toUnsignedLong(indexes.last()) + ", but userIds has " + userIds.size() + " elements");
            }
        });
        int start = 0;
        do {
            int end = start + Math.min(userIds.size() - start, MAX_TABLE_ID_COUNT);
            writeIdTable(userIds.subList(start, end));
            RoaringBitmap tableIndexes = RoaringBitmap.bitmapOfRange(start, end);
            for (Map.Entry<String, RoaringBitmap> entry : indexesByTag.entrySet()) {
                RoaringBitmap indexes = RoaringBitmap.and(entry.getValue(), tableIndexes);
                // An empty entry creates its tag.
                if (start == 0 || !indexes.isEmpty()) {
                    write(entry.getKey(), RoaringBitmap.addOffset(indexes, -start));
                }
            }
            start = end;
        } while (start < userIds.size());
    }

    /** Writes the end marker and flushes. The server refuses a bundle without it as truncated. */
    public void finish() throws IOException {
        output.writeShort(0);
        output.flush();
    }

    private void writeIdTable(List<String> userIds) throws IOException {
        output.writeShort(ID_TABLE_MARKER);
        output.writeInt(Integer.reverseBytes(userIds.size()));
        for (String userId : userIds) {
            writeText("a user ID", userId);
        }
    }

    private void writeHeader(String tag, int bitmapBytes) throws IOException {
        writeText("tag", tag);
        output.writeInt(Integer.reverseBytes(bitmapBytes));
    }

    private void writeText(String description, String text) throws IOException {
        // Unlike getBytes, the encoder refuses an unpaired surrogate instead of writing another name.
        ByteBuffer utf8 = StandardCharsets.UTF_8.newEncoder().encode(CharBuffer.wrap(text));
        if (utf8.limit() == 0 || utf8.limit() > MAX_TEXT_BYTES) {
            throw new IllegalArgumentException(
                    description + " must have 1 to 256 UTF-8 bytes, but has " + utf8.limit());
        }
        output.writeShort(Short.reverseBytes((short) utf8.limit()));
        output.write(utf8.array(), utf8.arrayOffset(), utf8.limit());
    }
}
