package io.orthant.server.ingest.format;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.orthant.client.api.IdType;
import io.orthant.server.ingest.batch.InvalidImportException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the first rows of a table show about all of its rows.
 *
 * @param maxFieldCount that of the header, or more if the writer ends each row with a separator
 * @param idShape that of most string IDs, or null
 */
record TableSample(int maxFieldCount, @Nullable IdShape idShape) {
    /**
     * @param text the start of the input
     * @param isComplete false if the input continues, so that the last row of {@code text} may be cut
     */
    static TableSample inspectRows(TableLayout layout, String text, boolean isComplete) throws InvalidImportException {
        List<CsvRecord> rows = parseRows(layout, text);
        if (!isComplete && !rows.isEmpty()) {
            rows.removeLast();
        }
        JoinedValueCheck.checkTagColumns(layout, rows);
        int maxFieldCount = hasTrailingSeparators(rows, layout.fieldCount())
                ? rows.getFirst().getFieldCount()
                : layout.fieldCount();
        if (layout.idType() == IdType.INTEGER) {
            return new TableSample(maxFieldCount, null);
        }
        List<String> userIds = rows.stream()
                .filter(row -> row.getFieldCount() > layout.userIdColumn())
                .map(row -> row.getField(layout.userIdColumn()).strip())
                .filter(userId -> !userId.isEmpty())
                .distinct()
                .toList();
        if (layout.headerLineCount() == 0 && !userIds.isEmpty()) {
            IdShapeCheck.checkFirstLine(userIds, rows.getFirst().getStartingLineNumber());
        }
        return new TableSample(maxFieldCount, IdShape.findMajorityShape(userIds));
    }

    private static List<CsvRecord> parseRows(TableLayout layout, String text) {
        List<CsvRecord> rows = new ArrayList<>();
        try {
            for (CsvRecord row : layout.createReaderBuilder()
                    .ofCsvRecord(text.lines().skip(layout.headerLineCount()).collect(Collectors.joining("\n")))) {
                if (!row.getFields().stream().allMatch(String::isBlank)) {
                    rows.add(row);
                }
            }
        } catch (CsvParseException _) {
            // The parser of the rows reports the line, or reads it with escaped quotes.
        }
        return rows;
    }

    /** In a single row, or after a backslash, an empty extra field could be the last value after a separator inside another one. */
    private static boolean hasTrailingSeparators(List<CsvRecord> rows, int headerFieldCount) {
        return rows.size() > 1
                && rows.stream()
                        .allMatch(row -> row.getFieldCount() > headerFieldCount
                                && row.getFieldCount() == rows.getFirst().getFieldCount()
                                && row.getFields().stream().noneMatch(field -> field.endsWith("\\")));
    }
}
