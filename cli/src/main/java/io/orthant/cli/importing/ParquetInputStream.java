package io.orthant.cli.importing;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.SchemaNode;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.api.TableColumns;
import io.orthant.server.ingest.ColumnSelection;
import io.orthant.server.ingest.TableImportReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a Parquet file as CSV, so that both formats have the same rules for columns, IDs and tags. */
final class ParquetInputStream extends GeneratedInputStream {
    private static final int ROWS_PER_PIECE = 4096;

    private final CsvWriter csv = CsvWriter.builder()
            .lineDelimiter(LineDelimiter.LF)
            .quoteStrategy(new QuoteStrategy() {
                @Override
                public boolean quoteValue(int lineNumber, int fieldIndex, String value) {
                    return lineNumber == 1 || TableImportReader.needsQuotes(value);
                }
            })
            .build(output);
    private final String location;
    private final ParquetFileReader file;
    private final RowReader rows;
    private final boolean[] isUnsigned;
    private final LongConsumer progress;
    private final double bytesPerRow;

    /** @param progress receives the share of the file's bytes that further rows stand for */
    ParquetInputStream(Path path, String location, TableColumns columns, LongConsumer progress) throws IOException {
        this.location = location;
        this.progress = progress;
        try {
            file = ParquetFileReader.open(InputFile.of(path));
        } catch (IOException | RuntimeException e) {
            throw createReadError(location, e);
        }
        try {
            List<SchemaNode> fields = file.getFileSchema().getRootNode().children();
            List<SchemaNode> readFields =
                    fields.stream().filter(field -> isRead(field, columns)).toList();
            if (readFields.isEmpty()) {
                throw new IOException("none of its columns is selected: "
                        + fields.stream().map(SchemaNode::name).toList());
            }
            // The header also names the other columns, so that the response reports them as ignored.
            csv.writeRecord(Stream.concat(readFields.stream(), fields.stream())
                    .distinct()
                    .map(SchemaNode::name)
                    .toList());
            isUnsigned = new boolean[readFields.size()];
            for (int index = 0; index < isUnsigned.length; index++) {
                isUnsigned[index] = readFields.get(index) instanceof SchemaNode.PrimitiveNode field
                        && field.logicalType() instanceof LogicalType.IntType type
                        && !type.isSigned();
            }
            bytesPerRow = (double) Files.size(path)
                    / Math.max(1, file.getFileMetaData().numRows());
            rows = file.buildRowReader()
                    .projection(ColumnProjection.columns(
                            readFields.stream().map(SchemaNode::name).toArray(String[]::new)))
                    .build();
        } catch (IOException | RuntimeException e) {
            file.close();
            throw createReadError(location, e);
        }
    }

    @Override
    boolean writeNext() throws IOException {
        @Nullable String[] values = new String[isUnsigned.length];
        int rowCount = 0;
        try {
            for (; rowCount < ROWS_PER_PIECE && rows.hasNext(); rowCount++) {
                rows.next();
                for (int index = 0; index < values.length; index++) {
                    values[index] = formatValue(rows.getValue(index), isUnsigned[index]);
                }
                csv.writeRecord(values);
            }
        } catch (IOException | RuntimeException e) {
            throw createReadError(location, e);
        }
        csv.flush();
        progress.accept(Math.round(rowCount * bytesPerRow));
        return rowCount == ROWS_PER_PIECE;
    }

    @Override
    public void close() throws IOException {
        rows.close();
        file.close();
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

    private static @Nullable String formatValue(@Nullable Object value, boolean isUnsigned) {
        return switch (value) {
            case null -> null;
            case String text -> text;
            case Long number -> isUnsigned ? Long.toUnsignedString(number) : number.toString();
            case Integer number -> isUnsigned ? Integer.toUnsignedString(number) : number.toString();
            case Double number -> formatFloatingPoint(number, 0x1p53);
            case Float number -> formatFloatingPoint(number, 0x1p24);
            case BigDecimal number -> number.toPlainString();
            case byte[] bytes -> new String(bytes, StandardCharsets.UTF_8);
            default -> value.toString();
        };
    }

    /**
     * pandas stores integers with missing values as floating-point numbers. From {@code exactLimit} on they may be rounded, and
     * keep the scientific notation that is refused for an ID.
     */
    private static @Nullable String formatFloatingPoint(Number number, double exactLimit) {
        if (Math.abs(number.doubleValue()) < exactLimit) {
            return new BigDecimal(number.toString()).stripTrailingZeros().toPlainString();
        }
        return Double.isNaN(number.doubleValue()) ? null : number.toString().replace("E", "E+");
    }

    private static IOException createReadError(String location, Exception cause) {
        return new IOException(
                "the Parquet file " + location + " is damaged or unsupported: " + cause.getMessage(), cause);
    }
}
