package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;

/** A {@link Condition}. Its intersection always gives it candidates, which are members of a tag. */
final class ConditionNode extends Node {
    /** Without a measure of its own, testing a row is assumed to cost this fraction of a tile. */
    private static final int PROBES_PER_TILE = 512;

    private final Condition.Filter filter;

    ConditionNode(Pass pass, Condition.Filter filter) {
        super(pass);
        this.filter = filter;
        cardinality = (long) pass.getTileCount() * Bitsets.BITS / 2;
        scanCost = pass.getTileCount() * filter.getTileCost();
        probeCost = Math.max(Costs.SEARCH, filter.getTileCost() / PROBES_PER_TILE);
        usesCandidates = true;
    }

    @Override
    void writeSpan(long target, int fromTile, int toTile, Candidates candidates) {
        workspace.bitsetUnion.add(candidates.bitsets());
        workspace.bitsetUnion.writeTo(target, toTile - fromTile);
        for (int tile = fromTile; tile < toTile; tile++) {
            filter.filterTile(target + (long) (tile - fromTile) * Bitsets.BYTES, tile);
        }
        workspace.cost += (toTile - fromTile) * Costs.SCRATCH_TILE;
    }

    @Override
    void markRows(long rows, long marks, int rowCount, int fromTile, int toTile) {
        for (int index = 0; index < rowCount; index++) {
            if (filter.testRow(Memory.getInt(rows, index))) {
                Memory.putInt(marks, index, 1);
            }
        }
        workspace.cost += rowCount * probeCost;
    }

    @Override
    void prepareOwnScans() {}

    @Override
    boolean canShareScans() {
        return false;
    }
}
