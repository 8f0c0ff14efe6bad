package io.orthant.server.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.api.IdType;
import io.orthant.client.api.TableColumns;
import io.orthant.server.ingest.batch.IdScheme;
import io.orthant.server.ingest.batch.ImportBatch;
import io.orthant.server.ingest.batch.InvalidImportException;
import io.orthant.server.ingest.format.TableBlockParser.Outcome;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads CSV rows or a plain ID list into batches. Only blank rows and titles above the header are skipped.
 *
 * <p>The input is cut at line ends into blocks that are parsed in parallel. A line end may lie inside a quoted field; the
 * next block is then parsed again, from the start of that row.
 *
 * <p>A quote inside a quoted field is doubled. From the first row that this rule cannot explain, a backslash may escape it too,
 * as Spark writes it. Earlier, a backslash before a quote ends a field such as a Windows path.
 */
public final class TableImportReader {
    /**
     * As the last field of a header, this states that a program has written the rows from typed values: no backslash is an escape,
     * and a row ends after the last column that was read. It has no letter or digit, so it names no column.
     */
    public static final String GENERATED_MARKER = "\"\\=\\\"";

    /** About 10 ms of parsing. With the start of a line from the previous block, it fits the collector's smallest region. */
    public static final int BLOCK_BYTES = 1000 << 10;

    /** Four parsers outpace the replicas, and their blocks fit the memory of one import. */
    private static final int MAX_PENDING_BLOCK_COUNT = 4;

    /** About half of the bytes that a node validates before it loads any. From here on, outliers are refused block by block. */
    private static final int SHAPE_EVIDENCE_BLOCK_COUNT = 32;

    /** Holds a field of the maximum length in any script. */
    private static final int MAX_ROW_BYTES = 4 << 20;

    /** Enough for titles, the header and many rows. */
    private static final int SAMPLE_BYTES = 32 << 10;

    private record Block(
            byte[] bytes, int length, boolean hasEscapedQuotes, CompletableFuture<TableBlockParser.Result> result) {}

    /** @param userIds empty unless their shapes are to be checked */
    record Result(List<String> ignoredColumns, IdTally userIds) {}

    private final @Nullable String tagParameter;
    private final TableUsage usage;
    private final IdScheme scheme;
    private final Executor executor;
    private final int blockBytes;
    private final ImportBatch.Sink sink;
    private final TableLayout layout;
    private final TableSample firstRows;
    private final String firstLine;
    private final boolean checksIdShapes;
    private final IdTally userIds;
    private final InputStream rows;
    private final Deque<Block> pendingBlocks = new ArrayDeque<>();

    /** The start of a row whose quoted field continues in the oldest pending block. */
    private byte[] openRow = {};

    /** The lines whose rows have all been passed to the sink. */
    private long lineCount;

    private long rowCount;

    /** For each ignored column, the rows that it marks as a removal. */
    private final long[] removalCounts;

    private LongConsumer skippedRowListener = _ -> {};
    private boolean hasEscapedQuotes;
    private boolean isWholeInput;
    private long finishedBlockCount;

    /** Reads the header. {@code tagParameter} is the tag of all rows, or null if a column names it. */
    public TableImportReader(
            InputStream input,
            @Nullable String tagParameter,
            TableColumns columns,
            TableUsage usage,
            IdScheme scheme,
            Executor executor,
            int blockBytes,
            ImportBatch.Sink sink)
            throws IOException {
        this.tagParameter = tagParameter;
        this.usage = usage;
        this.scheme = scheme;
        this.executor = executor;
        this.blockBytes = blockBytes;
        this.sink = sink;
        byte[] sample = input.readNBytes(SAMPLE_BYTES);
        layout = findLayout(sample, tagParameter != null, columns, usage, scheme.type());
        String text = decodeSample(sample);
        firstRows = TableSample.inspectRows(layout, text, sample.length < SAMPLE_BYTES);
        firstLine = text.lines().filter(line -> !line.isBlank()).findFirst().orElse("");
        // A deletion creates no user, and a text export must load whatever its IDs are.
        checksIdShapes = usage.isImport() && !layout.isVerbatim() && !columns.allowsMixedIds();
        userIds = new IdTally(firstRows.idShape());
        removalCounts = new long[layout.columnNames().size()];
        // The sample may end between the header's carriage return and line feed.
        rows = new BufferedInputStream(new SequenceInputStream(new ByteArrayInputStream(sample), input));
        lineCount = layout.headerLineCount();
        skipLines(rows, lineCount);
    }

