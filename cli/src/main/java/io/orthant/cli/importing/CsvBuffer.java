package io.orthant.cli.importing;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.server.ingest.TableImportReader;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;

/** Formats CSV without creating a string per value. Each append adds a field and its separator. */
final class CsvBuffer {
    private static final int MAX_LONG_LENGTH = 20;

    private final byte[] digits = new byte[MAX_LONG_LENGTH];
    private byte[] bytes = new byte[64 << 10];
    private int length;

    void appendEmpty() {
        ensureCapacity(1);
        bytes[length++] = ',';
    }

    void appendInteger(long value, boolean isUnsigned) {
        if (value < 0) {
            appendText((isUnsigned ? Long.toUnsignedString(value) : Long.toString(value)).getBytes(US_ASCII));
            return;
        }
        int start = digits.length;
        for (long rest = value; rest > 0 || start == digits.length; rest /= 10) {
            digits[--start] = (byte) ('0' + rest % 10);
        }
        appendUnquoted(digits, start);
    }

    void appendText(byte[] utf8) {
        if (TableImportReader.needsQuotes(utf8)) {
            appendQuoted(utf8);
        } else {
            appendUnquoted(utf8, 0);
        }
    }

    void appendColumnName(String name) {
        appendQuoted(name.getBytes(UTF_8));
    }

    /** Ends a row of at least one field. */
    void endRow() {
        bytes[length - 1] = '\n';
    }

    int getLength() {
        return length;
    }

    void drainTo(ByteArrayOutputStream output) {
        output.write(bytes, 0, length);
        length = 0;
    }

    /** Returns the last field, which begins at {@code start}, with its quotes and without its separator. */
    byte[] copyLastField(int start) {
        return Arrays.copyOfRange(bytes, start, length - 1);
    }

    void appendUnquoted(byte[] field, int start) {
        ensureCapacity(field.length + 1);
        System.arraycopy(field, start, bytes, length, field.length - start);
        length += field.length - start;
        bytes[length++] = ',';
    }

    private void appendQuoted(byte[] field) {
        ensureCapacity(2 * field.length + 3);
        bytes[length++] = '"';
        for (byte character : field) {
            if (character == '"') {
                bytes[length++] = '"';
            }
            bytes[length++] = character;
        }
        bytes[length++] = '"';
        bytes[length++] = ',';
    }

    private void ensureCapacity(int addedLength) {
        if (addedLength > bytes.length - length) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + addedLength));
        }
    }
}
