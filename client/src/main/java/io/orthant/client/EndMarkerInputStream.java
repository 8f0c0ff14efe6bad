package io.orthant.client;

import io.orthant.client.api.ExportEndMarker;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** Returns an export without its {@link ExportEndMarker}, and throws at the end of one that lacks it. */
final class EndMarkerInputStream extends InputStream {
    private static final int BUFFER_BYTES = 64 << 10;

    private final InputStream source;
    private final ByteBuffer marker = ExportEndMarker.createBuffer();
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES).flip();

    EndMarkerInputStream(InputStream source) {
        this.source = source;
    }

    @Override
    public int read() throws IOException {
        return fillBuffer() ? Byte.toUnsignedInt(buffer.get()) : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (length == 0) {
            return 0;
        }
        if (!fillBuffer()) {
            return -1;
        }
        int byteCount = Math.min(length, buffer.remaining() - marker.remaining());
        buffer.get(target, offset, byteCount);
        return byteCount;
    }

    @Override
    public void close() throws IOException {
        source.close();
    }

    /** Reads until {@code buffer} holds a byte that cannot belong to the marker. Returns false at the end. */
    private boolean fillBuffer() throws IOException {
        while (buffer.remaining() <= marker.remaining()) {
            int keptByteCount = buffer.compact().flip().remaining();
            int byteCount =
                    source.read(buffer.array(), buffer.arrayOffset() + keptByteCount, BUFFER_BYTES - keptByteCount);
            buffer.limit(keptByteCount + Math.max(0, byteCount));
            if (byteCount < 0) {
                if (!buffer.equals(marker)) {
                    throw new IOException("the response is incomplete: the export lacks its end marker");
                }
                return false;
            }
        }
        return true;
    }
}
