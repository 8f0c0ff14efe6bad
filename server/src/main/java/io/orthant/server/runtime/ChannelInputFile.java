package io.orthant.server.runtime;

import io.orthant.bitmap.segment.InputFile;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;

/** A real file. Interrupting a thread that reads it would close it for all readers. */
record ChannelInputFile(FileChannel channel) implements InputFile {
    /** The JDK reads through a direct buffer of the requested size, which it then caches per thread. */
    private static final int MAX_READ_BYTES = 256 << 10;

    @Override
    public long getByteCount() throws IOException {
        return channel.size();
    }

    @Override
    public void readBytes(long offset, byte[] target, int length) throws IOException {
        for (int position = 0; position < length; ) {
            int stepBytes = Math.min(length - position, MAX_READ_BYTES);
            int readBytes = readInto(ByteBuffer.wrap(target, position, stepBytes), offset + position);
            if (readBytes < 0) {
                throw new EOFException("the file ends before offset " + (offset + length));
            }
            position += readBytes;
        }
    }

    /** Readers discard the replica after an {@link IOException}, so an error that is no damage must not be one. */
    private int readInto(ByteBuffer target, long offset) throws IOException {
        try {
            return channel.read(target, offset);
        } catch (IOException e) {
            if (e instanceof ClosedChannelException || DamageErrors.isDamage(e)) {
                throw e;
            }
            throw new UncheckedIOException("cannot read a segment file at offset " + offset + ": " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot close a file that was only read", e);
        }
    }
}
