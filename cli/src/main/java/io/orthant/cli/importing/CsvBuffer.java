package io.orthant.cli.importing;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.server.ingest.TableImportReader;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;

/** Formats CSV without creating a string per value. Each append adds a field and its separator. */
final class CsvBuffer {
    private static final int MAX_DIGIT_COUNT = 19;

    private byte[] bytes = new byte[256 << 10];
    private int length;

    void appendEmpty() {
        ensureCapacity(1);
        bytes[length++] = ',';
    }

    void appendInteger(long value, boolean isUnsigned) {
        if (value < 0) {
            appendFormatted(isUnsigned ? Long.toUnsignedString(value) : Long.toString(value));
            return;
        }
        ensureCapacity(MAX_DIGIT_COUNT + 1);
        int start = length;
        int end = start + 1;
        for (long limit = 10; value >= limit && end - start < MAX_DIGIT_COUNT; limit *= 10) {
            end++;
        }
        long rest = value;
        for (int index = end - 1; index >= start; index--, rest /= 10) {
            bytes[index] = (byte) ('0' + rest % 10);
        }
        bytes[end] = ',';
        length = end + 1;
    }

    /** Appends a number, time or other value that has no character that needs quotes. */
    void appendFormatted(String value) {
        appendUnquoted(value.getBytes(US_ASCII), 0, value.length());
    }

    void appendText(byte[] utf8, int start, int end) {
        if (TableImportReader.needsQuotes(utf8, start, end)) {
            appendQuoted(Arrays.copyOfRange(utf8, start, end));
        } else {
            appendUnquoted(utf8, start, end);
        }
    }

    void appendColumnName(String name) {
        appendQuoted(name.getBytes(UTF_8));
    }

    /** Ends a row of at least one field. */
    void endRow() {
        bytes[length - 1] = '\n';
    }

    void writeTo(ByteArrayOutputStream output) {
        output.write(bytes, 0, length);
    }

    private void appendUnquoted(byte[] source, int start, int end) {
        ensureCapacity(end - start + 1);
        System.arraycopy(source, start, bytes, length, end - start);
        length += end - start;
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
