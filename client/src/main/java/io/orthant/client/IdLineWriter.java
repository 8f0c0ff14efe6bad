package io.orthant.client;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;

/** Writes one decimal ID per line. Ascending IDs share their leading digits, so those are formatted once. */
final class IdLineWriter {
    private static final int SUFFIX_DIGITS = 4;
    private static final int SUFFIX_RANGE = 10_000;
    private static final int MAX_LINE_BYTES = 20;

    private final OutputStream output;
    private final byte[] buffer = new byte[1 << 16];
    private int length;
    private long prefixBase = -SUFFIX_RANGE;
    private byte[] prefix = {};

    IdLineWriter(OutputStream output) {
        this.output = output;
    }

    void write(long userId) throws IOException {
        if (length > buffer.length - MAX_LINE_BYTES) {
            flush();
        }
        if (userId < SUFFIX_RANGE) {
            append(encode(userId));
        } else {
            if (Long.compareUnsigned(userId - prefixBase, SUFFIX_RANGE) >= 0) {
                prefixBase = userId - userId % SUFFIX_RANGE;
                prefix = encode(userId / SUFFIX_RANGE);
            }
            append(prefix);
            int suffix = (int) (userId - prefixBase);
            for (int index = SUFFIX_DIGITS - 1; index >= 0; index--, suffix /= 10) {
                buffer[length + index] = (byte) ('0' + suffix % 10);
            }
            length += SUFFIX_DIGITS;
        }
        buffer[length++] = '\n';
    }

    void flush() throws IOException {
        output.write(buffer, 0, length);
        length = 0;
    }

    private void append(byte[] digits) {
        System.arraycopy(digits, 0, buffer, length, digits.length);
        length += digits.length;
    }

    private static byte[] encode(long value) {
        return Long.toString(value).getBytes(StandardCharsets.US_ASCII);
    }
}
