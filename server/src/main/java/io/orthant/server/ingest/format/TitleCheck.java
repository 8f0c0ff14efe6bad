package io.orthant.server.ingest.format;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.api.IdType;
import io.orthant.server.ingest.batch.InvalidImportException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Refuses a line above the header that could be a row, since the reader skips those lines as titles. */
final class TitleCheck {
    /** An integer ID in any spelling, also in one that a row below the header would be refused for. */
    private static final Pattern NUMBER =
            Pattern.compile("[\\h\"\\uFEFF]*[+-]?[0-9]+([.,][0-9]+)?([eE][+-]?[0-9]+)?[\\h\"]*");

    private TitleCheck() {}

    static void checkTitles(TableLayout layout, List<String> titles) throws InvalidImportException {
        for (int index = 0; index < titles.size(); index++) {
            String title = titles.get(index);
            // The quotes of a row may enclose separators and line breaks, and those of a title need not be balanced.
            List<String> quotedFields = TableLayout.parseFirstRecord(
                    String.join("\n", titles.subList(index, titles.size())), layout.separator());
            List<String> plainFields = List.of(title.split("\\" + layout.separator(), -1));
            if (!title.startsWith("sep=") && (isRow(layout, quotedFields) || isRow(layout, plainFields))) {
                throw new InvalidImportException(
                        index + 1,
                        TagNames.describe(title)
                                + " could be a title or a row; start the input with the header in line "
                                + (titles.size() + 1));
            }
        }
    }

    private static boolean isRow(TableLayout layout, List<String> fields) {
        if (fields.size() <= layout.userIdColumn()
                || fields.get(layout.userIdColumn()).isBlank()) {
            return false;
        }
        if (layout.idType() == IdType.INTEGER) {
            return NUMBER.matcher(fields.get(layout.userIdColumn())).matches();
        }
        // Any text is a string ID, so only the lack of a tag tells a title from a row.
        return (layout.tagColumn() == TableLayout.ABSENT && layout.tagPrefixes().isEmpty())
                || IntStream.range(0, fields.size())
                        .filter(column -> column == layout.tagColumn()
                                || layout.tagPrefixes().containsKey(column))
                        .anyMatch(column -> !fields.get(column).isBlank());
    }
}
