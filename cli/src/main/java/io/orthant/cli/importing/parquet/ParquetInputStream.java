package io.orthant.cli.importing.parquet;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.SchemaNode;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.api.TableColumns;
import io.orthant.server.ingest.batch.InvalidImportException;
import io.orthant.server.ingest.format.ColumnSelection;
import io.orthant.server.ingest.format.RowMapping;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a Parquet file as CSV, so that both formats have the same rules for columns, IDs and tags. */
public final class ParquetInputStream extends GeneratedInputStream {
    private static final int PIECE_BYTES = 60 << 10;

    /** An allowance for read-ahead, which crosses row groups. A page can hold a whole column of a row group. */
    private static final int PREFETCHED_GROUP_COUNT = 8;

    /** For a reader's batches of rows and its upload. */
    private static final long BASE_HEAP_BYTES = 32 << 20;

    /** The daemon threads that decode the pages of all files. Four outpace the threads that format rows. */
    static final HardwoodContext DECODERS = HardwoodContext.create(4);

    /** It warns of each empty list in a footer of fastparquet. A logger keeps its level only while it is referenced. */
    private static final Logger THRIFT_LOGGER = Logger.getLogger("dev.hardwood.internal.thrift.ThriftCompactReader");

    static {
        THRIFT_LOGGER.setLevel(Level.SEVERE);
    }

    private final CsvBuffer csv = new CsvBuffer();

    private final ParquetFileReader file;
    private final RowReader rows;
    private final ParquetColumn[] readColumns;
    private final LongConsumer progress;
    private final double bytesPerRow;

    /**
     * @param slice null reads all rows
     * @param progress receives the share of the file's bytes that further rows stand for
     */
    public ParquetInputStream(Path path, @Nullable RowSlice slice, TableColumns columns, LongConsumer progress)
            throws IOException {

        this.progress = progress;
        file = openWithoutPadding(path);
        List<SchemaNode> fields = file.getFileSchema().getRootNode().children();
        // A node would take a header without the ID column for the first of a list of string IDs.
        if (fields.stream().noneMatch(field -> ColumnSelection.isIdColumn(columns, field.name()))) {
            file.close();
            throw new InvalidImportException(
                    "the Parquet file has no column " + TagNames.describe(columns.getIdColumnName())
                            + ", only " + fields.stream().map(SchemaNode::name).toList()
                            + "; rename the column of user IDs, or import with --id-column");
        }
        // The projection needs the offsets in path, which differ from those in a copy without padding.
        try (ParquetFileReader original = openFile(path)) {
            checkCodecs();
            ParquetProjection projection = new ParquetProjection(path, original.getFileMetaData(), columns);
            List<SchemaNode> readFields = fields.stream()
                    .filter(field -> !projection.listPaths(field).isEmpty())
                    .toList();
            // The header also names the other columns, so that the response reports them as ignored.
            Stream.concat(readFields.stream(), fields.stream())
                    .distinct()
                    .forEach(field -> csv.appendColumnName(
                            readFields.contains(field)
                                    ? ColumnSelection.resolveName(field.name(), fields.indexOf(field))
                                            + (ParquetProjection.isTagList(field, columns)
                                                    ? RowMapping.ITEM_SEPARATOR
                                                    : "")
                                    : field.name(),
                            ColumnSelection.isIdColumn(columns, field.name())));
            csv.endHeader();
            // A projection cannot select a column without a name, whose values can mark removals too.
            boolean readsAllFields =
                    readFields.stream().anyMatch(field -> field.name().isEmpty());
            readColumns = new ParquetColumn[readFields.size()];
            Arrays.setAll(
                    readColumns,
                    index -> ParquetColumn.of(
                            readsAllFields ? fields.indexOf(readFields.get(index)) : index,
                            readFields.get(index),
                            columns,
                            original.getFileMetaData().createdBy()));
            bytesPerRow = (double) Files.size(path)
                    / Math.max(1, file.getFileMetaData().numRows());
            ParquetFileReader.RowReaderBuilder builder = file.buildRowReader()
                    .projection(
                            readsAllFields
                                    ? ColumnProjection.all()
                                    : ColumnProjection.columns(readFields.stream()
                                            .flatMap(field -> projection.listPaths(field).stream())
                                            .toArray(String[]::new)));
            rows = (slice == null ? builder : builder.skip(slice.startRow()).head(slice.endRow() - slice.startRow()))
                    .build();
        } catch (IOException | RuntimeException e) {
            file.close();
            throw createReadError(e);
        }
    }

