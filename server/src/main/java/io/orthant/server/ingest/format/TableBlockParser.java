package io.orthant.server.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.server.ingest.batch.IdScheme;
import io.orthant.server.ingest.batch.ImportBatch;
import io.orthant.server.ingest.batch.InvalidImportException;
import io.orthant.server.ingest.batch.PairCollector;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.SequenceInputStream;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses consecutive lines of a table, in UTF-8, into batches. The result depends only on these lines. */
final class TableBlockParser extends AbstractBaseCsvCallbackHandler<Boolean> {
    /** Where parsing stopped. */
    enum Outcome {
        END_OF_BLOCK,
        /** At a row that starts further batches, since those of the earlier rows have reached their limit. */
        FULL,
        /** At a row whose quoted field continues after the block. */
        OPEN_QUOTE,
        /** At a row that may be valid if a backslash escapes a quote. */
        INVALID_QUOTING,
        INVALID_VALUE
    }

    /**
     * The rows before the end of the block, or before the row at which parsing stopped.
     *
     * @param skippedRowCount the events that lack a value
     * @param removalCounts for each ignored column, the rows that it marks as a removal
     * @param error the cause, unless the outcome is {@code END_OF_BLOCK} or {@code FULL}
     */
    record Result(
            List<ImportBatch> batches,
            long lineCount,
            long skippedRowCount,
            long[] removalCounts,
            IdTally userIds,
            Outcome outcome,
            String error) {}

    /**
     * Appended as a last line. The parser closes an open quote silently at the end of the input, which would hide every
     * row after it; that also hides this marker, a Unicode noncharacter.
     */
    private static final char END_MARKER = '\uFFFF';

    static final char BYTE_ORDER_MARK = '\uFEFF';

    /** Of the largest ID. Most hashed and Snowflake IDs have as many. */
    private static final int MAX_DIGIT_COUNT = 19;

    private final TableLayout layout;
    private final int maxFieldCount;
    private final IdTally userIds;
    private final List<NestedColumns> nestedColumns;
    private final IdScheme scheme;
    private final TableUsage usage;
    private final List<IgnoredColumn> columnKinds;
    private final long[] removalCounts;
    private final QuotingCheck quoting;
    private final RepeatedHeaderCheck repeatedHeader;
    private final CellCheck cellCheck;
    private final @Nullable String tagParameter;
    private final char[] tagParameterChars;
    private final PairCollector collector = new PairCollector();

    /** Takes the place of {@code collector} if the layout has a mapping. */
    private final @Nullable MappedRows mappedRows;

    /** For each tag column, its prefix followed by the row's value; empty for other columns. */
    private final char[][] columnTags;

    private final int[] prefixLengths;

    /** The length of the row's tag in {@code columnTags}, or 0 if it has none. */
    private final int[] columnTagLengths;

    private final BitSet removalColumns = new BitSet();
    private long userId;
    private String userIdText = "";

    // The rows of one user are often adjacent, and then share one hash.
    private String previousIdText = "";
    private @Nullable StringId previousStringId;

    private boolean isUserIdQuoted;
    private int tagNumber;
    private String op = "";
    private @Nullable String rowError;
    private boolean isBlank;
    private boolean isEndMarker;
    private boolean hasOpenQuote;

    /** @param tagParameter the tag of all rows, or null if a column names it */
    TableBlockParser(
            TableLayout layout,
            TableSample firstRows,
            @Nullable String tagParameter,
            TableUsage usage,
            IdScheme scheme) {
        this.scheme = scheme;
        this.layout = layout;
        this.usage = usage;
        RowMapping mapping = layout.mapping();
        mappedRows = mapping == null ? null : new MappedRows(layout, mapping);
        maxFieldCount = firstRows.maxFieldCount();
        userIds = new IdTally(firstRows.idShape());
        nestedColumns = layout.columnNames().stream()
                .map(name -> new NestedColumns(name, !layout.tagPrefixes().isEmpty()))
                .toList();
        columnKinds = layout.columnNames().stream()
                .map(name ->
                        IgnoredColumn.classifyName(name, !layout.tagPrefixes().isEmpty()))
                .toList();
        removalCounts = new long[columnKinds.size()];
        quoting = new QuotingCheck(layout);
        repeatedHeader = new RepeatedHeaderCheck(layout);
        cellCheck = new CellCheck(layout, usage, repeatedHeader);
        columnTags = new char[columnKinds.size()][];
        Arrays.setAll(
                columnTags,
                column -> layout.tagPrefixes().getOrDefault(column, "").toCharArray());
        prefixLengths =
                Arrays.stream(columnTags).mapToInt(prefix -> prefix.length).toArray();
        columnTagLengths = new int[columnTags.length];
        this.tagParameter = tagParameter;
        tagParameterChars = tagParameter == null ? new char[0] : tagParameter.toCharArray();
    }

