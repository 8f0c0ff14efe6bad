package io.orthant.server.ingest.format;

import java.util.List;

/** Finds a header among the rows of a table of string IDs, as {@code cat} and {@code sort} leave it. It would be a valid row. */
final class RepeatedHeaderCheck {
    private final TableLayout layout;
    private final List<String> names;
    private boolean isUserIdAName;
    private boolean hasOtherName;

    RepeatedHeaderCheck(TableLayout layout) {
        this.layout = layout;
        names = layout.columnNames().stream().filter(name -> !name.isEmpty()).toList();
    }

    void beginRow() {
        isUserIdAName = false;
        hasOtherName = false;
    }

    /** Takes a nonempty field without padding. */
    void addField(int column, char[] buffer, int start, int end) {
        // Quotes after the byte order mark of a later file stay in the field.
        int quoteCount = end - start > 2 && buffer[start] == '"' && buffer[end - 1] == '"' ? 1 : 0;
        if (column == layout.userIdColumn()) {
            isUserIdAName = IgnoredColumn.matchesAny(names, buffer, start + quoteCount, end - quoteCount);
        } else if (!hasOtherName && (isUserIdAName || column < layout.userIdColumn())) {
            hasOtherName = IgnoredColumn.matchesAny(names, buffer, start + quoteCount, end - quoteCount);
        }
    }

    /** Beside other columns, one name is an ordinary ID such as {@code user}. */
    boolean isHeader(String userId, boolean isUserIdQuoted) {
        return !layout.isMarkedAsData(isUserIdQuoted)
                && ((isUserIdAName && (hasOtherName || names.size() == 1))
                        || (userId.length() <= "user_ids".length()
                                && StringLayoutCheck.HEADER.matcher(userId).matches()));
    }
}
