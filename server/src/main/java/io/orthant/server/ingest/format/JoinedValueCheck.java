package io.orthant.server.ingest.format;

import de.siegmar.fastcsv.reader.CsvRecord;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.server.ingest.batch.InvalidImportException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Refuses a column whose cells are lists without brackets. One cell cannot tell {@code golf,ski} from {@code Paris, TX}, but the column
 * can: the items of a list also occur as whole cells, and the parts of a name or a path do not.
 */
final class JoinedValueCheck {
    private static final Pattern ITEM_SEPARATOR = Pattern.compile("\\h*[,;|]\\h*");
    private static final Pattern NUMBER_WITH_COMMA = Pattern.compile("-?[0-9]+,[0-9]+");

    private JoinedValueCheck() {}

    /** @param rows the first rows of the table, with line numbers that start after the header */
    static void checkTagColumns(TableLayout layout, List<CsvRecord> rows) throws InvalidImportException {
        for (int column = 0; column < layout.columnNames().size(); column++) {
            if (column == layout.tagColumn() || (layout.tagPrefixes().containsKey(column) && !layout.splitsLists())) {
                checkColumn(layout, rows, column);
            }
        }
    }

    private static void checkColumn(TableLayout layout, List<CsvRecord> rows, int column)
            throws InvalidImportException {
        Map<String, Long> lineNumbersByValue = new LinkedHashMap<>();
        rows.stream()
                .filter(row ->
                        row.getFieldCount() > column && !row.getField(column).isBlank())
                .forEach(row ->
                        lineNumbersByValue.putIfAbsent(row.getField(column).strip(), row.getStartingLineNumber()));
        List<String> candidates = lineNumbersByValue.keySet().stream()
                .filter(value -> listItems(value).size() > 1
                        && !NUMBER_WITH_COMMA.matcher(value).matches())
                .toList();
        List<String> lists = candidates.stream()
                .filter(value -> lineNumbersByValue.keySet().containsAll(listItems(value)))
                .toList();
        // Free text such as "Paris, France" can occur beside both of its parts, but most such values do not.
        if (!lists.isEmpty() && 2 * lists.size() >= candidates.size()) {
            throw new InvalidImportException(
                    layout.headerLineCount() + lineNumbersByValue.getOrDefault(lists.getFirst(), 1L),
                    "the value " + TagNames.describe(lists.getFirst())
                            + " is a list of other values of its column, but a cell holds one value; write one row per"
                            + " value, pass list_separator with tag_columns or, if the combination is the tag, join its items with another character, such as +");
        }
    }

    private static List<String> listItems(String value) {
        return ITEM_SEPARATOR.splitAsStream(value).distinct().toList();
    }
}
