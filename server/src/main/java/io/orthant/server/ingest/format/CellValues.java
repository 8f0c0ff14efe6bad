package io.orthant.server.ingest.format;

import java.math.BigDecimal;
import java.nio.CharBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Gives each value of a column one spelling, and finds cells that hold several values. Cells are nonempty and without padding. */
final class CellValues {
    /** A date in any order, a time of midnight, and an optional offset and name of a zone. */
    private static final Pattern MIDNIGHT = Pattern.compile("([0-9]{1,4}([-/.])[0-9]{1,2}\\2[0-9]{1,4})[T ]"
            + "(0?0:00(:00([.,]0+)?)?(?! ?PM)|12:00(:00(\\.0+)?)? ?AM)"
            + "( ?[+-][0-9]{2}(:?[0-9]{2})?)?( ?\\[?[A-Z][\\w/+-]*]?)?");

    /** As Java, Python and spreadsheets print a large or small number. A code such as {@code 1e5} does not match. */
    private static final Pattern SCIENTIFIC =
            Pattern.compile("-?[0-9](\\.[0-9]+[eE][+-]?|[eE][+-])[01]?[0-9]|0E-[0-9]+");

    /** Quoted items with a comma between them. */
    private static final Pattern QUOTED_ITEMS = Pattern.compile("(?s)([\"']).*?\\1\\h*,\\h*\\1.*\\1");

    private static final String OPENING_BRACKETS = "[{(";
    private static final String CLOSING_BRACKETS = "]})";

    private CellValues() {}

    /** Returns the spelling of a value in a tag. */
    static String normalizeValue(String value) {
        if (value.charAt(0) != '-' && !isDigit(value.charAt(0))) {
            return value;
        }
        String plainNumber = expandExponent(value.toCharArray(), 0, value.length());
        String plain = plainNumber == null ? value : plainNumber;
        String shortened = plain.substring(0, findValueEnd(plain.toCharArray(), 0, plain.length()));
        return shortened.equals("-0") && !plain.equals("-0") ? "0" : shortened;
    }

    /** Returns the end of the value without a fraction of zeros or a time of midnight, which a column's type adds to it. */
    static int findValueEnd(char[] buffer, int start, int end) {
        int integerEnd = findIntegerEnd(buffer, start, end);
        if (integerEnd == start || integerEnd == end) {
            return end;
        }
        // Before three digits, a comma separates thousands.
        boolean hasDecimalSeparator =
                buffer[integerEnd] == '.' || (buffer[integerEnd] == ',' && end - integerEnd != ",000".length());
        if (hasDecimalSeparator && hasOnlyZeros(buffer, integerEnd + 1, end)) {
            return integerEnd;
        }
        if (end - start < "1/8/27 0:00".length() || !hasZeroMinutes(buffer, integerEnd, end)) {
            return end;
        }
        Matcher midnight = MIDNIGHT.matcher(CharBuffer.wrap(buffer, start, end - start));
        return midnight.matches() ? start + midnight.end(1) : end;
    }

    /** Spares most times the pattern. */
    private static boolean hasZeroMinutes(char[] buffer, int start, int end) {
        int index = start;
        while (index < end && buffer[index] != ':') {
            index++;
        }
        return index + 2 < end && buffer[index + 1] == '0' && buffer[index + 2] == '0';
    }

    /** Returns a number in scientific notation in plain digits, and null for any other value. */
    static @Nullable String expandExponent(char[] buffer, int start, int end) {
        // The position of the exponent spares most values the pattern.
        boolean mayHaveExponent = false;
        for (int index = Math.max(start + 1, end - "E+00".length()); index < end - 1; index++) {
            mayHaveExponent |= buffer[index] == 'E' || buffer[index] == 'e';
        }
        return mayHaveExponent && findIntegerEnd(buffer, start, end) > start && matches(SCIENTIFIC, buffer, start, end)
                ? new BigDecimal(buffer, start, end - start)
                        .stripTrailingZeros()
                        .toPlainString()
                : null;
    }

    /** Returns the end of the signed digits at {@code start}, or {@code start} if there are none. */
    private static int findIntegerEnd(char[] buffer, int start, int end) {
        int digitStart = buffer[start] == '-' ? start + 1 : start;
        int index = digitStart;
        while (index < end && isDigit(buffer[index])) {
            index++;
        }
        return index == digitStart ? start : index;
    }

    /** Returns whether a value that ends at {@code valueEnd}, such as {@code 25.000}, would be thousands in a locale with a decimal comma. */
    static boolean couldBeThousands(char[] buffer, int start, int valueEnd, int end) {
        int digitStart = buffer[start] == '-' ? start + 1 : start;
        return end - valueEnd == ".000".length()
                && buffer[valueEnd] == '.'
                && valueEnd - digitStart <= 3
                && buffer[digitStart] != '0';
    }

    /**
     * Returns whether the cell is a list, set or map as programs and databases print them: brackets around the whole cell, and
     * nothing, a comma or a quoted item inside. Text such as {@code [draft] sale}, {@code [unknown]} or {@code (18, 25]} is none.
     */
    static boolean isCollection(char[] buffer, int start, int end) {
        if (isQuote(buffer[start])) {
            return buffer[end - 1] == buffer[start] && matches(QUOTED_ITEMS, buffer, start, end);
        }
        int bracketIndex = OPENING_BRACKETS.indexOf(buffer[start]);
        if (bracketIndex < 0 || buffer[end - 1] != CLOSING_BRACKETS.charAt(bracketIndex)) {
            return false;
        }
        String content = new String(buffer, start + 1, end - start - 2).strip();
        if (!content.isEmpty() && isQuote(content.charAt(0))) {
            return true;
        }
        // Parentheses enclose remarks and intervals more often than lists.
        return buffer[start] != '('
                && (content.isEmpty() || content.contains(","))
                && isBalanced(content, buffer[start], buffer[end - 1]);
    }

    private static boolean isBalanced(String text, char opening, char closing) {
        int depth = 0;
        for (int index = 0; index < text.length() && depth >= 0; index++) {
            depth += text.charAt(index) == opening ? 1 : text.charAt(index) == closing ? -1 : 0;
        }
        return depth == 0;
    }

    private static boolean hasOnlyZeros(char[] buffer, int start, int end) {
        int index = start;
        while (index < end && buffer[index] == '0') {
            index++;
        }
        return index == end && start < end;
    }

    private static boolean matches(Pattern pattern, char[] buffer, int start, int end) {
        return pattern.matcher(CharBuffer.wrap(buffer, start, end - start)).matches();
    }

    private static boolean isQuote(char character) {
        return character == '"' || character == '\'';
    }

    private static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }
}
