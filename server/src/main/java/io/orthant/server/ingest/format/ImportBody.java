package io.orthant.server.ingest.format;

import io.orthant.bitmap.ids.RoaringLayout;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** Counts the bytes of a request body, and decompresses it if it is gzip. */
public final class ImportBody extends FilterInputStream {
    private static final int BUFFER_BYTES = 64 << 10;

    /** The gzip magic and the deflate method. A 64-bit Roaring bitmap of 559,903 buckets starts with the same bytes. */
    private static final byte[] GZIP_PREFIX = {0x1f, (byte) 0x8b, 8};

    private long byteCount;

    /** The last eight bytes that were read, little-endian. */
    private long lastBytes;

    public ImportBody(InputStream body) {
        super(body);
    }

    public long getByteCount() {
        return byteCount;
    }

    /** Returns the buffered, uncompressed content. */
    public InputStream openContent() throws IOException {
        InputStream buffered = new BufferedInputStream(this, BUFFER_BYTES);
        return isGzip(buffered) ? new BufferedInputStream(new CompleteGzipStream(buffered), BUFFER_BYTES) : buffered;
    }

    /** Peeks at {@code input}, which must support marks. */
    public static boolean isGzip(InputStream input) throws IOException {
        if (!Arrays.equals(peekBytes(input, GZIP_PREFIX.length), GZIP_PREFIX)) {
            return false;
        }
        if (RoaringLayout.detectLayout(peekBytes(input, RoaringLayout.HEADER_BYTES)) == null) {
            return true;
        }
        // The header is valid in both formats, and compressed data can equal a Roaring cookie by chance.
        byte[] start = peekBytes(input, BUFFER_BYTES);
        try (InputStream content = new GZIPInputStream(new ByteArrayInputStream(start))) {
            content.transferTo(OutputStream.nullOutputStream());
            return true;
        } catch (EOFException _) {
            return true;
        } catch (ZipException _) {
            return false;
        }
    }

    private static byte[] peekBytes(InputStream input, int length) throws IOException {
        input.mark(length);
        byte[] bytes = input.readNBytes(length);
        input.reset();
        return bytes;
    }

    @Override
    public int read() throws IOException {
        byte[] single = new byte[1];
        return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = in.read(buffer, offset, length);
        byteCount += Math.max(count, 0);
        for (int index = Math.max(0, count - Long.BYTES); index < count; index++) {
            lastBytes = lastBytes >>> Byte.SIZE | (long) buffer[offset + index] << (Long.SIZE - Byte.SIZE);
        }
        return count;
    }

    /** The body belongs to the caller. */
    @Override
    public void close() {}

    /**
     * The JDK's reader ends silently at a damaged header of a later gzip member, which would skip the rest of the input. A
     * complete input ends with the checksum and size of the member that was read last.
     */
    private final class CompleteGzipStream extends GZIPInputStream {
        /** A copy, because the attempt to read another header resets {@code crc}. */
        private long memberChecksum;

        CompleteGzipStream(InputStream compressed) throws IOException {
            super(compressed, BUFFER_BYTES);
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            int count = super.read(buffer, offset, length);
            if (count > 0) {
                memberChecksum = crc.getValue();
            } else if (count < 0 && (in.read() >= 0 || lastBytes != computeTrailer())) {
                throw new ZipException("other data follows the last complete member");
            }
            return count;
        }

        private long computeTrailer() {
            return inf.getBytesWritten() == 0 ? 0 : inf.getBytesWritten() << Integer.SIZE | memberChecksum;
        }
    }
}