    /** {@code listener} gets the number of further events that lack a value, and so give no update. */
    public void setSkippedRowListener(LongConsumer listener) {
        skippedRowListener = listener;
    }

    TableLayout getLayout() {
        return layout;
    }

    /** Returns the first line that is not blank. */
    String getFirstLine() {
        return firstLine;
    }

    /** Returns whether the caller has stated that the input holds only IDs. */
    boolean isIdList() {
        return usage == TableUsage.ID_IMPORT;
    }

    /** Reads a table that is the whole input, and returns the names of the ignored columns. */
    public List<String> readRows() throws IOException {
        isWholeInput = true;
        Result result = readPartRows();
        IdShapeCheck.checkTable(result.userIds());
        return result.ignoredColumns();
    }

    /** Like {@link #readRows}, without the checks that need the whole input. */
    Result readPartRows() throws IOException {
        SingleLineConverter converter = new SingleLineConverter();
        byte[] partialLine = {};
        for (boolean isAtEnd = false; !isAtEnd; ) {
            byte[] bytes = Arrays.copyOf(partialLine, partialLine.length + blockBytes);
            int filledLength = partialLine.length + rows.readNBytes(bytes, partialLine.length, blockBytes);
            isAtEnd = filledLength < bytes.length;
            if (layout.isSingleLine()) {
                converter.convertBytes(bytes, partialLine.length, filledLength);
            }
            int length = isAtEnd ? filledLength : findLastLineStart(bytes);
            partialLine = Arrays.copyOfRange(bytes, length, filledLength);
            boolean isEscaped = hasEscapedQuotes;
            pendingBlocks.add(new Block(
                    bytes,
                    length,
                    isEscaped,
                    CompletableFuture.supplyAsync(() -> parseBlock(bytes, length, isEscaped), executor)));
            boolean isOversized = partialLine.length > MAX_ROW_BYTES;
            while (pendingBlocks.size() >= (isAtEnd || isOversized ? 1 : MAX_PENDING_BLOCK_COUNT)) {
                finishOldestBlock(isAtEnd && pendingBlocks.size() == 1);
            }
            if (isOversized) {
                throw createRowError("the row is longer than " + MAX_ROW_BYTES + " bytes");
            }
        }
        if (rowCount == 0 && tagParameter != null && layout.opColumn() == TableLayout.ABSENT) {
            UpdateBatch creation = new UpdateBatch.Builder()
                    .append(UpdateBatch.Kind.ADD, tagParameter)
                    .build();
            sink.acceptBatch(new ImportBatch(creation, 0, true, false, layout.describeRow(lineCount)));
        }
        return new Result(layout.listIgnoredColumns(), userIds);
    }

    private TableBlockParser.Result parseBlock(byte[] bytes, int length, boolean isEscaped) {
        return new TableBlockParser(layout, firstRows, tagParameter, usage, scheme)
                .parseBlock(isEscaped ? doubleEscapedQuotes(bytes, length) : bytes, length);
    }

    /** Returns a copy with standard quoting, because FastCSV has no escape character. */
    private static byte[] doubleEscapedQuotes(byte[] bytes, int length) {
        byte[] converted = Arrays.copyOf(bytes, length);
        boolean isEscaped = false;
        for (int index = 0; index < length; index++) {
            if (isEscaped && bytes[index] == '"') {
                converted[index - 1] = '"';
            }
            isEscaped = !isEscaped && bytes[index] == '\\';
        }
        return converted;
    }

    private void finishOldestBlock(boolean isLast) throws IOException {
        Block block = pendingBlocks.remove();
        TableBlockParser.Result result = block.result().join();
        byte[] bytes = block.bytes();
        int length = block.length();
        if (openRow.length > 0 || block.hasEscapedQuotes() != hasEscapedQuotes) {
            length += openRow.length;
            bytes = Arrays.copyOf(openRow, length);
            System.arraycopy(block.bytes(), 0, bytes, openRow.length, block.length());
            result = parseBlock(bytes, length, hasEscapedQuotes);
        }
        while (!acceptResult(result, bytes, length, isLast)) {
            bytes = openRow;
            length = openRow.length;
            result = parseBlock(bytes, length, hasEscapedQuotes);
        }
        finishedBlockCount++;
    }

