package io.orthant.bitmap.segment;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.WritableByteChannel;
import java.util.Arrays;

/** Writes a file that {@link VerifiedFile} reads. */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer wraps a whole array.
final class ChecksummedOutput extends OutputStream {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final WritableByteChannel channel;
    private final ByteArrayOutputStream pageChecksums = new ByteArrayOutputStream();
    private byte[] buffer = new byte[VerifiedFile.PAGE_BYTES];
    private int position;
    private long flushedBytes;

    ChecksummedOutput(WritableByteChannel channel) {
        this.channel = channel;
    }

    static int getVarintBytes(long value) {
        return (Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7;
    }

    /** Writes a value below 2^35 without a branch on its length, and returns the offset after it. It overwrites eight bytes. */
    static int putVarint(byte[] target, int offset, long value) {
        int byteCount = getVarintBytes(value);
        long continuationBits = 0x80808080L & ((1L << (Byte.SIZE * (byteCount - 1))) - 1);
        long groups = 0;
        for (int index = 0; index < 5; index++) {
            groups |= (value & (0x7FL << (7 * index))) << index;
        }
        LONGS.set(target, offset, groups | continuationBits);
        return offset + byteCount;
    }

    long getOffset() {
        return flushedBytes + position;
    }

    @Override
    public void write(int value) throws IOException {
        reserveSpace();
        buffer[position++] = (byte) value;
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
        for (int copiedBytes = 0; copiedBytes < length; ) {
            reserveSpace();
            int byteCount = Math.min(length - copiedBytes, buffer.length - position);
            System.arraycopy(source, offset + copiedBytes, buffer, position, byteCount);
            position += byteCount;
            copiedBytes += byteCount;
        }
    }

    void writeVarint(long value) throws IOException {
        long rest = value;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            write((int) rest | 0x80);
        }
        write((int) rest);
    }

    void writeLong(long value) throws IOException {
        write(VerifiedFile.wrapBytes(new byte[Long.BYTES]).putLong(value).array());
    }

    void writeByteString(byte[] bytes) throws IOException {
        writeVarint(bytes.length);
        write(bytes);
    }

    /** Writes the rest of the content, and the trailer. */
    void finishFile() throws IOException {
        flushPages();
        ByteBuffer trailer = VerifiedFile.wrapBytes(new byte[pageChecksums.size() + VerifiedFile.FOOTER_BYTES]);
        trailer.put(pageChecksums.toByteArray()).putLong(flushedBytes);
        trailer.putInt(VerifiedFile.computeChecksum(trailer.array(), 0, trailer.position()));
        writeFully(trailer.flip());
    }

    private void reserveSpace() throws IOException {
        if (position == VerifiedFile.BUFFER_BYTES) {
            flushPages();
        } else if (position == buffer.length) {
            buffer = Arrays.copyOf(buffer, 2 * position);
        }
    }

    private void flushPages() throws IOException {
        pageChecksums.writeBytes(VerifiedFile.computePageChecksums(buffer, position));
        writeFully(ByteBuffer.wrap(buffer, 0, position));
        flushedBytes += position;
        position = 0;
    }

    private void writeFully(ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            channel.write(bytes);
        }
    }
}
