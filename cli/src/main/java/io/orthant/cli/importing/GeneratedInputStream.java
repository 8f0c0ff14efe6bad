package io.orthant.cli.importing;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;

/** A stream whose bytes a subclass writes on demand, in the reader's thread. */
abstract class GeneratedInputStream extends InputStream {
    final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private ByteArrayInputStream pending = new ByteArrayInputStream(new byte[0]);
    private boolean hasMore = true;

    /** Writes the next piece to {@code output}, and returns false if it was the last. */
    abstract boolean writeNext() throws IOException;

    @Override
    public int read() throws IOException {
        return fillBuffer().read();
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        return fillBuffer().read(buffer, offset, length);
    }

    private ByteArrayInputStream fillBuffer() throws IOException {
        while (pending.available() == 0 && hasMore) {
            hasMore = writeNext();
            pending = new ByteArrayInputStream(output.toByteArray());
            output.reset();
        }
        return pending;
    }
}