    /** Returns false if {@link #openRow} has the rest of the block, which must be parsed before the next one. */
    private boolean acceptResult(TableBlockParser.Result result, byte[] bytes, int length, boolean isLast)
            throws IOException {
        if (checksIdShapes) {
            userIds.addBlock(result.userIds(), lineCount);
            // Outliers that reach the end of a block may be the first of another kind of ID in a sorted input.
            if (isWholeInput
                    && finishedBlockCount >= SHAPE_EVIDENCE_BLOCK_COUNT
                    && ((isLast && result.outcome() != Outcome.FULL) || !result.userIds().endsWithOutlier)) {
                IdShapeCheck.checkTable(userIds);
            }
        }
        List<ImportBatch> batches = result.batches();
        for (int index = 0; index < batches.size(); index++) {
            // Only the last batch of a block is known to end with a line.
            long endLine = lineCount + (index + 1 == batches.size() ? result.lineCount() : 0);
            sink.acceptBatch(batches.get(index).withEndPosition(layout.describeRow(endLine)));
            rowCount += batches.get(index).submittedCount();
        }
        lineCount += result.lineCount();
        skippedRowListener.accept(result.skippedRowCount());
        Arrays.setAll(removalCounts, column -> removalCounts[column] + result.removalCounts()[column]);
        openRow = new byte[0];
        if (result.outcome() == Outcome.END_OF_BLOCK) {
            return true;
        }
        InputStream lines = new ByteArrayInputStream(bytes, 0, length);
        skipLines(lines, result.lineCount());
        openRow = lines.readAllBytes();
        if (result.outcome() == Outcome.FULL) {
            return false;
        }
        boolean mayContinue = result.outcome() == Outcome.OPEN_QUOTE && !isLast;
        if (mayContinue && openRow.length <= MAX_ROW_BYTES) {
            return true;
        }
        if (result.outcome() == Outcome.INVALID_VALUE || hasEscapedQuotes) {
            throw createRowError(result.error() + (mayContinue ? " within " + MAX_ROW_BYTES + " bytes" : ""));
        }
        hasEscapedQuotes = true;
        return false;
    }

    /** Returns the offset after the last line end. A carriage return in the last byte may be half of one. */
    private static int findLastLineStart(byte[] bytes) {
        int start = bytes[bytes.length - 1] == '\r' ? bytes.length - 1 : bytes.length;
        while (start > 0 && bytes[start - 1] != '\n' && bytes[start - 1] != '\r') {
            start--;
        }
        return start;
    }

    private static void skipLines(InputStream input, long count) throws IOException {
        for (long index = 0; index < count; index++) {
            int next;
            do {
                next = input.read();
            } while (next >= 0 && next != '\n' && next != '\r');
            input.mark(1);
            if (next == '\r' && input.read() != '\n') {
                input.reset();
            }
        }
    }

    private InvalidImportException createRowError(String cause) {
        return new InvalidImportException(layout.describeRow(lineCount + 1) + ": " + cause);
    }

    /** Returns whether the header at the start of {@code input} shows that its rows only add, for each ID type that accepts it. */
    public static boolean isAddOnly(InputStream input, boolean hasTagParameter, TableColumns columns)
            throws IOException {
        byte[] sample = input.readNBytes(SAMPLE_BYTES);
        List<TableLayout> layouts = new ArrayList<>();
        for (IdType idType : IdType.values()) {
            try {
                layouts.add(findLayout(sample, hasTagParameter, columns, TableUsage.ID_IMPORT, idType));
            } catch (InvalidImportException _) {
                // A cluster of this ID type refuses the table.
            }
        }
        return !layouts.isEmpty() && layouts.stream().allMatch(layout -> layout.opColumn() == TableLayout.ABSENT);
    }

