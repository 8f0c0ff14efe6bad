package io.orthant.bitmap.storage;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.rows.RowSet;
import org.jspecify.annotations.Nullable;

/** Finds a fixed set of rows in any number of tags, each at the cost of the smaller of the two. A cold tag stays cold. */
final class RowSearch {
    // Costs are in bytes that take as long to decode, or to enter into an AssignIndex: about a nanosecond each.
    private static final int PROBE_COST = 32;
    private static final int TAG_COST = 64;
    private static final int FILE_READ_COST = 32_768;

    /** Bounds the array of the probed rows. */
    private static final int MAX_PROBED_ROW_COUNT = 1 << 16;

    private final IdSet rows;
    private final RowSet parts;
    private long @Nullable [] probedRows;
    private long cost;

    RowSearch(IdSet rows) {
        this.rows = rows;
        parts = RowSet.of(rows);
    }

    /** Returns the work of all searches so far. */
    long getCost() {
        return cost;
    }

    /** Returns those of the rows that are in a tag, which may be absent. */
    IdSet selectMembers(RangeContent content, int tagId) {
        long handle = content.directory.getHandle(tagId);
        cost += TAG_COST;
        if (handle == Blocks.ABSENT || handle == Blocks.EMPTY || rows.isEmpty()) {
            return IdSet.EMPTY;
        }
        long probeCost = rows.getCardinality() * PROBE_COST;
        long decodingCost = estimateDecodingCost(content, handle);
        if (!Blocks.isCold(handle) && probeCost <= decodingCost && rows.getCardinality() <= MAX_PROBED_ROW_COUNT) {
            cost += probeCost;
            return hasAnyRow(content.directory.findSlot(tagId))
                    ? content.selectMembers(tagId, rows.openCursor())
                    : IdSet.EMPTY;
        }
        cost += decodingCost;
        RowSet members = content.readRows(tagId);
        return (Blocks.isCold(handle) ? parts.intersect(members) : members.intersect(parts)).collectRows();
    }

    /** Most tags of a prefix have none of a few rows, and then need no allocation. */
    private boolean hasAnyRow(long slot) {
        if (probedRows == null) {
            probedRows = rows.toArray();
        }
        for (long row : probedRows) {
            if (Slots.containsRow(slot, (int) row)) {
                return true;
            }
        }
        return false;
    }

    private static long estimateDecodingCost(RangeContent content, long handle) {
        return switch (Blocks.getEncoding(handle)) {
            case Blocks.COLD -> FILE_READ_COST + content.dictionary.getRowCount() / Long.SIZE;
            case Blocks.INLINE -> (long) Slots.getInlineCount(handle) * PROBE_COST;
            case Blocks.BITSET, Blocks.RUNS -> Blocks.getTileCount(handle) * Blocks.TILE_BYTES;
            default -> (long) Blocks.getCount(handle) * PROBE_COST;
        };
    }
}
