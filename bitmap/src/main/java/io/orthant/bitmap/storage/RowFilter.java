package io.orthant.bitmap.storage;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.rows.RowSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Removes the rows of deleted users and of the other half of a split from tags, at a cost in proportion to each tag. It is valid until the
 * dictionary changes, and for one thread at a time.
 */
final class RowFilter implements UnaryOperator<RowSet> {
    /** Testing this many rows takes about as long as computing the visible rows of a part. */
    private static final int MAX_TESTED_ROW_COUNT = 4096;

    private final RangeContent content;

    /** Computing it scans the appended IDs. */
    private @Nullable RowSet visibleRows;

    RowFilter(RangeContent content) {
        this.content = content;
    }

    @Override
    public RowSet apply(RowSet rows) {
        return new RowSet(rows.getPartCount(), index -> filterPart(rows.readPart(index), index));
    }

    private IdSet filterPart(IdSet part, int index) {
        if (part.getCardinality() > MAX_TESTED_ROW_COUNT) {
            if (visibleRows == null) {
                visibleRows = content.dictionary.selectRowSet(content.interval).cacheSinglePart();
            }
            return IdSets.intersect(part, visibleRows.readPart(index));
        }
        IdSet.Builder rows = IdSet.Builder.borrow();
        part.forEach(row -> {
            if (content.dictionary.isVisible((int) row)) {
                rows.add(row);
            }
        });
        return rows.build();
    }
}