    /** Parses the first {@code length} of {@code bytes}, which start with a row and end with a line. Call it once. */
    Result parseBlock(byte[] bytes, int length) {
        boolean hasLineEnd = length == 0 || bytes[length - 1] == '\n' || bytes[length - 1] == '\r';
        InputStream input = new SequenceInputStream(
                new ByteArrayInputStream(bytes, 0, length),
                new ByteArrayInputStream(((hasLineEnd ? "" : "\n") + END_MARKER).getBytes(UTF_8)));
        long lineCount = 0;
        boolean hasEnded = false;
        try {
            for (Boolean _ : layout.createReaderBuilder().build(this, new InputStreamReader(input, UTF_8))) {
                lineCount = getStartingLineNumber() - 1;
                hasEnded = isEndMarker;
                if (mappedRows != null && mappedRows.isFull() && !hasEnded) {
                    return createResult(lineCount, Outcome.FULL, "");
                }
                if (hasOpenQuote) {
                    break;
                }
                String ambiguity = quoting.findAmbiguity();
                if (ambiguity != null) {
                    return createResult(lineCount, Outcome.INVALID_QUOTING, ambiguity);
                }
                if (rowError != null) {
                    throw new InvalidImportException(rowError);
                }
                if (!isBlank) {
                    checkFieldCount();
                    collectRow();
                }
            }
        } catch (InvalidImportException e) {
            return createResult(lineCount, Outcome.INVALID_VALUE, String.valueOf(e.getMessage()));
        } catch (CsvParseException e) {
            Throwable cause = e.getCause();
            if (cause instanceof Error error) {
                throw error;
            }
            String error = "malformed quoting or an oversized field: " + (cause == null ? e : cause).getMessage();
            return createResult(getStartingLineNumber() - 1, Outcome.INVALID_QUOTING, error);
        }
        return hasEnded
                ? createResult(lineCount, Outcome.END_OF_BLOCK, "")
                : createResult(lineCount, Outcome.OPEN_QUOTE, "a quote is opened and not closed");
    }

