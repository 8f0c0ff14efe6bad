package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.BitCodes;

/** The union of some tags of a {@link Column}. A scan reads the digits once per interval of codes, and once per few other codes. */
final class ColumnNode extends Node {
    /** The fastest scan of one tile. Its digits are usually in the CPU cache, since most plans of a pass read them. */
    static final long MIN_SCAN_TILE_COST = 600;

    // Per tile. With narrow vectors, a few listed tags are thus read themselves (journal/stored-columns.md).
    private static final long INTERVAL_TILE_COST = MIN_SCAN_TILE_COST * (BitCodes.HAS_WIDE_VECTORS ? 1 : 2);
    private static final long CODES_TILE_COST = MIN_SCAN_TILE_COST * (BitCodes.HAS_WIDE_VECTORS ? 1 : 4);

    /** Fewer plans each read the digits from memory, which takes longer than reading stored unions (journal/stored-columns.md). */
    static final int MIN_PASS_PLANS = 6;

    private final Column column;
    private final long codeSet;

    /** The codes that lie in intervals of at least three. */
    private final long intervalCodeSet;

    ColumnNode(Pass pass, Column column, long codeSet) {
        super(pass);
        this.column = column;
        this.codeSet = codeSet;
        long middleCodeSet = codeSet & codeSet << 1 & codeSet >>> 1;
        intervalCodeSet = Long.bitCount(codeSet) <= BitCodes.CODES_PER_SCAN && !isInterval(codeSet)
                ? 0
                : middleCodeSet | middleCodeSet << 1 | middleCodeSet >>> 1;
        int intervalScanCount = Long.bitCount(intervalCodeSet & ~(intervalCodeSet << 1));
        int codeScanCount = Math.ceilDiv(Long.bitCount(codeSet & ~intervalCodeSet), BitCodes.CODES_PER_SCAN);
        scanCost = (intervalScanCount * INTERVAL_TILE_COST + codeScanCount * CODES_TILE_COST) * pass.getTileCount();
        probeCost = 2 * Costs.BITSET_PROBE;
        long rowCount = 0;
        for (long rest = codeSet; rest != 0; rest &= rest - 1) {
            rowCount += column.rowCounts()[Long.numberOfTrailingZeros(rest)];
        }
        cardinality = Math.max(1, rowCount * pass.getTileCount() / pass.version.getTileCount());
        operandCount = (intervalScanCount + codeScanCount) * column.codes().digitCount();
    }

    @Override
    void writeSpan(long target, int fromTile, int toTile, Candidates candidates) {
        BitCodes codes = column.codes().skipTiles(fromTile);
        boolean isWritten = false;
        for (long rest = intervalCodeSet; rest != 0; isWritten = true) {
            long interval = rest & ~(rest + Long.lowestOneBit(rest));
            int first = Long.numberOfTrailingZeros(interval);
            codes.selectInterval(target, isWritten, toTile - fromTile, first, first + Long.bitCount(interval) - 1);
            rest ^= interval;
        }
        for (long rest = codeSet & ~intervalCodeSet; rest != 0; isWritten = true) {
            long lowest = Long.expand((1L << BitCodes.CODES_PER_SCAN) - 1, rest);
            codes.selectCodes(target, isWritten, toTile - fromTile, lowest);
            rest ^= lowest;
        }
        column.setSharedRows(target, fromTile, toTile, codeSet);
        workspace.cost += scanCost * (toTile - fromTile) / pass.getTileCount();
    }

    @Override
    void markRows(long rows, long marks, int rowCount, int fromTile, int toTile) {
        column.markRows(rows, marks, rowCount, codeSet);
        workspace.cost += rowCount * probeCost;
    }

    @Override
    void prepareOwnScans() {}

    private static boolean isInterval(long codeSet) {
        return (codeSet & (codeSet + Long.lowestOneBit(codeSet))) == 0;
    }
}
