package io.orthant.server.ingest.format;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts the rows of one table whose string IDs have the shape of its first rows, and those whose IDs are outliers. */
final class IdTally {
    /** Up to this many distinct IDs are listed. A list that has one more is incomplete. */
    static final int MAX_LISTED_ID_COUNT = 100;

    final @Nullable IdShape shape;

    /** The first distinct IDs, each with its first line. */
    final Map<String, Long> firstIds = new LinkedHashMap<>();

    /** Like {@code firstIds}, for the IDs that do not have the shape. */
    final Map<String, Long> firstOutliers = new LinkedHashMap<>();

    long matchingRowCount;
    long outlierRowCount;
    boolean endsWithOutlier;

    IdTally(@Nullable IdShape shape) {
        this.shape = shape;
    }

    void addRow(String userId, long lineNumber) {
        listId(firstIds, userId, lineNumber);
        endsWithOutlier = shape != null && !shape.matches(userId);
        if (endsWithOutlier) {
            outlierRowCount++;
            listId(firstOutliers, userId, lineNumber);
        } else {
            matchingRowCount++;
        }
    }

    /** Adds the rows of a block that starts after {@code lineCount} lines. */
    void addBlock(IdTally block, long lineCount) {
        block.firstIds.forEach((userId, lineNumber) -> listId(firstIds, userId, lineCount + lineNumber));
        block.firstOutliers.forEach((userId, lineNumber) -> listId(firstOutliers, userId, lineCount + lineNumber));
        matchingRowCount += block.matchingRowCount;
        outlierRowCount += block.outlierRowCount;
    }

    private static void listId(Map<String, Long> lineNumbers, String userId, long lineNumber) {
        if (lineNumbers.size() <= MAX_LISTED_ID_COUNT) {
            lineNumbers.putIfAbsent(userId, lineNumber);
        }
    }
}
