package io.orthant.cli.importing;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.SchemaNode;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.api.TableColumns;
import io.orthant.server.ingest.ColumnSelection;
import io.orthant.server.ingest.InvalidImportException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a Parquet file as CSV, so that both formats have the same rules for columns, IDs and tags. */
final class ParquetInputStream extends GeneratedInputStream {
    /** Smaller batches cost more in Hardwood's hand-offs between threads. */
    private static final int BATCH_ROWS = 16_384;

    /** Formatted in parallel. Together they fill the blocks that a node parses at a time. */
    private static final int MAX_PENDING_BATCH_COUNT = 12;

    /** The daemon threads that decode the pages of all files. Four outpace a cluster. */
    private static final HardwoodContext DECODERS = HardwoodContext.create(4);

    private final Deque<CompletableFuture<CsvBuffer>> pendingBatches = new ArrayDeque<>();

    private final ParquetFileReader file;
    private final ColumnReaders batches;

    private final LongConsumer progress;
    private final double bytesPerRow;
    private final int maxPendingBatchCount;
    private boolean hasMoreBatches = true;

    /**
     * @param slice null reads all rows
     * @param progress receives the share of the file's bytes that further rows stand for
     */
    ParquetInputStream(Path path, @Nullable RowSlice slice, TableColumns columns, LongConsumer progress)
            throws IOException {

        this.progress = progress;
        // Slices already run in parallel.
        maxPendingBatchCount = slice == null ? MAX_PENDING_BATCH_COUNT : 2;
        file = openFile(path);
        List<SchemaNode> fields = file.getFileSchema().getRootNode().children();
        // A node would take a header without the ID column for the first of a list of string IDs.
        if (fields.stream().noneMatch(field -> ColumnSelection.isIdColumn(columns, field.name()))) {
            file.close();
            throw new InvalidImportException(
                    "the Parquet file has no column " + TagNames.describe(columns.getIdColumnName())
                            + ", only " + fields.stream().map(SchemaNode::name).toList()
                            + "; rename the column of user IDs, or import with --id-column");
        }
        try {
            List<SchemaNode> readFields =
                    fields.stream().filter(field -> isRead(field, columns)).toList();
            CsvBuffer header = new CsvBuffer();
            // The header also names the other columns, so that the response reports them as ignored.
            Stream.concat(readFields.stream(), fields.stream())
                    .distinct()
                    .forEach(field -> header.appendColumnName(field.name()));
            header.endRow();
            header.writeTo(output);

            bytesPerRow = (double) Files.size(path)
                    / Math.max(1, file.getFileMetaData().numRows());
            ParquetFileReader.ColumnReadersBuilder builder = file.buildColumnReaders(ColumnProjection.columns(
                            readFields.stream().map(SchemaNode::name).toArray(String[]::new)))
                    .batchSize(BATCH_ROWS);
            batches = (slice == null ? builder : builder.skip(slice.startRow()).head(slice.endRow() - slice.startRow()))
                    .build();
        } catch (IOException | RuntimeException e) {
            file.close();
            throw createReadError(e);
        }
    }

    /** Returns the number of rows in each row group. */
    static List<Long> readGroupRowCounts(Path path) throws IOException {
        try (ParquetFileReader file = openFile(path)) {
            return file.getFileMetaData().rowGroups().stream()
                    .map(RowGroup::numRows)
                    .toList();
        }
    }

    @Override
    boolean writeNext() throws IOException {
        try {
            while (hasMoreBatches && pendingBatches.size() < maxPendingBatchCount) {
                hasMoreBatches = batches.nextBatch();
                if (hasMoreBatches) {
                    startFormatting(batches.getRecordCount());
                }
            }
            if (!pendingBatches.isEmpty()) {
                pendingBatches.remove().join().writeTo(output);
            }
            return hasMoreBatches || !pendingBatches.isEmpty();
        } catch (IOException | RuntimeException e) {
            throw createReadError(e);
        }
    }

    private void startFormatting(int rowCount) {
        ParquetColumn[] columns = new ParquetColumn[batches.getColumnCount()];
        Arrays.setAll(columns, index -> new ParquetColumn(batches.getColumnReader(index)));
        pendingBatches.add(CompletableFuture.supplyAsync(() -> formatRows(columns, rowCount)));
        progress.accept(Math.round(rowCount * bytesPerRow));
    }

    private static CsvBuffer formatRows(ParquetColumn[] columns, int rowCount) {
        CsvBuffer csv = new CsvBuffer();
        for (int row = 0; row < rowCount; row++) {
            for (ParquetColumn column : columns) {
                column.appendValue(row, csv);
            }
            csv.endRow();
        }
        return csv;
    }

    @Override
    public void close() throws IOException {
        batches.close();
        file.close();
    }

    private static ParquetFileReader openFile(Path path) throws IOException {
        try {
            return ParquetFileReader.open(InputFile.of(path), DECODERS);
        } catch (IOException | RuntimeException e) {
            throw createReadError(e);
        }
    }

    private static boolean isRead(SchemaNode field, TableColumns columns) {
        boolean isScalar = field instanceof SchemaNode.PrimitiveNode && field.maxRepetitionLevel() == 0;
        boolean isSelected = ColumnSelection.isSelected(columns, field.name());
        if (isSelected && !isScalar) {
            throw new IllegalArgumentException(
                    "column " + TagNames.describe(field.name()) + " is a list, map or struct; write one value per row");
        }
        return isSelected || (isScalar && ColumnSelection.canMarkRemoval(columns, field.name()));
    }

    private static IOException createReadError(Exception cause) {
        return new IOException("the Parquet file is damaged or unsupported: " + cause.getMessage(), cause);
    }
}
