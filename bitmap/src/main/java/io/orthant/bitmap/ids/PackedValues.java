package io.orthant.bitmap.ids;

import io.orthant.bitmap.Decimals;

/**
 * The encoding of an update's values: a byte with their decimal places, a byte with their width, and then one signed little-endian
 * integer per ID. The width is fixed, so that cutting an update is a byte copy.
 */
final class PackedValues {
    private static final int HEADER_BYTES = 2;

    private PackedValues() {}

    /** Writes the length of the encoding, and then the encoding of the first {@code count} millionths. */
    static void writeValues(ByteSink sink, long[] values, int count) {
        int scale = 0;
        long lowest = 0;
        long highest = 0;
        for (int index = 0; index < count; index++) {
            if (!Decimals.isValid(values[index])) {
                throw new IllegalArgumentException("value " + Decimals.format(values[index]) + " is out of range");
            }
            scale = Decimals.findScale(values[index], scale);
            lowest = Math.min(lowest, values[index]);
            highest = Math.max(highest, values[index]);
        }
        long unit = Decimals.getUnit(scale);
        int width = Decimals.findWidth(lowest / unit, highest / unit);
        sink.writeVarint(HEADER_BYTES + (long) count * width);
        sink.writeByte(scale);
        sink.writeByte(width);
        for (int index = 0; index < count; index++) {
            long units = values[index] / unit;
            for (int shift = 0; shift < width * Byte.SIZE; shift += Byte.SIZE) {
                sink.writeByte((int) (units >> shift));
            }
        }
    }

    /** Like {@link #writeValues}, for {@code count} values from {@code fromIndex} on of the encoding at {@code offset}. */
    static void copyValues(ByteSink sink, byte[] bytes, int offset, int fromIndex, int count) {
        int width = bytes[offset + 1];
        sink.writeVarint(HEADER_BYTES + (long) count * width);
        sink.writeBytes(bytes, offset, HEADER_BYTES);
        sink.writeBytes(bytes, offset + HEADER_BYTES + fromIndex * width, count * width);
    }

    /** Returns the bytes that {@code count} values of the encoding at {@code offset} take. */
    static long measureValues(byte[] bytes, int offset, long count) {
        return HEADER_BYTES + count * bytes[offset + 1];
    }

    /** Returns millionths. */
    static long getValue(byte[] bytes, int offset, int index) {
        return getUnits(bytes, offset, index) * Decimals.getUnit(bytes[offset]);
    }

    /** Returns whether the {@code length} bytes at {@code offset} encode {@code count} valid values. */
    static boolean isValid(byte[] bytes, int offset, int length, long count) {
        int scale = bytes[offset];
        int width = bytes[offset + 1];
        if (scale < 0
                || scale > Decimals.MAX_SCALE
                || Integer.bitCount(width) != 1
                || width > Long.BYTES
                || length != HEADER_BYTES + count * width) {
            return false;
        }
        long maxUnits = Decimals.MAX_VALUE / Decimals.getUnit(scale);
        for (int index = 0; width == Long.BYTES && index < count; index++) {
            long units = getUnits(bytes, offset, index);
            if (units < -maxUnits || units > maxUnits) {
                return false;
            }
        }
        return true;
    }

    private static long getUnits(byte[] bytes, int offset, int index) {
        int width = bytes[offset + 1];
        int start = offset + HEADER_BYTES + index * width;
        long units = bytes[start + width - 1];
        for (int position = start + width - 2; position >= start; position--) {
            units = units << Byte.SIZE | Byte.toUnsignedInt(bytes[position]);
        }
        return units;
    }
}
