package io.orthant.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads CSV rows or a plain ID list, in UTF-8, into batches. Only blank rows and titles above the header are skipped. */
public final class TableImportReader extends AbstractBaseCsvCallbackHandler<Boolean> {
    /** Enough for titles, the header and many rows. */
    private static final int SAMPLE_BYTES = 32 << 10;

    /**
     * Appended as a last line. The parser closes an open quote silently at the end of the input, which would hide every
     * row after it; that also hides this marker, a Unicode noncharacter.
     */
    static final char END_MARKER = '\uFFFF';

    /** What the decoder substitutes for bytes that are not UTF-8. Finding it in a field gives the exact line. */
    private static final char REPLACEMENT_CHARACTER = '\uFFFD';

    private static final String NOT_UTF8 = "is not valid UTF-8; save the file as UTF-8";
    private static final char BYTE_ORDER_MARK = '\uFEFF';

    /** Any number of this many digits fits a long, and needs no overflow check. */
    private static final int SAFE_DIGIT_COUNT = 18;

    /** An integer that passed through a floating-point column and is short enough to have stayed exact. */
    private static final Pattern EXACT_DECIMAL = Pattern.compile("[0-9]{1,15}\\.0");

    private static final Pattern SCIENTIFIC = Pattern.compile("[0-9]+([.,][0-9]+)?[eE][+-]?[0-9]+");

    private final TableLayout layout;
    private final @Nullable String tagParameter;
    private final char[] tagParameterChars;
    private final PairCollector collector;

    private long userId;
    private String userIdText = "";
    private int tagNumber;
    private String op = "";
    private @Nullable String rowError;
    private boolean isBlank;
    private boolean isEndMarker;

    private TableImportReader(TableLayout layout, @Nullable String tagParameter, ImportBatch.Sink sink) {
        this.layout = layout;
        this.tagParameter = tagParameter;
        tagParameterChars = tagParameter == null ? new char[0] : tagParameter.toCharArray();
        collector = new PairCollector(layout, sink);
    }

    /** @param tag the tag of all rows, or null if a column names it */
    static void readTable(InputStream input, @Nullable String tag, ImportBatch.Sink sink) throws IOException {
        byte[] sample = input.readNBytes(SAMPLE_BYTES);
        TableLayout layout = findLayout(sample, tag != null);
        List<InputStream> pieces = List.of(
                new ByteArrayInputStream(sample), input, new ByteArrayInputStream(("\n" + END_MARKER).getBytes(UTF_8)));
        BufferedReader reader = new BufferedReader(
                new InputStreamReader(new SequenceInputStream(Collections.enumeration(pieces)), UTF_8));
        for (int index = 0; index < layout.headerLineCount(); index++) {
            // findLayout saw the start of the last of these lines, but not always its end.
            skipLine(reader);
        }
        new TableImportReader(layout, tag, sink)
                .readRows(layout.isSingleLine() ? new SingleLineReader(reader) : reader);
    }

    private static void skipLine(BufferedReader reader) throws IOException {
        int character;
        do {
            character = reader.read();
        } while (character >= 0 && character != '\n' && character != '\r');
        reader.mark(1);
        if (character == '\r' && reader.read() != '\n') {
            reader.reset();
        }
    }

    private void readRows(Reader reader) throws IOException {
        if (tagParameter != null && layout.opColumn() == TableLayout.ABSENT) {
            collector.declareTag(tagParameter);
        }
        long lineNumber = 0;
        boolean hasEnded = false;
        try {
            for (Boolean _ : layout.createReaderBuilder().build(this, reader)) {
                lineNumber = getLineNumber();
                hasEnded = isEndMarker;
                if (rowError != null) {
                    throw createRowError(lineNumber, rowError);
                }
                if (!isBlank) {
                    collectRow(lineNumber);
                }
            }
        } catch (CsvParseException e) {
            Throwable cause = e.getCause();
            if (cause instanceof Error error) {
                throw error;
            }
            throw createRowError(
                    getLineNumber(),
                    "malformed quoting or an oversized field: " + (cause == null ? e : cause).getMessage());
        } catch (UncheckedIOException e) {
            throw Objects.requireNonNull(e.getCause());
        }
        if (!hasEnded) {
            throw createRowError(lineNumber, "a quote is opened and never closed");
        }
        collector.flushRows(lineNumber - 1);
    }

    private long getLineNumber() {
        return layout.headerLineCount() + getStartingLineNumber();
    }

    @Override
    protected void handleBegin(long startingLineNumber) {
        userId = -1;
        userIdText = "";
        tagNumber = -1;
        op = "";
        rowError = null;
        isBlank = true;
        isEndMarker = false;
    }