    /** Returns whether a field of a comma-separated row needs quotes, also in order not to stand for a missing value or an integer. */
    public static boolean needsQuotes(byte[] utf8) {
        byte previous = 0;
        boolean hasZeroFraction = false;
        for (byte character : utf8) {
            if (character == ','
                    || character == '"'
                    || character == '\n'
                    || character == '\r'
                    || (character == '\'' && previous == '\\')) {
                return true;
            }
            hasZeroFraction = character == '0' && (hasZeroFraction || previous == '.');
            previous = character;
        }
        // Two characters spare most values the decoding.
        if (utf8.length < 2
                || !(hasZeroFraction
                        || CellCheck.canStartNullMarker((char) utf8[0])
                        || CellCheck.mayStandForNoId((char) utf8[0], (char) previous))) {
            return false;
        }
        String value = new String(utf8, UTF_8);
        return CellCheck.isNullMarker(value)
                || CellCheck.isMissingValue(value)
                || CellCheck.isWrappedId(value)
                || CellCheck.isWholeDecimal(value);
    }

    /** Returns {@code utf8} without the byte order marks that a node removes from the start of a string ID only if it has no quotes. */
    public static byte[] stripByteOrderMarks(byte[] utf8) {
        // The first byte spares most IDs the decoding.
        if (utf8.length == 0 || utf8[0] > ' ') {
            return utf8;
        }
        String text = new String(utf8, UTF_8);
        int startIndex = 0;
        while (startIndex < text.length() && TableBlockParser.isPadding(text.charAt(startIndex), true)) {
            startIndex++;
        }
        return startIndex == 0 ? utf8 : text.substring(startIndex).getBytes(UTF_8);
    }

    /**
     * Reads the users to delete from a list with one ID per line, or a table without tag and op columns. Repeated IDs may be
     * passed only once. Returns the names of the ignored columns.
     */
    public static List<String> readUserIds(InputStream input, IdScheme scheme, Consumer<IdSet> userIds)
            throws IOException {
        return readUserIds(input, scheme, TableUsage.USER_DELETION, userIds);
    }

    /** Like {@link #readUserIds(InputStream, IdScheme, Consumer)}, for the users whose suppression ends. */
    public static List<String> readUnsuppressedUserIds(InputStream input, IdScheme scheme, Consumer<IdSet> userIds)
            throws IOException {
        return readUserIds(input, scheme, TableUsage.USER_UNSUPPRESSION, userIds);
    }

    private static List<String> readUserIds(
            InputStream input, IdScheme scheme, TableUsage usage, Consumer<IdSet> userIds) throws IOException {
        TableImportReader reader = new TableImportReader(
                input, "unused", TableColumns.DEFAULT, usage, scheme, Runnable::run, BLOCK_BYTES, batch -> {
                    for (UpdateBatch.Cursor update = batch.updates().openCursor(); update.next(); ) {
                        userIds.accept(IdSets.collect(update.getIds()));
                    }
                });
        // A single line with commas could also be one row of a table, whose other values are not user IDs.
        if (reader.layout.isSingleLine() || reader.layout.opColumn() != TableLayout.ABSENT) {
            throw new InvalidImportException("expected one ID per line, or a header with user_id and without op");
        }
        List<String> ignoredColumns = reader.readRows();
        for (int column = 0; column < reader.removalCounts.length; column++) {
            long removalCount = reader.removalCounts[column];
            boolean isDeletionFlag = usage == TableUsage.USER_DELETION
                    && IgnoredColumn.classifyName(reader.layout.columnNames().get(column), false)
                            .isFlag();
            if ((removalCount > 0 || isDeletionFlag) && removalCount < reader.rowCount) {
                throw new InvalidImportException("column "
                        + TagNames.describe(reader.layout.columnNames().get(column))
                        + " marks only " + removalCount + " of " + reader.rowCount
                        + " rows as a deletion, but every row would"
                        + " delete its user; remove the other rows, or that column");
            }
        }
        return ignoredColumns;
    }

    private static String decodeSample(byte[] sample) {
        return new String(sample, UTF_8).replaceFirst("^" + TableBlockParser.BYTE_ORDER_MARK + "+", "");
    }

    private static TableLayout findLayout(
            byte[] sample, boolean hasTagParameter, TableColumns columns, TableUsage usage, IdType idType)
            throws InvalidImportException {
        BinaryFormats.checkNotBinary(sample);
        String text = decodeSample(sample);
        TableLayout layout = TableLayout.findLayout(text, hasTagParameter, columns, usage, idType);
        // The space forms a line of its own only after a line end.
        if (sample.length == SAMPLE_BYTES && (text + " ").lines().count() == layout.headerLineCount()) {
            throw new InvalidImportException(
                    layout.headerLineCount(), "the header must end within the first " + SAMPLE_BYTES + " bytes");
        }
        return layout;
    }
}
