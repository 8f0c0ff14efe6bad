package io.orthant.server.ingest.format;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.server.ingest.batch.InvalidImportException;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Checks the tables that are the parts of one input against each other. Any thread may add a part. */
public final class TableSet {
    private final IdShapeCheck idShapes = new IdShapeCheck();

    /** For each separator, the first part whose header has it. */
    private final Map<Character, String> tableNames = new HashMap<>();

    /** For each separator, the first part without a header whose first line has it. */
    private final Map<Character, String> listNames = new HashMap<>();

    /** The first lines of the parts without a header, each with the name of its part. */
    private final Map<String, String> listNamesByFirstLine = new LinkedHashMap<>();

    /** Reads the rows of a part. */
    TableImportReader.Result readPart(String name, TableImportReader reader) throws IOException {
        TableLayout layout = reader.getLayout();
        if (layout.isSingleLine() && !reader.isIdList()) {
            throw new InvalidImportException(
                    1,
                    TagNames.describe(reader.getFirstLine())
                            + " could be several IDs or one row of a table without a header; write each part with a"
                            + " header or with one ID per line, or set the format to ids if the commas separate IDs");
        }
        TableImportReader.Result result = reader.readPartRows();
        synchronized (this) {
            if (layout.columnNames().size() > 1) {
                tableNames.putIfAbsent(layout.separator(), name);
            } else if (layout.headerLineCount() == 0 && !reader.isIdList()) {
                if (!reader.getFirstLine().isEmpty() && listNamesByFirstLine.size() < IdTally.MAX_LISTED_ID_COUNT) {
                    listNamesByFirstLine.putIfAbsent(reader.getFirstLine(), name);
                }
                TableLayout.SEPARATORS.stream()
                        .filter(separator -> reader.getFirstLine().strip().indexOf(separator) >= 0)
                        .forEach(separator -> listNames.putIfAbsent(separator, name));
            }
            idShapes.addTable(result.userIds(), name + ": ");
        }
        return result;
    }

    /** Call it once, after the last part. The error starts with the name of a part. */
    public synchronized void checkParts() throws InvalidImportException {
        for (char separator : TableLayout.SEPARATORS) {
            if (listNames.containsKey(separator) && tableNames.containsKey(separator)) {
                throw new InvalidImportException(listNames.get(separator) + ": it has no header, but its first line has"
                        + " the separator of the table " + tableNames.get(separator)
                        + "; write each part with a header");
            }
        }
        // The reader of a part with one row cannot tell a column of IDs from the prefix of an ID.
        if (StringLayoutCheck.startsWithIdColumn(List.copyOf(listNamesByFirstLine.keySet()))) {
            Map.Entry<String, String> first =
                    listNamesByFirstLine.entrySet().iterator().next();
            throw new InvalidImportException(first.getValue() + ": " + TagNames.describe(first.getKey())
                    + " could be an ID or one row of a table without a header; write each part with a header");
        }
        idShapes.checkOutliers();
    }
}
