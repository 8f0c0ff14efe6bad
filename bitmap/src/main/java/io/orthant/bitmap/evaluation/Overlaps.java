package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;

/** Adds the pairwise intersections of several plans to a symmetric matrix. */
final class Overlaps implements PassRunner.Consumer {
    private final long[][] counts;

    /** The result of each plan in the current span. */
    private final long[] results;

    Overlaps(long[][] counts) {
        this.counts = counts;
        results = new long[counts.length];
    }

    @Override
    public void beginScan(Pass pass) {
        for (int index = 0; index < results.length; index++) {
            results[index] = pass.workspace.allocateBitsets(Math.min(pass.spanTiles, pass.getTileCount()));
        }
    }

    @Override
    public int consumeTiles(int row, IntersectionNode root, int fromTile) {
        int toTile = root.pass.getSpanEnd(fromTile);
        root.writeSpan(results[row], fromTile, toTile, Node.Candidates.ALL_ROWS);
        for (long offset = 0; offset < (long) (toTile - fromTile) * Bitsets.BYTES; offset += Bitsets.BYTES) {
            int cardinality = Bitsets.count(results[row] + offset);
            counts[row][row] += cardinality;
            for (int column = 0; column < row && cardinality > 0; column++) {
                counts[row][column] += Bitsets.countIntersection(results[row] + offset, results[column] + offset);
                counts[column][row] = counts[row][column];
                root.workspace.cost += Costs.SCRATCH_TILE;
            }
        }
        return toTile;
    }
}
