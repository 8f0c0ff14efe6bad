package io.orthant.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads CSV rows or a plain ID list into batches. Only blank rows and titles above the header are skipped.
 *
 * <p>The input is cut at line ends into blocks that are parsed in parallel. A line end may lie inside a quoted field; the
 * next block is then parsed again, from the start of that row.
 */
public final class TableImportReader {
    /** About 10 ms of parsing. With the start of a line from the previous block, it fits the collector's smallest region. */
    static final int BLOCK_BYTES = 1000 << 10;

    /** Four parsers outpace the replicas, and their blocks fit the memory of one import. */
    private static final int MAX_PENDING_BLOCK_COUNT = 4;

    /** Holds a field of the maximum length in any script. */
    private static final int MAX_ROW_BYTES = 4 << 20;

    /** Enough for titles, the header and many rows. */
    private static final int SAMPLE_BYTES = 32 << 10;

    private record Block(byte[] bytes, int length, CompletableFuture<TableBlockParser.Result> result) {}

    private final @Nullable String tagParameter;
    private final Executor executor;
    private final int blockBytes;
    private final ImportBatch.Sink sink;
    private final TableLayout layout;
    private final InputStream rows;
    private final Deque<Block> pendingBlocks = new ArrayDeque<>();

    /** The start of a row whose quoted field continues in the oldest pending block. */
    private byte[] openRow = {};

    /** The lines whose rows have all been passed to the sink. */
    private long lineCount;

    private boolean hasSentBatch;

    /** Reads the header. {@code tagParameter} is the tag of all rows, or null if a column names it. */
    TableImportReader(
            InputStream input, @Nullable String tagParameter, Executor executor, int blockBytes, ImportBatch.Sink sink)
            throws IOException {
        this.tagParameter = tagParameter;
        this.executor = executor;
        this.blockBytes = blockBytes;
        this.sink = sink;
        byte[] sample = input.readNBytes(SAMPLE_BYTES);
        layout = findLayout(sample, tagParameter != null);
        // The sample may end between the header's carriage return and line feed.
        rows = new BufferedInputStream(new SequenceInputStream(new ByteArrayInputStream(sample), input));
        lineCount = layout.headerLineCount();
        skipLines(rows, lineCount);
    }

    void readRows() throws IOException {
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
            pendingBlocks.add(
                    new Block(bytes, length, CompletableFuture.supplyAsync(() -> parseBlock(bytes, length), executor)));
            boolean isOversized = partialLine.length > MAX_ROW_BYTES;
            while (pendingBlocks.size() >= (isAtEnd || isOversized ? 1 : MAX_PENDING_BLOCK_COUNT)) {
                finishOldestBlock();
            }
            if (isOversized) {
                throw createRowError("the row is longer than " + MAX_ROW_BYTES + " bytes");
            }
        }
        if (openRow.length > 0) {
            throw createRowError("a quote is opened and never closed");
        }
        if (!hasSentBatch && tagParameter != null && layout.opColumn() == TableLayout.ABSENT) {
            UpdateBatch creation = new UpdateBatch.Builder()
                    .append(UpdateBatch.Kind.ADD, tagParameter)
                    .build();
            sink.acceptBatch(new ImportBatch(creation, 0, true, false, layout.describeRow(lineCount)));
        }
    }

    private TableBlockParser.Result parseBlock(byte[] bytes, int length) {
        return new TableBlockParser(layout, tagParameter).parseBlock(bytes, length);
    }

    private void finishOldestBlock() throws IOException {
        Block block = pendingBlocks.remove();
        TableBlockParser.Result result = block.result().join();
        byte[] bytes = block.bytes();
        int length = block.length();
        if (openRow.length > 0) {
            length += openRow.length;
            bytes = Arrays.copyOf(openRow, length);
            System.arraycopy(block.bytes(), 0, bytes, openRow.length, block.length());
            result = parseBlock(bytes, length);
        }
        List<ImportBatch> batches = result.batches();
        for (int index = 0; index < batches.size(); index++) {
            // Only the last batch of a block is known to end with a line.
            long endLine = lineCount + (index + 1 == batches.size() ? result.lineCount() : 0);
            sink.acceptBatch(batches.get(index).withEndPosition(layout.describeRow(endLine)));
            hasSentBatch = true;
        }
        lineCount += result.lineCount();
        if (result.error() != null) {
            throw createRowError(result.error());
        }
        openRow = new byte[0];
        if (result.hasOpenQuote()) {
            InputStream lines = new ByteArrayInputStream(bytes, 0, length);
            skipLines(lines, result.lineCount());
            openRow = lines.readAllBytes();
        }
        if (openRow.length > MAX_ROW_BYTES) {
            throw createRowError("a quote is opened and not closed within " + MAX_ROW_BYTES + " bytes");
        }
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

    /** Reads the start of a table, and returns whether it is valid and has no op column, so that it only adds. */
    public static boolean isAddOnly(InputStream input, boolean hasTagParameter) throws IOException {
        try {
            return findLayout(input.readNBytes(SAMPLE_BYTES), hasTagParameter).opColumn() == TableLayout.ABSENT;
        } catch (InvalidImportException e) {
            return false;
        }
    }

    /** Reads a list with one ID per line, or a table without tag and op columns. Repeated IDs may be passed only once. */
    public static void readUserIds(InputStream input, LongConsumer userIds) throws IOException {
        TableImportReader reader = new TableImportReader(input, "unused", Runnable::run, BLOCK_BYTES, batch -> {
            for (UpdateBatch.Cursor update = batch.updates().openCursor(); update.next(); ) {
                for (IdSet.Cursor ids = update.getIds(); ids.next(); ) {
                    ids.forEachId(userIds);
                }
            }
        });
        // A single line with commas could also be one row of a table, whose other values are not user IDs.
        if (reader.layout.isSingleLine() || reader.layout.opColumn() != TableLayout.ABSENT) {
            throw new InvalidImportException("expected one ID per line, or a header with user_id and without op");
        }
        reader.readRows();
    }

    private static TableLayout findLayout(byte[] sample, boolean hasTagParameter) throws InvalidImportException {
        String text = new String(sample, UTF_8).replaceFirst("^" + TableBlockParser.BYTE_ORDER_MARK + "+", "");
        TableLayout layout = TableLayout.findLayout(text, hasTagParameter);
        // The space forms a line of its own only after a line end.
        if (sample.length == SAMPLE_BYTES && (text + " ").lines().count() == layout.headerLineCount()) {
            throw new InvalidImportException(
                    layout.headerLineCount(), "the header must end within the first " + SAMPLE_BYTES + " bytes");
        }
        return layout;
    }
}
