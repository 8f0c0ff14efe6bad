package io.orthant.server.ingest.format;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.server.ingest.batch.InvalidImportException;
import java.nio.CharBuffer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the cells of a table that an export has changed: missing values, rounded numbers, escapes and lists. */
final class CellCheck {
    /** What the decoder substitutes for bytes that are not UTF-8. Finding it in a field gives the exact line. */
    private static final char REPLACEMENT_CHARACTER = '\uFFFD';

    private static final String NOT_UTF8 = "is not valid UTF-8; save the file as UTF-8";

    /** An integer that passed through a floating-point column and is short enough to have stayed exact. */
    private static final Pattern EXACT_DECIMAL = Pattern.compile("[0-9]{1,15}\\.0");

    private static final Pattern SCIENTIFIC = Pattern.compile("[0-9]+([.,][0-9]+)?[eE][+-]?[0-9]+");

    /** What databases, data frames and spreadsheets write for a missing value. NA and None are ordinary tags too often. */
    private static final Pattern NULL_MARKER =
            Pattern.compile("\\\\{1,2}N|NULL|null|NaN|<NA>|#N/A|#REF!|#VALUE!|#NAME\\?|#DIV/0!|#NUM!|#NULL!");

    /** What programs print for a missing value. Among tags, these are ordinary words too often. */
    private static final Pattern MISSING_WORD = Pattern.compile(
            "undefined|None|Null|nil|nan|NA|N/A|n/a|NaT|[(<](null|NULL|nil|none)[)>]|\\[object Object]");

    /** A spreadsheet's text, as in ="007" and '007, or a program's literal, as in b'x', 'x', UUID('x') and ObjectId("x"). */
    private static final Pattern WRAPPED_ID = Pattern.compile(
            "(?s)=\".*\"|'[-+=0-9].*|[bu]?'.+'|[A-Za-z][\\w.]*\\((['\"]).*\\1\\)|(Some|Optional)[(\\[].*[)\\]]");

    /** As a spreadsheet or a floating-point column rounds a long number. Hexadecimal IDs such as 12e45 do not match. */
    private static final Pattern ROUNDED_NUMBER = Pattern.compile("-?[0-9]([.,][0-9]+[eE]\\+?|[eE]\\+)[0-9]+");

    private static final Pattern WHOLE_DECIMAL = Pattern.compile("-?[0-9]+\\.0+");

    /** The last line of the output of psql and sqlcmd. */
    private static final Pattern ROW_COUNT_FOOTER = Pattern.compile("\\([0-9]+ rows?( affected)?\\)");

    private static final String QUOTING_REMEDY = "if that is the ID, quote it under the header user_id";

    private static final String IS_COLLECTION =
            "is a list or a map, but a cell holds one value; write one row per value";

    private static final String LOST_DIGITS = "is in scientific notation, so a spreadsheet has probably dropped digits;"
            + " export the IDs again from their source, with the column formatted as text";

    private final TableLayout layout;
    private final TableUsage usage;
    private final RepeatedHeaderCheck repeatedHeader;

    CellCheck(TableLayout layout, TableUsage usage, RepeatedHeaderCheck repeatedHeader) {
        this.layout = layout;
        this.usage = usage;
        this.repeatedHeader = repeatedHeader;
    }

    /** {@code #N/A} is how a spreadsheet writes a missing value. */
    static boolean isFormulaError(char[] buffer, int start, int end) {
        return buffer[start] == '#' && !"#N/A".contentEquals(CharBuffer.wrap(buffer, start, end - start));
    }

    static boolean isWholeDecimal(String value) {
        return value.endsWith("0")
                && value.indexOf('.') > 0
                && WHOLE_DECIMAL.matcher(value).matches();
    }

    static boolean isNullMarker(CharSequence value) {
        // The first character spares most values the pattern.
        return !value.isEmpty()
                && canStartNullMarker(value.charAt(0))
                && NULL_MARKER.matcher(value).matches();
    }

    /** Returns whether a cell that can only hold a number, a time or an ID stands for none. A failed formula does not. */
    static boolean isMissingValue(String value) {
        return MISSING_WORD.matcher(value).matches()
                || (isNullMarker(value) && !isFormulaError(value.toCharArray(), 0, value.length()));
    }

    /** Spares most IDs the patterns of {@link #isMissingValue} and {@link #isWrappedId}. */
    static boolean mayStandForNoId(char first, char last) {
        return first == 'N'
                || first == 'n'
                || first == '\''
                || last == '\''
                || last == '"'
                || last == ')'
                || last == ']'
                || last == '>'
                || (first == 'u' && last == 'd');
    }

    static boolean isWrappedId(String value) {
        return WRAPPED_ID.matcher(value).matches();
    }

    static boolean canStartNullMarker(char character) {
        return character == '\\' || character == 'N' || character == 'n' || character == '<' || character == '#';
    }

