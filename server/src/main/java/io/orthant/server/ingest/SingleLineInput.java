package io.orthant.server.ingest;

import java.io.IOException;
import java.io.InputStream;

/** Presents one line of comma-separated IDs as one ID per line, and refuses a second line, which would make it a table. */
final class SingleLineInput extends InputStream {
    private final InputStream input;
    private boolean hasLineEnded;

    SingleLineInput(InputStream input) {
        this.input = input;
    }

    @Override
    public int read() throws IOException {
        byte[] single = new byte[1];
        return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = input.read(buffer, offset, length);
        for (int index = offset; index < offset + count; index++) {
            byte next = buffer[index];
            if (hasLineEnded && Byte.toUnsignedInt(next) > ' ') {
                throw new InvalidImportException("comma-separated IDs must be on a single line;"
                        + " a table needs a header that names its user_id column");
            }
            hasLineEnded |= next == '\n' || next == '\r';
            buffer[index] = next == ',' ? (byte) '\n' : next;
        }
        return count;
    }
}
