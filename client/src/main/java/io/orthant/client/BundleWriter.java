package io.orthant.client;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.roaringbitmap.RoaringBitmap;

/**
 * Writes the body of {@code POST /v1/import?format=bundle}: the magic {@code ORB1}, then for each entry a 16-bit name
 * length, the UTF-8 tag, a 32-bit byte length and a portable 64-bit Roaring bitmap, and last a name length of 0. Lengths
 * are little-endian. A tag may occur in several entries.
 */
public final class BundleWriter {
    private static final byte[] MAGIC = "ORB1".getBytes(StandardCharsets.US_ASCII);
    private static final int MAX_TAG_BYTES = 0xFFFF;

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

    /** Writes the end marker and flushes. The server refuses a bundle without it as truncated. */
    public void finish() throws IOException {
        output.writeShort(0);
        output.flush();
    }

    private void writeHeader(String tag, int bitmapBytes) throws IOException {
        byte[] name = tag.getBytes(StandardCharsets.UTF_8);
        if (name.length == 0 || name.length > MAX_TAG_BYTES) {
            throw new IllegalArgumentException("tag must have 1 to 256 UTF-8 bytes, but has " + name.length);
        }
        output.writeShort(Short.reverseBytes((short) name.length));
        output.write(name);
        output.writeInt(Integer.reverseBytes(bitmapBytes));
    }
}
