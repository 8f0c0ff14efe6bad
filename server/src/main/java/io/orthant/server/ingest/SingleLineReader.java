package io.orthant.server.ingest;

import java.io.IOException;
import java.io.Reader;

/** Presents one line of comma-separated IDs as one ID per line, and refuses a second line, which would make it a table. */
final class SingleLineReader extends Reader {
    private final Reader input;
    private boolean hasLineEnded;

    SingleLineReader(Reader input) {
        this.input = input;
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        int count = input.read(buffer, offset, length);
        for (int index = offset; index < offset + count; index++) {
            char character = buffer[index];
            if (hasLineEnded && character > ' ' && character != TableImportReader.END_MARKER) {
                throw new InvalidImportException("comma-separated IDs must be on a single line;"
                        + " a table needs a header that names its user_id column");
            }
            hasLineEnded |= character == '\n' || character == '\r';
            buffer[index] = character == ',' ? '\n' : character;
        }
        return count;
    }

    @Override
    public void close() throws IOException {
        input.close();
    }
}
