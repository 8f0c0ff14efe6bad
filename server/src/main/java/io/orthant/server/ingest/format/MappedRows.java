package io.orthant.server.ingest.format;

import io.orthant.bitmap.ids.StringId;
import io.orthant.server.ingest.batch.ImportBatch;
import io.orthant.server.ingest.batch.InvalidImportException;
import io.orthant.server.ingest.batch.RowCollector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes the rows of one block of a table through a {@link RowMapping} into batches. */
final class MappedRows {
    private static final int MAX_PAIR_COUNT = 1 << 17;
    private static final int MAX_TARGET_COUNT = 20_000;
    private static final int MAX_BATCH_BYTES = 2 << 20;

    /** An empty cell is one byte of input, and may become an update with the whole string ID. */
    private static final int MAX_BLOCK_BYTES = 4 << 20;

    private final RowMapping mapping;
    private final boolean allowsDecimalComma;

    /** For each column of the table, its index in {@code cells}, or -1. */
    private final int[] inputIndexes;

    private final String[] cells;
    private final List<ImportBatch> batches = new ArrayList<>();
    private RowCollector collector;
    private long skippedRowCount;
    private long batchBytes;

    MappedRows(TableLayout layout, RowMapping mapping) {
        this.mapping = mapping;
        allowsDecimalComma = layout.separator() == ';';
        inputIndexes = new int[layout.columnNames().size()];
        Arrays.setAll(inputIndexes, column -> layout.inputColumns().indexOf(column));
        cells = new String[layout.inputColumns().size()];
        collector = mapping.createCollector();
    }

    void beginRow() {
        Arrays.fill(cells, "");
    }

    /** Returns whether a missing value in {@code column} would change a number, or skip an event. */
    boolean needsValue(int column) {
        return mapping.hasEvents() || mapping.isNumberColumn(inputIndexes[column]);
    }

    boolean isDateColumn(int column) {
        return mapping.isDateColumn(inputIndexes[column]);
    }

    boolean hasEvents() {
        return mapping.hasEvents();
    }

    long getSkippedRowCount() {
        return skippedRowCount;
    }

    void setCell(int column, String text) {
        cells[inputIndexes[column]] = text;
    }

    /** @param stringId null if the user is {@code integerId} */
    void collectRow(long integerId, @Nullable StringId stringId) throws InvalidImportException {
        try {
            collector.beginRow(integerId, stringId);
            skippedRowCount += mapping.mapRow(cells, allowsDecimalComma, collector) ? 0 : 1;
        } catch (IllegalArgumentException e) {
            throw new InvalidImportException(String.valueOf(e.getMessage()));
        }
        if (collector.getPairCount() >= MAX_PAIR_COUNT
                || collector.getTargetCount() >= MAX_TARGET_COUNT
                || collector.estimateBytes() >= MAX_BATCH_BYTES) {
            endBatch();
        }
    }

    /** Call it after the last row. */
    void endBatch() throws InvalidImportException {
        try {
            if (collector.getPairCount() > 0) {
                batches.add(collector.buildBatch());
                batchBytes += batches.getLast().updates().getBytes().length;
            }
            collector = mapping.createCollector();
        } catch (IllegalArgumentException e) {
            throw new InvalidImportException("up to this line, " + e.getMessage());
        }
    }

    /** Returns whether the batches must be consumed before further rows are collected. */
    boolean isFull() {
        return batchBytes >= MAX_BLOCK_BYTES;
    }

    /** Returns the batches that have ended. */
    List<ImportBatch> getBatches() {
        return batches;
    }
}