    private Result createResult(long lineCount, Outcome outcome, String error) {
        if (mappedRows == null) {
            return new Result(collector.finishBatches(), lineCount, 0, removalCounts, userIds, outcome, error);
        }
        // After an invalid value the import ends, and the last row may be collected in part.
        try {
            if (outcome != Outcome.INVALID_VALUE) {
                mappedRows.endBatch();
            }
        } catch (InvalidImportException e) {
            return createResult(Math.max(0, lineCount - 1), Outcome.INVALID_VALUE, String.valueOf(e.getMessage()));
        }
        List<ImportBatch> batches = outcome == Outcome.INVALID_VALUE ? List.of() : mappedRows.getBatches();
        return new Result(batches, lineCount, mappedRows.getSkippedRowCount(), removalCounts, userIds, outcome, error);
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
        hasOpenQuote = false;
        removalColumns.clear();
        Arrays.fill(columnTagLengths, 0);
        quoting.beginRow();
        repeatedHeader.beginRow();
        if (mappedRows != null) {
            mappedRows.beginRow();
        }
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
            hasOpenQuote |= isQuoted;
        }
        quoting.addField(column, buffer, start, end, isQuoted);
        // A string ID may contain U+FEFF. It is a byte order mark only where a concatenated file can start.
        boolean isStringId = scheme.hasStrings() && column == layout.userIdColumn();
        while (start < end && isPadding(buffer[start], !(isStringId && isQuoted))) {
            start++;
        }
        while (start < end && isPadding(buffer[end - 1], !isStringId)) {
            end--;
        }
        if (start == end) {
            return;
        }
        isBlank = false;
        if (scheme.hasStrings()) {
            repeatedHeader.addField(column, buffer, start, end);
        }
        if (column == layout.userIdColumn()) {
            userId = scheme.hasStrings() ? -1 : parseDigits(buffer, start, end);
            isUserIdQuoted = isQuoted;
            userIdText = userId < 0 ? new String(buffer, start, end - start) : "";
        } else if (column == layout.tagColumn()) {
            readTag(buffer, start, end, isQuoted);
        } else if (column < prefixLengths.length && prefixLengths[column] > 0) {
            readColumnTag(column, buffer, start, end, isQuoted);
        } else if (column == layout.opColumn()) {
            op = new String(buffer, start, end - start);
        } else if (column >= columnKinds.size() && rowError == null) {
            rowError = "field " + (column + 1) + ", " + TagNames.describe(new String(buffer, start, end - start))
                    + (layout.headerLineCount() == 0
                            ? ", is unexpected: without a header that names user_id, each line holds one ID"
                            : ", has no column in the header; quote values that contain the separator");
        } else if (layout.opColumn() != TableLayout.ABSENT) {
            if (rowError == null && columnKinds.get(column).contradictsAddition(buffer, start, end)) {
                removalColumns.set(column);
            }
        } else if (rowError == null && marksRemoval(column, buffer, start, end)) {
            removalColumns.set(column);
            if (!usage.isImport()) {
                return;
            }
            rowError = "field " + (column + 1) + " is " + TagNames.describe(new String(buffer, start, end - start))
                    + ", which suggests a removal, but "
                    + (hasEvents()
                            ? "the row would count as an event; delete such rows or, if they do count, that column"
                            : "without an op column the row would add; turn that column into an op column with the"
                                    + " values add and remove, or delete it");
        } else if (usage == TableUsage.USER_DELETION
                && rowError == null
                && columnKinds.get(column).indicatesRetention(buffer, start, end)) {
            rowError = "field " + (column + 1) + " is " + TagNames.describe(new String(buffer, start, end - start))
                    + ", which does not ask for a deletion, but every row would delete its user; remove that row, or"
                    + " that column";
        }
    }

    private boolean marksRemoval(int column, char[] buffer, int start, int end) {
        if (NestedColumns.isObject(buffer, start, end)) {
            return nestedColumns.get(column).indicatesRemoval(buffer, start, end);
        }
        return usage == TableUsage.USER_DELETION
                ? columnKinds.get(column).confirmsDeletion(buffer, start, end)
                : columnKinds.get(column).indicatesRemoval(buffer, start, end)
                        && !(hasEvents() && columnKinds.get(column).namesEvent(new String(buffer, start, end - start)));
    }

    private boolean hasEvents() {
        return mappedRows != null && mappedRows.hasEvents();
    }

    @Override
    protected Boolean buildRecord() {
        return true;
    }

    /** A lost or added separator or line break would move values to other columns. A list has no other column. */
    private void checkFieldCount() throws InvalidImportException {
        int fieldCount = getFieldCount();
        int columnCount = columnKinds.size();
        if ((fieldCount < columnCount || fieldCount > maxFieldCount)
                && layout.headerLineCount() > 0
                && !layout.isGenerated()) {
            throw new InvalidImportException("the row has " + fieldCount + (fieldCount == 1 ? " field" : " fields")
                    + ", but the header has " + columnCount
                    + "; it may be truncated, or a value may hold a separator or"
                    + " line break without enclosing quotes, which a backslash does not replace. Write every field, also"
                    + " the empty ones");
        }
    }

    private void collectRow() throws InvalidImportException {
        StringId stringId = scheme.hasStrings() && !userIdText.isEmpty() ? parseStringId() : null;
        long integerId = userId >= 0 || stringId != null ? userId : CellCheck.parseUnusualUserId(userIdText);
        Kind kind;
        if (layout.opColumn() == TableLayout.ABSENT || op.equalsIgnoreCase("add")) {
            kind = Kind.ADD;
        } else if (op.equalsIgnoreCase("remove")) {
            kind = Kind.REMOVE;
        } else {
            throw new InvalidImportException("op is " + TagNames.describe(op) + "; expected add or remove");
        }
        if (kind == Kind.ADD && layout.opColumn() != TableLayout.ABSENT && !removalColumns.isEmpty()) {
            throw new InvalidImportException("op is add, but the column "
                    + TagNames.describe(layout.columnNames().get(removalColumns.nextSetBit(0)))
                    + " marks the row as a removal; set op to remove or, if the row adds, delete that column");
        }
        if (tagParameter != null) {
            tagNumber = collector.internTag(tagParameterChars, 0, tagParameterChars.length);
        } else if (tagNumber < 0 && layout.tagPrefixes().isEmpty()) {
            throw new InvalidImportException("tag name is empty");
        }
        if (stringId != null) {
            userIds.addRow(userIdText, getStartingLineNumber());
        }
        if (mappedRows != null) {
            mappedRows.collectRow(integerId, stringId);
            return;
        }
        long rowUserId = stringId == null ? integerId : collector.internUser(stringId);
        if (tagNumber >= 0) {
            collector.addRow(kind, tagNumber, rowUserId);
        } else {
            collectColumnTags(kind, rowUserId);
        }
        collector.encodeIfFull();
        if (!removalColumns.isEmpty()) {
            removalColumns.stream().forEach(column -> removalCounts[column]++);
        }
    }

    private void collectColumnTags(Kind kind, long rowUserId) throws InvalidImportException {
        for (int column = 0; column < columnTags.length; column++) {
            if (columnTagLengths[column] > 0) {
                try {
                    collector.addRow(
                            kind, collector.internTag(columnTags[column], 0, columnTagLengths[column]), rowUserId);
                } catch (IllegalArgumentException e) {
                    throw new InvalidImportException(
                            "column " + TagNames.describe(layout.columnNames().get(column)) + ": " + e.getMessage());
                }
            }
        }
    }

    private void readColumnTag(int column, char[] buffer, int start, int end, boolean isQuoted) {
        // A failed formula, such as #DIV/0!, is no missing value: skipping it would give a wrong sum.
        boolean isFailedValue =
                mappedRows != null && CellCheck.isFormulaError(buffer, start, end) && mappedRows.needsValue(column);
        if (!isQuoted && !isFailedValue && CellCheck.isNullMarker(CharBuffer.wrap(buffer, start, end - start))) {
            return;
        }
        String plainNumber = CellValues.expandExponent(buffer, start, end);
        // The digits of a time show how it was rounded.
        if (plainNumber != null && (mappedRows == null || !mappedRows.isDateColumn(column))) {
            readColumnTag(column, plainNumber.toCharArray(), 0, plainNumber.length(), isQuoted);
            return;
        }
        String problem = cellCheck.findTagProblem(buffer, start, end, isQuoted);
        if (problem != null) {
            rowError = "the value " + TagNames.describe(new String(buffer, start, end - start)) + " " + problem;
        }
        int length = prefixLengths[column] + end - start;
        if (length > columnTags[column].length) {
            columnTags[column] = Arrays.copyOf(columnTags[column], length);
        }
        int valueEnd = CellValues.findValueEnd(buffer, start, end);
        if (layout.separator() == ';' && CellValues.couldBeThousands(buffer, start, valueEnd, end)) {
            rowError = "the value " + TagNames.describe(new String(buffer, start, end - start))
                    + " could have a decimal point or a thousands separator; write it in plain digits";
        }
        if (mappedRows != null) {
            mappedRows.setCell(column, new String(buffer, start, end - start));
            return;
        }
        boolean isNegativeZero =
                valueEnd < end && valueEnd == start + 2 && buffer[start] == '-' && buffer[start + 1] == '0';
        int valueStart = isNegativeZero ? start + 1 : start;
        System.arraycopy(buffer, valueStart, columnTags[column], prefixLengths[column], valueEnd - valueStart);
        columnTagLengths[column] = prefixLengths[column] + valueEnd - valueStart;
    }

    private void readTag(char[] buffer, int start, int end, boolean isQuoted) {
        String problem = cellCheck.findTagProblem(buffer, start, end, isQuoted);
        if (problem != null) {
            rowError = "tag " + TagNames.describe(new String(buffer, start, end - start)) + " " + problem;
            return;
        }
        try {
            tagNumber = collector.internTag(buffer, start, end);
        } catch (IllegalArgumentException e) {
            rowError = rowError == null ? e.getMessage() : rowError;
        }
    }

    /** Returns the value of an ID in ASCII digits, or -1 for anything else. */
    private static long parseDigits(char[] buffer, int start, int end) {
        if (end - start > MAX_DIGIT_COUNT) {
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
        // 19 digits are below 2^64, so a value above the largest ID is negative.
        return Math.max(-1, value);
    }

    private StringId parseStringId() throws InvalidImportException {
        String cause = cellCheck.findStringIdProblem(userIdText, isUserIdQuoted);
        if (cause == null) {
            try {
                if (previousStringId == null || !userIdText.equals(previousIdText)) {
                    previousStringId = StringId.parse(userIdText, scheme.hash());
                    previousIdText = userIdText;
                }
                return previousStringId;
            } catch (IllegalArgumentException e) {
                cause = "is invalid: " + e.getMessage();
            }
        }
        throw new InvalidImportException("user_id " + TagNames.describe(userIdText) + " " + cause);
    }

    static boolean isPadding(char character, boolean includesByteOrderMark) {
        return character == ' '
                || character == '\t'
                || (character > '~'
                        && (Character.isSpaceChar(character)
                                || (includesByteOrderMark && character == BYTE_ORDER_MARK)));
    }
}
