package io.orthant.bitmap.segment;

import java.io.IOException;

/** A file in memory that a test can damage while it is open. */
public final class ByteArrayFile implements InputFile {
    final byte[] bytes;
    long unreadableOffset = -1;

    public ByteArrayFile(byte[] bytes) {
        this.bytes = bytes;
    }

    @Override
    public long getByteCount() {
        return bytes.length;
    }

    @Override
    public void readBytes(long offset, byte[] target, int length) throws IOException {
        if (offset <= unreadableOffset && unreadableOffset < offset + length) {
            throw new IOException("Input/output error");
        }
        System.arraycopy(bytes, (int) offset, target, 0, length);
    }

    @Override
    public void close() {}
}
