package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.storage.TagView;

/** The open operands of a {@link Clause}, and their statistics in the current window. */
final class Union {
    /** A bitset does not know its cardinality. This guess only orders the clauses and chooses a strategy. */
    private static final int ASSUMED_ROWS_PER_TILE = Bitsets.BITS / 8;

    private static final int ASSUMED_ROWS_PER_RUN = 1024;

    /** The registers, then the tags. */
    final Operand[] operands;

    final boolean isExcluded;

    /** An upper bound if {@link #isEnumerated}, and otherwise a guess. */
    long cardinality;

    /** Whether every operand with members in the window stores them one by one. */
    boolean isEnumerated;

    /** The cost of streaming all operands. */
    long scanCost;

    private final Clause clause;
    private final int registerCount;

    Union(Clause clause, Window window) {
        this.clause = clause;
        isExcluded = clause.isExcluded();
        registerCount = clause.registers().size();
        operands = new Operand[registerCount + clause.tags().size()];
        for (int index = 0; index < operands.length; index++) {
            operands[index] = index < registerCount
                    ? window.workspace.acquireOperand()
                    : window.workspace.openTag(window.version, clause.tags().get(index - registerCount));
        }
    }

    long computeMaxMergedBytes() {
        long byteCount = 0;
        for (int index = registerCount; index < operands.length; index++) {
            byteCount += ListMerger.computeMaxBytes(operands[index]);
        }
        return byteCount;
    }

    void seek(Window window) {
        for (int index = 0; index < registerCount; index++) {
            operands[index].wrap(
                    TagView.BITSET, window.locateRegister(clause.registers().get(index)), 0, window.toTile);
        }
        long tileCount = 0;
        long runCount = 0;
        long valueCount = 0;
        for (Operand operand : operands) {
            int size = operand.seek(window.fromTile, window.toTile);
            switch (operand.encoding) {
                case TagView.BITSET -> tileCount += size;
                case TagView.RUNS -> runCount += size;
                default -> valueCount += size + operand.tailCount;
            }
        }
        isEnumerated = tileCount + runCount == 0;
        cardinality = tileCount * ASSUMED_ROWS_PER_TILE + runCount * ASSUMED_ROWS_PER_RUN + valueCount;
        scanCost = tileCount * Costs.BITSET_TILE
                + runCount * Costs.RUN
                + valueCount * Costs.VALUE
                + Math.min(window.getTileCount(), runCount + valueCount) * Costs.SCRATCH_TILE;
    }
}