    /** Returns why the characters may not be the tag that the writer of the table meant, or null. */
    @Nullable
    String findTagProblem(char[] buffer, int start, int end, boolean isQuoted) {
        if (!isQuoted && isNullMarker(CharBuffer.wrap(buffer, start, end - start))) {
            return "stands for a missing value; delete the row, or quote the tag if that is its name";
        }
        if (CellValues.isCollection(buffer, start, end)) {
            return IS_COLLECTION;
        }
        for (int index = start; index < end; index++) {
            if (buffer[index] == REPLACEMENT_CHARACTER) {
                return NOT_UTF8;
            }
            String escape = index > start && buffer[index - 1] == '\\' ? describeEscape(buffer[index], isQuoted) : null;
            if (escape != null) {
                return escape + "; write the tag without quotes in a comma-separated file, or name it in the request";
            }
        }
        return null;
    }

    /** Returns why a backslash before {@code character} may be an escape that the writer of the table added, or null. */
    private @Nullable String describeEscape(char character, boolean isQuoted) {
        if (layout.isGenerated()) {
            return null;
        }
        boolean isTabSeparated = layout.separator() == '\t' && !layout.isVerbatim();
        if (character == '\\' && (isQuoted || isTabSeparated)) {
            return "has two backslashes in a row, which PostgreSQL, MySQL and Spark write for one";
        }
        // One column shows no separator.
        boolean mayBeTabSeparated = isTabSeparated || layout.columnNames().size() == 1;
        return (character == '\'' || character == '"') && !isQuoted && mayBeTabSeparated
                ? "has a backslash before a quote, which ClickHouse and Hive add in tab-separated files"
                : null;
    }

    /** Parses an integer ID that is not at most 19 plain digits, such as {@code 12.0}. */
    static long parseUnusualUserId(String userIdText) throws InvalidImportException {
        if (userIdText.isEmpty()) {
            throw new InvalidImportException("user_id is empty");
        }
        if (EXACT_DECIMAL.matcher(userIdText).matches()) {
            return Long.parseLong(userIdText, 0, userIdText.length() - ".0".length(), 10);
        }
        String cause = "is not a non-negative integer in plain digits";
        if (userIdText.chars().allMatch(character -> character >= '0' && character <= '9')) {
            try {
                return Long.parseLong(userIdText);
            } catch (NumberFormatException e) {
                cause = "is above the largest ID, " + Long.MAX_VALUE;
            }
        } else if (userIdText.indexOf(REPLACEMENT_CHARACTER) >= 0) {
            cause = NOT_UTF8;
        } else if (SCIENTIFIC.matcher(userIdText).matches()) {
            cause = LOST_DIGITS;
        }
        throw new InvalidImportException("user_id " + TagNames.describe(userIdText) + " " + cause);
    }

    /** Returns why {@code userIdText} may not be the ID that the writer of the table meant, or null. */
    @Nullable
    String findStringIdProblem(String userIdText, boolean isUserIdQuoted) {
        if (userIdText.indexOf(REPLACEMENT_CHARACTER) >= 0) {
            return NOT_UTF8;
        }
        if (repeatedHeader.isHeader(userIdText, isUserIdQuoted)) {
            return "looks like a header among the rows, as in concatenated or sorted files; keep one header, in the first"
                    + " line, or, " + QUOTING_REMEDY;
        }
        if (!isUserIdQuoted && isNullMarker(userIdText)) {
            return "stands for a missing value; delete the row or, " + QUOTING_REMEDY;
        }
        if (!isUserIdQuoted
                && (userIdText.indexOf('+') >= 0 || userIdText.indexOf('.') >= 0)
                && ROUNDED_NUMBER.matcher(userIdText).matches()) {
            return LOST_DIGITS;
        }
        if (usage == TableUsage.ID_IMPORT && layout.isVerbatim()) {
            return null;
        }
        if (mayStandForNoId(userIdText.charAt(0), userIdText.charAt(userIdText.length() - 1))) {
            if (!isUserIdQuoted && isMissingValue(userIdText)) {
                return "stands for a missing value; delete the row or, " + QUOTING_REMEDY;
            }
            // A writer must quote a field with quotes, so that states nothing.
            boolean hasQuotes = userIdText.indexOf('"') >= 0;
            if ((!isUserIdQuoted || hasQuotes) && isWrappedId(userIdText)) {
                return "wraps an ID in the syntax of a spreadsheet or a program; write the ID alone or, "
                        + (hasQuotes ? "if that is the ID, import a list with the format ids" : QUOTING_REMEDY);
            }
        }
        if (userIdText.indexOf(',') >= 0 && CellValues.isCollection(userIdText.toCharArray(), 0, userIdText.length())) {
            return IS_COLLECTION;
        }
        if (!isUserIdQuoted && isWholeDecimal(userIdText)) {
            return "could be an integer that passed through a decimal or floating-point column; export the IDs as integers or as"
                    + " text or, " + QUOTING_REMEDY;
        }
        if (!isUserIdQuoted
                && userIdText.startsWith("(")
                && ROW_COUNT_FOOTER.matcher(userIdText).matches()) {
            return "looks like the row count that a database client appends; delete the line or, " + QUOTING_REMEDY;
        }
        for (int index = userIdText.indexOf('\\');
                index >= 0 && index + 1 < userIdText.length();
                index = userIdText.indexOf('\\', index + 1)) {
            String escape = describeEscape(userIdText.charAt(index + 1), isUserIdQuoted);
            if (escape != null) {
                return escape + "; export the table as CSV without escapes, or list the IDs with the format ids";
            }
        }
        return null;
    }
}
