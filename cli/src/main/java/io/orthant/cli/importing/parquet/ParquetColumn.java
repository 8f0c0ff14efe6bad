package io.orthant.cli.importing.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.RowReader;
import dev.hardwood.row.PqInterval;
import dev.hardwood.row.PqMap;
import dev.hardwood.row.PqStruct;
import dev.hardwood.schema.SchemaNode;
import io.orthant.client.api.TableColumns;
import io.orthant.server.ingest.format.ColumnSelection;
import io.orthant.server.ingest.format.EventTimes;
import io.orthant.server.ingest.format.RowMapping;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.Period;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Formats the values of a Parquet column. Integers and repeated text, the usual IDs and tags, allocate nothing.
 *
 * @param formattedValues the CSV fields of the first distinct values of a {@link Kind#REPEATED_TEXT} column
 */
record ParquetColumn(
        int index, Kind kind, boolean isUnsigned, boolean isIdColumn, Map<String, byte[]> formattedValues) {
    private static final int MAX_FORMATTED_VALUE_COUNT = 1 << 16;
    private static final int MAX_FORMATTED_VALUE_LENGTH = 256;

    enum Kind {
        INT32,
        INT64,
        TEXT,
        REPEATED_TEXT,
        /** A struct or a map, which is ignored but can mark a removal. */
        NESTED,
        /** A list of the values of a tag column. */
        LIST,
        FLOAT16,
        /** INT96 that gives a date. Spark and Hive store an instant in it, and other writers a local time too. */
        TIME_WITHOUT_ZONE,
        OTHER
    }

    /** @param createdBy the writer that the file names */
    static ParquetColumn of(int index, SchemaNode node, TableColumns columns, @Nullable String createdBy) {
        if (!(node instanceof SchemaNode.PrimitiveNode field)) {
            boolean isList = ParquetProjection.isTagList(node, columns);
            return new ParquetColumn(
                    index,
                    isList ? Kind.LIST : Kind.NESTED,
                    isList && isUnsigned(((SchemaNode.GroupNode) node).getListElement()),
                    false,
                    Map.of());
        }
        boolean isIdColumn = ColumnSelection.isIdColumn(columns, field.name());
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
        } else if (type instanceof LogicalType.Float16Type) {
            kind = Kind.FLOAT16;
        } else if (field.type() == PhysicalType.INT96
                && !String.valueOf(createdBy).startsWith("parquet-mr")
                && isDateColumn(field.name(), columns)) {
            kind = Kind.TIME_WITHOUT_ZONE;
        }
        return new ParquetColumn(index, kind, isUnsigned(field), isIdColumn, new HashMap<>());
    }

    private static boolean isUnsigned(@Nullable SchemaNode node) {
        return node instanceof SchemaNode.PrimitiveNode field
                && field.logicalType() instanceof LogicalType.IntType integer
                && !integer.isSigned();
    }

    private static boolean isDateColumn(String name, TableColumns columns) {
        if (columns.rules().tagTemplate() == null) {
            return false;
        }
        RowMapping mapping = new RowMapping(columns);
        return mapping.isDateColumn(mapping.findInput(name));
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
            case TEXT -> {
                if (isIdColumn) {
                    csv.appendTextId(row.getBinary(index));
                } else {
                    csv.appendText(row.getBinary(index));
                }
            }
            case REPEATED_TEXT -> appendRepeatedText(row, csv);
            case NESTED -> csv.appendText(formatNested(row.getValue(index)).getBytes(UTF_8));
            case LIST ->
                csv.appendText(row.getList(index).values().stream()
                        .map(this::formatValue)
                        .collect(Collectors.joining(RowMapping.ITEM_SEPARATOR))
                        .getBytes(UTF_8));
            case FLOAT16, TIME_WITHOUT_ZONE, OTHER ->
                csv.appendText(formatValue(row.getValue(index)).getBytes(UTF_8));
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

    /** Writes members as {@code {name=value}}, which a node reads as nested columns. */
    private String formatNested(@Nullable Object value) {
        StringJoiner members = new StringJoiner(",", "{", "}");
        switch (value) {
            case PqStruct struct -> {
                for (int fieldIndex = 0; fieldIndex < struct.getFieldCount(); fieldIndex++) {
                    members.add(struct.getFieldName(fieldIndex) + "=" + formatNested(struct.getValue(fieldIndex)));
                }
            }
            case PqMap map ->
                map.getEntries()
                        .forEach(entry ->
                                members.add(formatValue(entry.getKey()) + "=" + formatNested(entry.getValue())));
            case null, default -> {
                return formatValue(value);
            }
        }
        return members.toString();
    }

    private String formatValue(@Nullable Object value) {
        return switch (value) {
            case null -> "";
            case Integer number when isUnsigned -> Integer.toUnsignedString(number);
            case Long number when isUnsigned -> Long.toUnsignedString(number);
            case Instant time
            when kind == Kind.TIME_WITHOUT_ZONE ->
                LocalDateTime.ofInstant(time, ZoneOffset.UTC) + EventTimes.UNKNOWN_ZONE_SUFFIX;
            case Double number -> formatFloatingPoint(number, 0x1p53);
            case Float number -> formatFloatingPoint(number, kind == Kind.FLOAT16 ? 0x1p11 : 0x1p24);
            case PqInterval interval ->
                Period.of(0, Math.toIntExact(interval.months()), Math.toIntExact(interval.days()))
                        + Duration.ofMillis(interval.milliseconds()).toString().substring(1);
            case BigDecimal number
            when isIdColumn && number.stripTrailingZeros().scale() <= 0 ->
                number.toBigInteger().toString();
            // A node shortens the values of tag columns, but takes a column of tag names as written.
            case BigDecimal number -> (number.scale() == 1 ? number.stripTrailingZeros() : number).toPlainString();
            case byte[] bytes -> new String(bytes, UTF_8);
            default -> value.toString();
        };
    }

    /**
     * pandas stores integers with missing values as floating-point numbers. From {@code exactLimit} on they may be rounded, so
     * such an ID gets the scientific notation that a node refuses.
     */
    private String formatFloatingPoint(Number number, double exactLimit) {
        double value = number.doubleValue();
        if (Double.isNaN(value)) {
            return "";
        }
        if (isIdColumn && (Double.isInfinite(value) || (Math.abs(value) < exactLimit && value != Math.rint(value)))) {
            throw new IllegalArgumentException("the floating-point user ID " + number
                    + " is not an integer, so it may have been rounded; write the IDs as integers or as text");
        }
        if (isIdColumn && Math.abs(value) >= exactLimit) {
            return String.format(Locale.ROOT, "%.16E", value);
        }
        if (Math.abs(value) >= 0x1p63) {
            return number.toString().replace("E", "E+");
        }
        return value == Math.rint(value) && Math.abs(value) < exactLimit
                ? Long.toString((long) value)
                : new BigDecimal(number.toString()).stripTrailingZeros().toPlainString();
    }
}
