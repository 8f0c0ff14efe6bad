package io.orthant.bitmap;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.regex.Pattern;

/** The values of members: exact decimals with up to 6 places and an absolute value below 10^12, held as millionths in a long. */
public final class Decimals {
    public static final int MAX_SCALE = 6;

    /** The value of a member that was added without one. */
    public static final long ONE = 1_000_000;

    public static final long MAX_VALUE = 999_999_999_999_999_999L;

    /** Stands for the value of a user who is no member. */
    public static final long NO_VALUE = Long.MIN_VALUE;

    /** Bounds the digits and the exponent, since the time of {@link BigDecimal} grows faster than either. */
    private static final Pattern NUMBER =
            Pattern.compile("[-+]?([0-9]{1,60}(\\.[0-9]{0,60})?|\\.[0-9]{1,60})([eE][-+]?[0-9]{1,3})?");

    private static final BigDecimal MAX_DECIMAL = BigDecimal.valueOf(MAX_VALUE, MAX_SCALE);
    private static final long[] UNITS = {1_000_000, 100_000, 10_000, 1000, 100, 10, 1};

    private Decimals() {}

    public static boolean isValid(long millionths) {
        return millionths >= -MAX_VALUE && millionths <= MAX_VALUE;
    }

    /** Returns whether {@code text} is a number in ASCII digits, of any precision and size. */
    public static boolean isNumber(String text) {
        return NUMBER.matcher(text).matches();
    }

    /** Returns the millionths of {@code text}. The message of the {@link IllegalArgumentException} is a predicate, such as "is not a number". */
    public static long parse(String text) {
        if (!isNumber(text)) {
            throw new IllegalArgumentException("is not a number such as 42 or -19.99");
        }
        return toMillionths(new BigDecimal(text));
    }

    /** Like {@link #parse}. */
    public static long toMillionths(BigDecimal value) {
        if (value.abs().compareTo(MAX_DECIMAL) > 0) {
            throw new IllegalArgumentException("is out of range; the absolute value must be below 10^12");
        }
        BigDecimal stripped = value.stripTrailingZeros();
        if (stripped.scale() > MAX_SCALE) {
            throw new IllegalArgumentException("has more than " + MAX_SCALE + " decimal places");
        }
        return stripped.movePointRight(MAX_SCALE).longValueExact();
    }

    /** Returns a decimal without an exponent or trailing zeros. */
    public static String format(long millionths) {
        return format(BigInteger.valueOf(millionths));
    }

    /** Like the other, for a sum. */
    public static String format(BigInteger millionths) {
        return new BigDecimal(millionths, MAX_SCALE).stripTrailingZeros().toPlainString();
    }

    /** Returns the millionths of the last place of a decimal with {@code scale} places. */
    public static long getUnit(int scale) {
        return UNITS[scale];
    }

    /** Returns the fewest places, and at least {@code minScale}, that hold a value. */
    public static int findScale(long millionths, int minScale) {
        int scale = minScale;
        while (millionths % UNITS[scale] != 0) {
            scale++;
        }
        return scale;
    }

    /** Returns the fewest bytes, 1, 2, 4 or 8, that hold the signed integers from {@code lowest} through {@code highest}. */
    public static int findWidth(long lowest, long highest) {
        long magnitude = (lowest ^ (lowest >> 63)) | (highest ^ (highest >> 63));
        return magnitude <= Byte.MAX_VALUE
                ? Byte.BYTES
                : magnitude <= Short.MAX_VALUE
                        ? Short.BYTES
                        : magnitude <= Integer.MAX_VALUE ? Integer.BYTES : Long.BYTES;
    }
}
