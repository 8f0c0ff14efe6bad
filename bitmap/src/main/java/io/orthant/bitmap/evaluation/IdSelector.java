package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.rows.RowDictionary;
import io.orthant.bitmap.storage.RangeVersion;
import org.jspecify.annotations.Nullable;

/**
 * Collects the first IDs that a plan selects. Rows need not be in ID order, so it evaluates one interval of IDs after another,
 * each with twice the rows of the one before, until the page is full.
 */
final class IdSelector {
    /** Mapping more rows to IDs would take longer than a slice. */
    private static final int MAX_INTERVAL_ROWS = 4 * Bitsets.BITS;

    /** Mapping a listed row takes up to this multiple of its ID's size in the dictionary, in objects and copies. */
    private static final int MAPPING_FACTOR = 6;

    private final Plan plan;
    private final RangeVersion version;
    private final long maxIds;
    private final int maxBytes;
    private final IdSet.Builder rows = new IdSet.Builder();
    private final IdSet.Builder ids = new IdSet.Builder();

    /** The IDs that no pass has covered; null if there are none. */
    private @Nullable IdInterval remaining;

    private int intervalRows = Bitsets.BITS;
    private Operation pass = Operation.FINISHED;
    private @Nullable Long nextId;

    IdSelector(Plan plan, RangeVersion version, IdInterval interval, long maxIds, int maxBytes) {
        this.plan = plan;
        this.version = version;
        this.maxIds = maxIds;
        this.maxBytes = maxBytes;
        remaining = interval.overlaps(version.getInterval()) ? interval.intersect(version.getInterval()) : null;
    }

    Operation start(Workspace workspace) {
        Workspace.Mark mark = workspace.createMark();
        return () -> {
            if (pass.advance()) {
                return true;
            }
            workspace.releaseTo(mark);
            IdSet selectedRows = rows.build();
            RowDictionary dictionary = version.getDictionary();
            long bytesPerListedId = dictionary.getByteCount() / Math.max(1, dictionary.getPosition());
            workspace.reserveBytes(MAPPING_FACTOR * bytesPerListedId * dictionary.countListedRows(selectedRows));
            IdSet selectedIds = dictionary.toIds(selectedRows);
            workspace.cost += selectedIds.getByteCount() * Costs.VALUE;
            appendIds(selectedIds);
            return nextId == null && startPass(workspace);
        };
    }

    Selection buildSelection() {
        return new Selection(ids.build(), nextId);
    }

    private boolean startPass(Workspace workspace) {
        if (remaining == null) {
            return false;
        }
        // Whole chunks of IDs, so that no chunk of the result comes from two passes.
        long lastId = Math.min(
                remaining.lastId(),
                version.getDictionary().findLastId(remaining.firstId(), intervalRows) | (IdSet.CHUNK_SIZE - 1));
        pass = plan.startPass(
                workspace,
                version,
                new IdInterval(remaining.firstId(), lastId),
                (words, tile) -> rows.addChunk(tile, words));
        remaining = lastId == remaining.lastId() ? null : new IdInterval(lastId + 1, remaining.lastId());
        intervalRows = Math.min(MAX_INTERVAL_ROWS, 2 * intervalRows);
        return true;
    }

    private void appendIds(IdSet selectedIds) {
        for (IdSet.Cursor chunk = selectedIds.openCursor(); chunk.next(); ) {
            boolean isFull = ids.getCardinality() > 0 && ids.getByteCount() >= maxBytes;
            long allowedCount = isFull ? 0 : maxIds - ids.getCardinality();
            if (chunk.getCardinality() > allowedCount) {
                int addedCount = ids.addFirstIds(chunk, (int) Math.max(0, allowedCount));
                char[] values = new char[chunk.getCardinality()];
                if (addedCount < chunk.copyValues(values)) {
                    nextId = chunk.getBaseId() + values[addedCount];
                    return;
                }
            } else {
                ids.addChunk(chunk);
            }
        }
    }
}
