package io.orthant.server.ingest.format;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.server.ingest.batch.InvalidImportException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Any text is a valid string ID, so this refuses the few that lack the shape of nearly all others: a header, a total, a placeholder
 * or a truncated ID. It judges all rows together, because a sorted input may hold one kind of ID after another.
 */
final class IdShapeCheck {
    /** One outlier needs this many IDs with the shape. */
    private static final long MIN_MATCHES_PER_OUTLIER = 9;

    /** The ratio grows with every second outlier up to this factor, at which 99% of the IDs have the shape. */
    private static final long MAX_RATIO_FACTOR = 11;

    /** A first line is a header more often than another line is no ID. */
    private static final long MIN_MATCHES_PER_HEADER = 3;

    /** Text with a letter and at most two short numbers, such as {@code md5} or {@code _col_0}, and no address. */
    private static final Pattern COLUMN_NAME =
            Pattern.compile("(?=.*\\p{L})(?!.+@)[^0-9]*+([0-9]{1,4}+(?![0-9])[^0-9]*+){0,2}");

    /** Bounds the heap for an input of many small tables. */
    private static final int MAX_SMALL_TABLE_ID_COUNT = 10_000;

    /** The IDs of the tables that are too small to have a shape of their own, each with its position. */
    private final Map<String, String> smallTableIds = new LinkedHashMap<>();

    // These cover the other tables.
    private final Map<String, String> outliers = new LinkedHashMap<>();
    private @Nullable IdShape shape;
    private boolean isMixed;
    private long matchCount;
    private long outlierRowCount;

    /**
     * Refuses a list without a header whose first line could be a title or the name of its column.
     *
     * @param userIds the distinct IDs of the first lines
     */
    static void checkFirstLine(List<String> userIds, long lineNumber) throws InvalidImportException {
        IdShape shape = IdShape.findMajorityShape(userIds.stream().skip(1).toList());
        String firstLine = userIds.getFirst();
        if (shape == null || shape.matches(firstLine)) {
            return;
        }
        long matchCount = userIds.stream().filter(shape::matches).count();
        long outlierCount = userIds.size() - matchCount;
        // A single ID with a digit is no evidence of a generator.
        boolean hasShape = matchCount > 1 || shape.kind() != IdShape.Kind.NUMBERED;
        boolean isTitle = firstLine.indexOf(' ') >= 0
                && userIds.stream().filter(shape::matches).allMatch(userId -> userId.indexOf(' ') < 0);
        boolean isName = COLUMN_NAME.matcher(firstLine).matches()
                && (outlierCount == 1 || matchCount >= MIN_MATCHES_PER_HEADER * outlierCount * outlierCount);
        if (hasShape && (isTitle || isName)) {
            throw new InvalidImportException(
                    lineNumber,
                    TagNames.describe(firstLine) + " could be a header or an ID, since the next IDs are "
                            + shape.describe() + "; start the input with the header user_id");
        }
    }

    /** Checks the rows that {@code table} has counted as if they were the whole input. */
    static void checkTable(IdTally table) throws InvalidImportException {
        IdShapeCheck check = new IdShapeCheck();
        check.addTable(table, "");
        check.checkOutliers();
    }

    /** @param location starts a message about the table; empty if it is the only one */
    void addTable(IdTally table, String location) {
        if (table.firstIds.size() <= IdTally.MAX_LISTED_ID_COUNT) {
            copyIds(table.firstIds, location, smallTableIds, MAX_SMALL_TABLE_ID_COUNT);
            return;
        }
        isMixed |= table.shape == null || (shape != null && !shape.equals(table.shape));
        shape = table.shape;
        matchCount += table.matchingRowCount;
        outlierRowCount += table.outlierRowCount;
        copyIds(table.firstOutliers, location, outliers, IdTally.MAX_LISTED_ID_COUNT);
    }

    private static void copyIds(
            Map<String, Long> lineNumbers, String location, Map<String, String> positions, int maxCount) {
        lineNumbers.forEach((userId, lineNumber) -> {
            if (positions.size() <= maxCount) {
                positions.putIfAbsent(userId, location + "line " + lineNumber);
            }
        });
    }

    /** Call it once, after the last table. */
    void checkOutliers() throws InvalidImportException {
        IdShape inputShape = shape != null ? shape : IdShape.findMajorityShape(List.copyOf(smallTableIds.keySet()));
        if (isMixed || inputShape == null) {
            return;
        }
        smallTableIds.forEach((userId, position) -> {
            if (inputShape.matches(userId)) {
                matchCount++;
            } else {
                outlierRowCount++;
                outliers.putIfAbsent(userId, position);
            }
        });
        // A placeholder such as "undefined" is one outlier, however many rows have it.
        long outlierCount = outliers.size() <= IdTally.MAX_LISTED_ID_COUNT ? outliers.size() : outlierRowCount;
        if (outlierCount > 0
                && matchCount
                        >= MIN_MATCHES_PER_OUTLIER * outlierCount * Math.clamp(outlierCount / 2, 1, MAX_RATIO_FACTOR)) {
            Map.Entry<String, String> first = outliers.entrySet().iterator().next();
            throw new InvalidImportException(first.getValue() + ": user_id " + TagNames.describe(first.getKey())
                    + " may be no ID, since all but " + outlierCount + " of the IDs are " + inputShape.describe()
                    + "; delete such rows or, if they are users, pass allow_mixed_ids=true");
        }
    }
}
