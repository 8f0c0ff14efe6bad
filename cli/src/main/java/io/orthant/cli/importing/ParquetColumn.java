package io.orthant.cli.importing;

import dev.hardwood.Validity;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.LogicalType.DateType;
import dev.hardwood.metadata.LogicalType.DecimalType;
import dev.hardwood.metadata.LogicalType.Float16Type;
import dev.hardwood.metadata.LogicalType.IntType;
import dev.hardwood.metadata.LogicalType.TimeType;
import dev.hardwood.metadata.LogicalType.TimestampType;
import dev.hardwood.metadata.LogicalType.UuidType;
import dev.hardwood.reader.BinaryValues;
import dev.hardwood.reader.ColumnReader;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.JulianFields;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One batch of a scalar Parquet column. Integers and text, the usual IDs and tags, are formatted without allocation. */
final class ParquetColumn {
    private final Validity validity;
    private final @Nullable LogicalType type;

    // One of these three holds the values.
    private long @Nullable [] integers;
    private @Nullable BinaryValues texts;
    private IntFunction<String> formatter = _ -> "";

    ParquetColumn(ColumnReader batch) {
        validity = batch.getLeafValidity();
        type = batch.getColumnSchema().logicalType();
        switch (batch.getColumnSchema().type()) {
            case INT32 -> {
                int[] values = batch.getInts();
                long mask = isUnsigned() ? 0xFFFF_FFFFL : -1;
                long[] widened = new long[values.length];
                Arrays.setAll(widened, row -> values[row] & mask);
                setIntegers(widened);
            }
            case INT64 -> setIntegers(batch.getLongs());
            case BOOLEAN -> {
                boolean[] values = batch.getBooleans();
                formatter = row -> Boolean.toString(values[row]);
            }
            case FLOAT -> setFloats(batch.getFloats());
            case DOUBLE -> {
                double[] values = batch.getDoubles();
                formatter = row -> formatFloatingPoint(values[row], 0x1p53);
            }
            case INT96 -> {
                BinaryValues values = batch.getBinaryValues();
                formatter = row -> formatLegacyTimestamp(ByteBuffer.wrap(values.getBinary(row)));
            }
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> setBinaries(batch);
        }
    }

    void appendValue(int row, CsvBuffer csv) {
        if (validity.isNull(row)) {
            csv.appendEmpty();
        } else if (integers != null) {
            csv.appendInteger(integers[row], isUnsigned());
        } else if (texts != null) {
            csv.appendText(texts.buffer(row), texts.start(row), texts.end(row));
        } else {
            csv.appendFormatted(formatter.apply(row));
        }
    }

    private boolean isUnsigned() {
        return type instanceof IntType integer && !integer.isSigned();
    }

    private void setIntegers(long[] values) {
        if (type instanceof DecimalType decimal) {
            formatter = row -> BigDecimal.valueOf(values[row], decimal.scale()).toPlainString();
        } else if (type instanceof DateType) {
            formatter = row -> LocalDate.ofEpochDay(values[row]).toString();
        } else if (type instanceof TimeType time) {
            formatter = row -> LocalTime.MIDNIGHT
                    .plus(values[row], toChronoUnit(time.unit()))
                    .toString();
        } else if (type instanceof TimestampType timestamp) {
            formatter = row -> {
                Instant instant = Instant.EPOCH.plus(values[row], toChronoUnit(timestamp.unit()));
                return (timestamp.isAdjustedToUTC() ? instant : LocalDateTime.ofInstant(instant, ZoneOffset.UTC))
                        .toString();
            };
        } else {
            integers = values;
        }
    }

    private void setFloats(float[] values) {

        formatter = row -> formatFloatingPoint(values[row], 0x1p24);
    }

    private void setBinaries(ColumnReader batch) {
        if (type instanceof Float16Type) {
            setFloats(batch.getFloats());
            return;
        }
        BinaryValues values = batch.getBinaryValues();
        if (type instanceof DecimalType decimal) {
            formatter = row -> new BigDecimal(new BigInteger(values.getBinary(row)), decimal.scale()).toPlainString();
        } else if (type instanceof UuidType) {
            formatter = row -> {
                ByteBuffer bytes = ByteBuffer.wrap(values.getBinary(row));
                return new UUID(bytes.getLong(), bytes.getLong()).toString();
            };
        } else {
            texts = values;
        }
    }

    private static ChronoUnit toChronoUnit(LogicalType.TimeUnit unit) {
        return ChronoUnit.valueOf(unit.name());
    }

    /** Spark's INT96 holds the nanoseconds of the day, and the Julian day. */
    private static String formatLegacyTimestamp(ByteBuffer bytes) {
        long nanosOfDay = bytes.order(ByteOrder.LITTLE_ENDIAN).getLong();
        LocalDate day = LocalDate.EPOCH.with(JulianFields.JULIAN_DAY, bytes.getInt());
        return day.atStartOfDay()
                .plusNanos(nanosOfDay)
                .toInstant(ZoneOffset.UTC)
                .toString();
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
