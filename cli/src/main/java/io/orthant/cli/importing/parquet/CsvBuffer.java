package io.orthant.cli.importing.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.server.ingest.format.TableImportReader;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.regex.Pattern;

/** Formats CSV without creating a string per value. Each append adds a field and its separator. */
final class CsvBuffer {
    private static final int MAX_LONG_LENGTH = 20;
    private static final Pattern PLAIN_NAME = Pattern.compile("[^,;|\"\\p{Cntrl}]+");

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

    /**
     * Quotes that the name of the ID column lacks state that a value is no header, type or footer. Other values get none, since a
     * node then refuses a rounded number.
     */
    void appendTextId(byte[] value) {
        byte[] utf8 = TableImportReader.stripByteOrderMarks(value);
        if (canResembleSyntax(utf8)) {
            appendQuoted(utf8);
        } else {
            appendText(utf8);
        }
    }

    private static boolean canResembleSyntax(byte[] utf8) {
        int digitIndex = utf8.length > 1 && utf8[0] == '-' ? 1 : 0;
        return utf8.length > 0 && (utf8[digitIndex] < '0' || utf8[digitIndex] > '9');
    }

    /** A quoted name shows that the quotes in the rows are those of CSV. For the ID column, see {@link #appendTextId}. */
    void appendColumnName(String name, boolean isIdColumn) {
        if (isIdColumn && PLAIN_NAME.matcher(name).matches()) {
            appendUnquoted(name.getBytes(UTF_8), 0);
        } else {
            appendQuoted(name.getBytes(UTF_8));
        }
    }

    void endHeader() {
        appendUnquoted(TableImportReader.GENERATED_MARKER.getBytes(US_ASCII), 0);
        endRow();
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
