package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.RowLists;

/**
 * Takes the members of the first, smallest union as candidates, and looks them up in the other unions. It handles many tiles
 * at once, so its cost depends on the candidates and not on the number of rows.
 */
final class ProbeScan implements Scan {
    /** Per tile of a span. The candidates then fit the L1 cache, and the scan keeps pace with the others of a shared pass. */
    private static final int BATCH_CANDIDATES = 512;

    /** Longer lists are not worth loading whole for the few cache lines that each search reads. */
    private static final int PREFETCHED_BYTES_PER_CANDIDATE = 128;

    /** Setting this many bits of a filter takes as long as one search in a list. */
    private static final int FILTER_VALUES_PER_PROBE = 16;

    /** A fuller filter passes too many candidates. */
    private static final int MAX_FILTER_VALUES = Bitsets.BITS / 4;

    private final Window window;
    private final Workspace workspace;
    private final Union[] unions;
    private final int batchTiles;
    private int nextTile;

    ProbeScan(Window window, Union[] unions, int spanTiles) {
        this.window = window;
        this.unions = unions;
        workspace = window.workspace;
        nextTile = window.fromTile;
        long tileCount = (long) window.getTileCount() * BATCH_CANDIDATES * spanTiles / (unions[0].cardinality + 1);
        batchTiles = Math.clamp(tileCount, 1, Window.MAX_TILES);
    }

    static long estimateCost(Window window, Union[] unions) {
        long rowCount = (long) window.getTileCount() * Bitsets.BITS;
        long candidateCount = unions[0].cardinality;
        long cost = candidateCount * Costs.VALUE;
        for (int index = 1; index < unions.length; index++) {
            Union union = unions[index];
            cost += candidateCount * union.operands.length * Costs.PROBE;
            if (!union.isExcluded && union.cardinality < rowCount) {
                candidateCount = candidateCount * union.cardinality / rowCount;
            }
        }
        return cost + (unions[0].operands.length > 1 ? 2 * candidateCount * Costs.PROBE : 0);
    }

    @Override
    public int getNextTile() {
        return nextTile;
    }

    @Override
    public int advance(long target) {
        int fromTile = nextTile;
        nextTile = Math.min(window.toTile, fromTile + batchTiles);
        long position = workspace.scratch.getPosition();
        long capacity = 0;
        for (Operand operand : unions[0].operands) {
            capacity += operand.seek(fromTile, nextTile) + operand.tailCount;
            operand.requestElements(workspace.prefetcher);
        }
        workspace.prefetcher.loadExtents();
        long rows = workspace.scratch.allocate(capacity * Integer.BYTES);
        int count = 0;
        for (Operand operand : unions[0].operands) {
            count = operand.appendRows(rows, count);
        }
        workspace.cost += Costs.OPEN + count * Costs.VALUE;
        for (int index = 1; index < unions.length && count > 0; index++) {
            count = filterCandidates(unions[index], fromTile, rows, count);
        }
        if (count > 1 && unions[0].operands.length > 1) {
            count = RowLists.removeDuplicates(rows, count, workspace.scratch::allocate);
        }
        if (target != 0) {
            Bitsets.clear(target, nextTile - fromTile);
            RowLists.setBits(target - (long) fromTile * Bitsets.BYTES, rows, count);
            workspace.cost += (nextTile - fromTile) * Costs.SCRATCH_TILE;
        }
        workspace.scratch.releaseTo(position);
        return count;
    }

    private int filterCandidates(Union union, int fromTile, long rows, int candidateCount) {
        long valueCount = 0;
        for (Operand operand : union.operands) {
            long size = operand.seek(fromTile, nextTile);
            valueCount += size;
            if (size * Character.BYTES <= (long) candidateCount * PREFETCHED_BYTES_PER_CANDIDATE) {
                operand.requestElements(workspace.prefetcher);
            }
        }
        workspace.prefetcher.loadExtents();
        long probeCount = (long) candidateCount * union.operands.length;
        boolean usesFilter = union.isEnumerated
                && !union.isExcluded
                && valueCount <= Math.min(MAX_FILTER_VALUES, probeCount * FILTER_VALUES_PER_PROBE - Costs.SCRATCH_TILE);
        int count = usesFilter ? applyFilter(union, rows, candidateCount) : candidateCount;
        for (Operand operand : union.operands) {
            operand.markMembers(rows, count);
        }
        workspace.cost += probeCount * Costs.PROBE;
        return RowLists.retainRows(rows, count, !union.isExcluded);
    }

    /** Discards most candidates without a search, by a Bloom filter whose hash is the offset of a row in its tile. */
    private int applyFilter(Union union, long rows, int count) {
        long filter = workspace.getBlock(0);
        Bitsets.clear(filter, 1);
        for (Operand operand : union.operands) {
            operand.scatterOffsets(filter);
        }
        return RowLists.retainOffsets(rows, count, filter);
    }
}
