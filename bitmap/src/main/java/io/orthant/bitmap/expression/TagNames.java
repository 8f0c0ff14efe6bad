package io.orthant.bitmap.expression;

import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Normalization, validation, order and quoting of tag names. */
public final class TagNames {
    public static final int MAX_UTF8_BYTES = 256;

    /** Code point order, which equals the byte order of UTF-8, unlike {@link String#compareTo}. */
    public static final Comparator<String> ORDER = TagNames::compare;

    /** NFC composes at most 4 code points into one; longer input is refused before the superlinear normalization. */
    private static final int MAX_UNNORMALIZED_CHARS = 4 * MAX_UTF8_BYTES;

    /** Enough to recognize a value in an error message. */
    private static final int MAX_DESCRIBED_CODE_POINTS = 60;

    /** Spreadsheets and word processors insert these, and they look like the space that a user then types in a query. */
    private static final Pattern NO_BREAK_SPACE = Pattern.compile("[\\u00A0\\u2007\\u202F]");

    private TagNames() {}

    /**
     * Returns the NFC form of {@code name}, with a plain space for each no-break space.
     *
     * @throws IllegalArgumentException if it is not a valid tag name; the message names the value and the rule
     */
    public static String normalize(String name) {
        String normalized = normalizePrefix(name);
        if (normalized.isEmpty()) {
            throw new IllegalArgumentException("tag name is empty");
        }
        if (isSpace(normalized.charAt(0)) || isSpace(normalized.charAt(normalized.length() - 1))) {
            throw createError(name, "starts or ends with a space");
        }
        return normalized;
    }

    /** Like {@link #normalize}, but a prefix may be empty or end with a space. */
    public static String normalizePrefix(String prefix) {
        if (prefix.length() <= MAX_UTF8_BYTES && isPrintableAscii(prefix)) {
            return prefix;
        }
        if (prefix.length() <= MAX_UNNORMALIZED_CHARS) {
            prefix.codePoints().forEach(codePoint -> {
                int type = Character.getType(codePoint);
                if (type == Character.CONTROL || type == Character.SURROGATE) {
                    String kind = type == Character.CONTROL ? "control character" : "unpaired surrogate";
                    throw createError(prefix, String.format("contains the %s U+%04X", kind, codePoint));
                }
            });
            String normalized = NO_BREAK_SPACE
                    .matcher(Normalizer.normalize(prefix, Normalizer.Form.NFC))
                    .replaceAll(" ");
            if (normalized.getBytes(StandardCharsets.UTF_8).length <= MAX_UTF8_BYTES) {
                return normalized;
            }
        }
        throw createError(prefix, "is longer than " + MAX_UTF8_BYTES + " UTF-8 bytes");
    }

    /** Throws {@link IllegalArgumentException} unless an {@code assign} may have this normalized prefix and tag. */
    public static void checkAssignment(String prefix, @Nullable String tag) {
        if (prefix.isEmpty()) {
            throw new IllegalArgumentException(
                    "the prefix is empty, which would remove the users from every other tag");
        }
        if (tag != null && !tag.startsWith(prefix)) {
            throw new IllegalArgumentException(
                    "the tag " + describe(tag) + " does not start with the prefix " + describe(prefix));
        }
    }

    /** Returns {@code name} as it is written in an expression: bare if possible, otherwise in double quotes. */
    public static String quote(String name) {
        if (!name.isEmpty() && name.codePoints().allMatch(Lexer::isBareCharacter) && Lexer.findKeyword(name) == null) {
            return name;
        }
        return '"' + name.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
    }

    /** Returns arbitrary user text in quotes for an error message: truncated, and with unprintable characters escaped. */
    public static String describe(String text) {
        StringBuilder result = new StringBuilder("\"");
        text.codePoints().limit(MAX_DESCRIBED_CODE_POINTS).forEach(codePoint -> {
            int type = Character.getType(codePoint);
            if (type == Character.CONTROL || type == Character.SURROGATE || type == Character.FORMAT) {
                result.append(String.format("\\u%04X", codePoint));
            } else {
                result.appendCodePoint(codePoint);
            }
        });
        boolean truncated = text.codePointCount(0, text.length()) > MAX_DESCRIBED_CODE_POINTS;
        return result.append(truncated ? "...\"" : "\"").toString();
    }

    /** Compares by code point. */
    public static int compare(String left, String right) {
        int commonLength = Math.min(left.length(), right.length());
        for (int index = 0; index < commonLength; index++) {
            if (left.charAt(index) != right.charAt(index)) {
                return Integer.compare(left.codePointAt(index), right.codePointAt(index));
            }
        }
        return Integer.compare(left.length(), right.length());
    }

    /** Compares UTF-8 names: runs of ASCII digits as numbers, so that 08 equals 8, and all else by code point. */
    public static int compareNaturally(byte[] left, byte[] right) {
        int leftIndex = 0;
        int rightIndex = 0;
        while (leftIndex < left.length && rightIndex < right.length) {
            int order;
            if (isDigit(left[leftIndex]) && isDigit(right[rightIndex])) {
                int leftStart = skipDigits(left, leftIndex, '0');
                int rightStart = skipDigits(right, rightIndex, '0');
                leftIndex = skipDigits(left, leftStart, '9');
                rightIndex = skipDigits(right, rightStart, '9');
                int lengthDifference = (leftIndex - leftStart) - (rightIndex - rightStart);
                order = lengthDifference != 0
                        ? lengthDifference
                        : Arrays.compare(left, leftStart, leftIndex, right, rightStart, rightIndex);
            } else {
                order = Byte.compareUnsigned(left[leftIndex++], right[rightIndex++]);
            }
            if (order != 0) {
                return order;
            }
        }
        return (left.length - leftIndex) - (right.length - rightIndex);
    }

    static int compareNaturally(String left, String right) {
        return compareNaturally(left.getBytes(StandardCharsets.UTF_8), right.getBytes(StandardCharsets.UTF_8));
    }

    static boolean isDigit(int character) {
        return character >= '0' && character <= '9';
    }

    static int skipDigits(byte[] name, int from, char maxDigit) {
        int index = from;
        while (index < name.length && name[index] >= '0' && name[index] <= maxDigit) {
            index++;
        }
        return index;
    }

    /** Includes the no-break spaces, which {@link Character#isWhitespace} leaves out. */
    static boolean isSpace(int codePoint) {
        return Character.isWhitespace(codePoint) || Character.isSpaceChar(codePoint);
    }

    private static boolean isPrintableAscii(String text) {
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character < ' ' || character > '~') {
                return false;
            }
        }
        return true;
    }

    private static IllegalArgumentException createError(String name, String problem) {
        return new IllegalArgumentException("tag name " + describe(name) + " " + problem);
    }
}
