package io.orthant.server.ingest;

import io.orthant.bitmap.expression.TagNames;
import java.util.List;
import java.util.regex.Pattern;

/** Refuses ambiguous starts of a table of string IDs. Unlike an integer, such an ID can look like a title, a header or a row. */
final class StringLayoutCheck {
    private static final Pattern HEADER = Pattern.compile("(?i)user[_ -]?ids?");
    private static final Pattern COLUMN_NAME = Pattern.compile(
            "(?i)[\\h\"]*(ids|users?|[ug]?uid|([a-z]+[_ ])+id|(\\w+[_ ])?e-?mail([_ ](address|hash|sha256|md5))?)[\\h\"]*");
    private static final Pattern CSV_SYNTAX = Pattern.compile("[,;]|^\\h*\".*\"\\h*$");

    private StringLayoutCheck() {}

    /** Returns whether the line that {@code layout} was parsed from is a header, and not an ID of a plain list. */
    static boolean isHeader(TableLayout layout, List<String> earlierLines) throws InvalidImportException {
        String firstName = layout.columnNames().getFirst();
        if (layout.columnNames().size() == 1 && !HEADER.matcher(firstName).matches()) {
            return firstName.equalsIgnoreCase("id") && earlierLines.stream().allMatch(String::isBlank);
        }
        int lastUsedColumn = Math.max(
                layout.userIdColumn(),
                layout.tagPrefixes().keySet().stream().min(Integer::compare).orElse(layout.tagColumn()));
        for (int index = 0; index < earlierLines.size(); index++) {
            String[] values = earlierLines.get(index).split("\\" + layout.separator(), -1);
            if (values.length > lastUsedColumn && !values[lastUsedColumn].isBlank() && !values[0].startsWith("sep=")) {
                throw new InvalidImportException(
                        index + 1,
                        TagNames.describe(earlierLines.get(index))
                                + " could be a title or a row; start the input with the header in line "
                                + layout.headerLineCount());
            }
        }
        return true;
    }

    /** Checks the first lines of a list without a header. */
    static void checkPlainList(List<String> lines) throws InvalidImportException {
        List<String> values = lines.stream().filter(line -> !line.isBlank()).toList();
        if (values.isEmpty()) {
            return;
        }
        String first = values.getFirst();
        if (COLUMN_NAME.matcher(first).matches()) {
            throw new InvalidImportException(
                    lines.indexOf(first) + 1,
                    TagNames.describe(first) + " could be a header or an ID; start the input with the header user_id");
        }
        if (values.stream().allMatch(CSV_SYNTAX.asPredicate())) {
            throw new InvalidImportException(
                    lines.indexOf(first) + 1,
                    "the separators or quotes in " + TagNames.describe(first)
                            + " could belong to the ID; write one plain ID per line, or CSV with a header that names user_id");
        }
    }
}