    /** The library's own error for Brotli asks for a Maven dependency. */
    private void checkCodecs() throws InvalidImportException {
        for (RowGroup group : file.getFileMetaData().rowGroups()) {
            for (ColumnChunk chunk : group.columns()) {
                CompressionCodec codec = chunk.metaData().codec();
                if (codec == CompressionCodec.BROTLI || codec == CompressionCodec.LZO) {
                    throw new InvalidImportException(
                            "its pages are compressed with " + codec + "; write it with Snappy, zstd, gzip or LZ4");
                }
            }
        }
    }

    /** Returns the number of rows in each row group. A file that each reader must copy counts as one. */
    public static List<Long> readGroupRowCounts(Path path) throws IOException {
        try (ParquetFileReader file = openFile(path)) {
            if (PaddedParquet.hasPadding(path, file.getFileMetaData())) {
                return List.of(file.getFileMetaData().numRows());
            }
            return file.getFileMetaData().rowGroups().stream()
                    .map(RowGroup::numRows)
                    .toList();
        } catch (RuntimeException e) {
            throw createReadError(e);
        }
    }

    /** Estimates the heap of one reader of {@code slice}, or of all rows if it is null. */
    public static long estimateHeapBytes(Path path, @Nullable RowSlice slice, TableColumns columns) throws IOException {
        try (ParquetFileReader file = openFile(path)) {
            ParquetProjection projection = new ParquetProjection(path, file.getFileMetaData(), columns);
            Set<String> readPaths = file.getFileSchema().getRootNode().children().stream()
                    .flatMap(field -> projection.listPaths(field).stream())
                    .collect(Collectors.toSet());
            List<Long> groupByteCounts = new ArrayList<>();
            long startRow = 0;
            for (RowGroup group : file.getFileMetaData().rowGroups()) {
                if (slice == null || (startRow >= slice.startRow() && startRow < slice.endRow())) {
                    groupByteCounts.add(estimateDecodedBytes(group, readPaths));
                }
                startRow += group.numRows();
            }
            return BASE_HEAP_BYTES
                    + groupByteCounts.stream()
                            .sorted(Comparator.reverseOrder())
                            .limit(PREFETCHED_GROUP_COUNT)
                            .reduce(0L, Long::sum);
        } catch (RuntimeException e) {
            throw createReadError(e);
        }
    }

    /** The factor allows for the object of each string, and for the buffer of a page beside its values. */
    private static long estimateDecodedBytes(RowGroup group, Set<String> paths) {
        return group.columns().stream()
                .map(ColumnChunk::metaData)
                .filter(chunk -> paths.contains(ParquetProjection.getPath(chunk)))
                .mapToLong(chunk -> 2 * (chunk.totalUncompressedSize() + Long.BYTES * chunk.numValues()))
                .sum();
    }

    @Override
    protected boolean writeNext() throws IOException {
        int rowCount = 0;
        try {
            for (; csv.getLength() < PIECE_BYTES && rows.hasNext(); rowCount++) {
                rows.next();
                for (ParquetColumn column : readColumns) {
                    column.appendValue(rows, csv);
                }
                csv.endRow();
            }
        } catch (IOException | RuntimeException e) {
            throw createReadError(e);
        }
        boolean hasMore = csv.getLength() >= PIECE_BYTES;
        csv.drainTo(output);
        progress.accept(Math.round(rowCount * bytesPerRow));
        return hasMore;
    }

    @Override
    protected void closeInput() throws IOException {
        rows.close();
        file.close();
    }

    /** The open reader keeps the deleted copy readable. */
    private static ParquetFileReader openWithoutPadding(Path path) throws IOException {
        ParquetFileReader original = openFile(path);
        try {
            if (!PaddedParquet.hasPadding(path, original.getFileMetaData())) {
                return original;
            }
            Path copy = Files.createTempFile("orthant-import", ".parquet");
            try (original) {
                PaddedParquet.copyFile(path, original.getFileMetaData(), copy);
                return ParquetFileReader.open(InputFile.of(copy), DECODERS);
            } finally {
                Files.delete(copy);
            }
        } catch (IOException | RuntimeException e) {
            original.close();
            throw createReadError(e);
        }
    }

    private static ParquetFileReader openFile(Path path) throws IOException {
        try {
            return ParquetFileReader.open(PaddedParquet.openInput(path), DECODERS);
        } catch (IOException | RuntimeException e) {
            throw createReadError(e);
        }
    }

    private static IOException createReadError(Exception cause) {
        return new IOException("the Parquet file is damaged or unsupported: " + cause.getMessage(), cause);
    }
}
