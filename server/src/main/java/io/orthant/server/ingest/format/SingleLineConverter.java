package io.orthant.server.ingest.format;

import io.orthant.server.ingest.batch.InvalidImportException;

/** Turns one line of comma-separated IDs into one ID per line, and refuses a second line, which would make it a table. */
final class SingleLineConverter {
    private boolean hasLineEnded;
    private boolean isInQuotes;

    /** Converts the next bytes of the input in place. */
    void convertBytes(byte[] bytes, int start, int end) throws InvalidImportException {
        for (int index = start; index < end; index++) {
            byte next = bytes[index];
            if (hasLineEnded && Byte.toUnsignedInt(next) > ' ') {
                throw new InvalidImportException("comma-separated IDs must be on a single line;"
                        + " a table needs a header that names its user_id column");
            }
            hasLineEnded |= next == '\n' || next == '\r';
            isInQuotes ^= next == '"';
            bytes[index] = next == ',' && !isInQuotes ? (byte) '\n' : next;
        }
    }
}
