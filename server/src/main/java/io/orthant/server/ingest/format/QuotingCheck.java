package io.orthant.server.ingest.format;

import io.orthant.client.api.IdType;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds rows that are valid CSV but mean something else in another dialect. The text formats of PostgreSQL and MySQL have no
 * quoting, so two quotes in their data would enclose other fields and rows. Spark escapes a quote with a backslash.
 */
final class QuotingCheck {
    private static final Pattern USER_ID = Pattern.compile("\\h*[0-9]+(\\.0)?\\h*");

    private final TableLayout layout;
    private final int lastUsedColumn;
    private boolean hasBackslashBeforeClosingQuote;
    private boolean hasEscapedQuote;
    private boolean enclosesRows;

    QuotingCheck(TableLayout layout) {
        this.layout = layout;
        lastUsedColumn = layout.getLastUsedColumn();
    }

    void beginRow() {
        hasBackslashBeforeClosingQuote = false;
        hasEscapedQuote = false;
        enclosesRows = false;
    }

    void addField(int column, char[] buffer, int start, int end, boolean isQuoted) {
        if (!isQuoted) {
            hasEscapedQuote |= hasBackslashBeforeClosingQuote && new String(buffer, start, end - start).contains("\"");
            return;
        }
        hasBackslashBeforeClosingQuote |= end > start && buffer[end - 1] == '\\';
        if (layout.hasQuotedHeader()) {
            return;
        }
        boolean hasSeparator = false;
        boolean hasLineEnd = false;
        for (int index = start; index < end; index++) {
            hasSeparator |= buffer[index] == layout.separator();
            hasLineEnd |= buffer[index] == '\n' || buffer[index] == '\r';
        }
        if (hasLineEnd && hasSeparator) {
            enclosesRows |= isSequenceOfRows(new String(buffer, start, end - start), column);
        }
    }

    /** Returns why the row is ambiguous, or null if it is not. */
    @Nullable
    String findAmbiguity() {
        if (hasEscapedQuote) {
            return "malformed quoting: a quote after a backslash could end its field or belong to it";
        }
        return enclosesRows
                ? "a pair of quotes encloses what looks like other rows, as in a text export that has no quoting; export"
                        + " the table as CSV. If it is CSV, quote the names in its header"
                : null;
    }

    /** Returns whether each line of a quoted field would be part of a valid row if the quotes were ordinary characters. */
    private boolean isSequenceOfRows(String field, int column) {
        List<String> lines =
                ('"' + field + '"').lines().filter(line -> !line.isBlank()).toList();
        for (int index = 0; index < lines.size(); index++) {
            String[] values = lines.get(index).split("\\" + layout.separator(), -1);
            int firstColumn = index == 0 ? column : 0;
            int fieldCount = firstColumn + values.length;
            int userIdIndex = layout.userIdColumn() - firstColumn;
            // The last line continues after the closing quote.
            boolean isTooShort = fieldCount <= lastUsedColumn && index + 1 < lines.size();
            boolean hasInvalidUserId = userIdIndex >= 0
                    && userIdIndex < values.length
                    && (layout.idType() == IdType.STRING
                            ? values[userIdIndex].isBlank()
                            : !USER_ID.matcher(values[userIdIndex]).matches());
            if (isTooShort
                    || hasInvalidUserId
                    || fieldCount > layout.columnNames().size()) {
                return false;
            }
        }
        return true;
    }
}
