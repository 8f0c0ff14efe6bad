package io.orthant.cli.importing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.SchemaNode;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Formats the values of a scalar Parquet column. Integers and repeated text, the usual IDs and tags, allocate nothing.
 *
 * @param formattedValues the CSV fields of the first distinct values of a {@link Kind#REPEATED_TEXT} column
 */
record ParquetColumn(int index, Kind kind, boolean isUnsigned, Map<String, byte[]> formattedValues) {
    private static final int MAX_FORMATTED_VALUE_COUNT = 1 << 16;
    private static final int MAX_FORMATTED_VALUE_LENGTH = 256;

    enum Kind {
        INT32,
        INT64,
        TEXT,
        REPEATED_TEXT,
        OTHER
    }

    static ParquetColumn of(int index, SchemaNode.PrimitiveNode field, boolean isIdColumn) {
        LogicalType type = field.logicalType();
        boolean isInteger = type == null || type instanceof LogicalType.IntType;
        boolean isText = type == null || type instanceof LogicalType.StringType;
        Kind kind = Kind.OTHER;
        if (isInteger && field.type() == PhysicalType.INT32) {
            kind = Kind.INT32;
        } else if (isInteger && field.type() == PhysicalType.INT64) {
            kind = Kind.INT64;
        } else if (isText && field.type() == PhysicalType.BYTE_ARRAY) {
            kind = isIdColumn || type == null ? Kind.TEXT : Kind.REPEATED_TEXT;
        }
        return new ParquetColumn(
                index, kind, type instanceof LogicalType.IntType integer && !integer.isSigned(), new HashMap<>());
    }

    void appendValue(RowReader row, CsvBuffer csv) {
        if (row.isNull(index)) {
            csv.appendEmpty();
            return;
        }
        switch (kind) {
            case INT32 ->
                csv.appendInteger(isUnsigned ? Integer.toUnsignedLong(row.getInt(index)) : row.getInt(index), false);
            case INT64 -> csv.appendInteger(row.getLong(index), isUnsigned);
            case TEXT -> csv.appendText(row.getBinary(index));
            case REPEATED_TEXT -> appendRepeatedText(row, csv);
            case OTHER -> csv.appendText(formatValue(row.getValue(index)).getBytes(UTF_8));
        }
    }

    /** The reader returns one string per dictionary entry, but a new array for each row. */
    private void appendRepeatedText(RowReader row, CsvBuffer csv) {
        String value = row.getString(index);
        byte[] field = formattedValues.get(value);
        if (field != null) {
            csv.appendUnquoted(field, 0);
            return;
        }
        int start = csv.getLength();
        csv.appendText(row.getBinary(index));
        // Decoding replaces invalid UTF-8, which the node must see in order to refuse it.
        if (formattedValues.size() < MAX_FORMATTED_VALUE_COUNT
                && value.length() <= MAX_FORMATTED_VALUE_LENGTH
                && value.indexOf('\uFFFD') < 0) {
            formattedValues.put(value, csv.copyLastField(start));
        }
    }

    private static String formatValue(@Nullable Object value) {
        return switch (value) {
            case null -> "";
            case Double number -> formatFloatingPoint(number, 0x1p53);
            case Float number -> formatFloatingPoint(number, 0x1p24);
            // In CSV too, 25.0 is 25, and 25.00 stays.
            case BigDecimal number -> (number.scale() == 1 ? number.stripTrailingZeros() : number).toPlainString();
            case byte[] bytes -> new String(bytes, UTF_8);
            default -> value.toString();
        };
    }

    /**
     * pandas stores integers with missing values as floating-point numbers. From {@code exactLimit} on they may be rounded, and
     * keep the scientific notation that is refused for an ID.
     */
    private static String formatFloatingPoint(Number number, double exactLimit) {
        double value = number.doubleValue();
        if (Math.abs(value) >= exactLimit) {
            return number.toString().replace("E", "E+");
        }
        if (Double.isNaN(value)) {
            return "";
        }
        return value == Math.rint(value)
                ? Long.toString((long) value)
                : new BigDecimal(number.toString()).stripTrailingZeros().toPlainString();
    }
}