    @Override
    protected void handleField(int column, char[] buffer, int offset, int length, boolean isQuoted) {
        int start = offset;
        int end = offset + length;
        if (length > 0 && buffer[end - 1] == END_MARKER) {
            isEndMarker = column == 0 && length == 1 && !isQuoted;
            if (isEndMarker) {
                return;
            }
            if (isQuoted) {
                rowError = "a quote is opened and never closed";
            }
        }
        while (start < end && isPadding(buffer[start])) {
            start++;
        }
        while (start < end && isPadding(buffer[end - 1])) {
            end--;
        }
        if (start == end) {
            return;
        }
        isBlank = false;
        if (column == layout.userIdColumn()) {
            userId = parseDigits(buffer, start, end);
            userIdText = userId < 0 ? new String(buffer, start, end - start) : "";
        } else if (column == layout.tagColumn()) {
            readTag(buffer, start, end);
        } else if (column == layout.opColumn()) {
            op = new String(buffer, start, end - start);
        } else if (column >= layout.columnCount() && rowError == null) {
            rowError = "field " + (column + 1) + ", " + TagNames.describe(new String(buffer, start, end - start))
                    + (layout.headerLineCount() == 0
                            ? ", is unexpected: without a header that names user_id, each line holds one ID"
                            : ", has no column in the header; quote values that contain the separator");
        }
    }

    @Override
    protected Boolean buildRecord() {
        return true;
    }

    private void collectRow(long lineNumber) throws InvalidImportException {
        long rowUserId = userId >= 0 ? userId : parseUnusualUserId(lineNumber);
        Kind kind;
        if (layout.opColumn() == TableLayout.ABSENT || op.equalsIgnoreCase("add")) {
            kind = Kind.ADD;
        } else if (op.equalsIgnoreCase("remove")) {
            kind = Kind.REMOVE;
        } else {
            throw createRowError(lineNumber, "op is " + TagNames.describe(op) + "; expected add or remove");
        }
        if (tagParameter != null) {
            tagNumber = collector.internTag(tagParameterChars, 0, tagParameterChars.length);
        } else if (tagNumber < 0) {
            throw createRowError(lineNumber, "tag name is empty");
        }
        collector.addRow(kind, tagNumber, rowUserId, lineNumber);
    }

    private void readTag(char[] buffer, int start, int end) {
        for (int index = start; index < end; index++) {
            if (buffer[index] == REPLACEMENT_CHARACTER) {
                rowError = "tag " + TagNames.describe(new String(buffer, start, end - start)) + " " + NOT_UTF8;
                return;
            }
        }
        try {
            tagNumber = collector.internTag(buffer, start, end);
        } catch (IllegalArgumentException e) {
            rowError = rowError == null ? e.getMessage() : rowError;
        }
    }

    /** Returns the value of a short run of ASCII digits, or -1 for anything else. */
    private static long parseDigits(char[] buffer, int start, int end) {
        if (end - start > SAFE_DIGIT_COUNT) {
            return -1;
        }
        long value = 0;
        for (int index = start; index < end; index++) {
            int digit = buffer[index] - '0';
            if (digit < 0 || digit > 9) {
                return -1;
            }
            value = value * 10 + digit;
        }
        return value;
    }

    private long parseUnusualUserId(long lineNumber) throws InvalidImportException {
        if (userIdText.isEmpty()) {
            throw createRowError(lineNumber, "user_id is empty");
        }

        if (EXACT_DECIMAL.matcher(userIdText).matches()) {
            return Long.parseLong(userIdText, 0, userIdText.length() - ".0".length(), 10);
        }
        String cause = "is not a non-negative integer in plain digits";
        if (userIdText.chars().allMatch(character -> character >= '0' && character <= '9')) {
            try {
                return Long.parseLong(userIdText);
            } catch (NumberFormatException e) {
                cause = "is above the largest ID, " + Long.MAX_VALUE;
            }
        } else if (userIdText.indexOf(REPLACEMENT_CHARACTER) >= 0) {
            cause = NOT_UTF8;
        } else if (SCIENTIFIC.matcher(userIdText).matches()) {
            cause = "is in scientific notation, so a spreadsheet has probably dropped digits;"
                    + " export the IDs again from their source, with the column formatted as text";
        }
        throw createRowError(lineNumber, "user_id " + TagNames.describe(userIdText) + " " + cause);
    }

    private InvalidImportException createRowError(long lineNumber, String cause) {
        return new InvalidImportException(layout.describeRow(lineNumber) + ": " + cause);
    }

    private static boolean isPadding(char character) {
        return character == ' '
                || character == '\t'
                || (character > '~' && (Character.isSpaceChar(character) || character == BYTE_ORDER_MARK));
    }

    /** Reads the start of a table, and returns whether it is valid and has no op column, so that it only adds. */
    public static boolean isAddOnly(InputStream input, boolean hasTagParameter) throws IOException {
        try {
            return findLayout(input.readNBytes(SAMPLE_BYTES), hasTagParameter).opColumn() == TableLayout.ABSENT;
        } catch (InvalidImportException e) {
            return false;
        }
    }

    private static TableLayout findLayout(byte[] sample, boolean hasTagParameter) throws InvalidImportException {
        return TableLayout.findLayout(
                new String(sample, UTF_8).replaceFirst("^" + BYTE_ORDER_MARK + "+", ""), hasTagParameter);
    }
}
