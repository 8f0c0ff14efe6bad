package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.storage.TagView;

/** The operands and subterms of a {@link Term.Group}, sorted by how they are read. */
abstract class GroupNode extends Node {
    private static final Operand[] NO_OPERANDS = {};

    final Operand[] bitsets;
    final Operand[] runs;

    /** The lists and single rows. */
    final Operand[] enumerated;

    final Node[] subterms;

    /** The members of {@link #enumerated} in the tiles of the pass. */
    final long valueCount;

    /** All that scans read of the operands. */
    @SuppressWarnings("NullAway.Init") // Preparing the scans sets it.
    OperandTable table;

    private boolean isArranged;

    /** No operand may be empty in the pass. */
    GroupNode(Pass pass, Operand[] operands, int count, Node[] subterms) {
        super(pass);
        this.subterms = subterms;
        bitsets = selectOperands(operands, count, TagView.BITSET, TagView.BITSET);
        runs = selectOperands(operands, count, TagView.RUNS, TagView.RUNS);
        enumerated = selectOperands(operands, count, TagView.LIST, TagView.ROWS);
        long enumeratedCount = 0;
        for (int index = 0; index < count; index++) {
            Operand operand = operands[index];
            int elementCount = operand.countElements(pass.fromTile, pass.toTile);
            if (operand.isEnumerated()) {
                enumeratedCount += elementCount;
            } else {
                long memberCount = operand.estimateCardinality(pass.fromTile, elementCount);
                cardinality += memberCount;
                long rowCount = Math.min(memberCount, (long) pass.getTileCount() * Bitsets.BITS);
                scanCost += operand.encoding == TagView.RUNS ? rowCount * Costs.BITSET_TILE / Bitsets.BITS : 0;
            }
            scanCost += estimateScanCost(operand, elementCount);
            probeCost += switch (operand.encoding) {
                case TagView.BITSET -> operand.count * Costs.BITSET_PROBE;
                case TagView.RUNS ->
                    Math.min(Costs.LIST_PROBE, CounterNode.countDigits(operand.count) * Costs.SEARCH_STEP);
                default -> Costs.LIST_PROBE;
            };
        }
        valueCount = enumeratedCount;
        cardinality += valueCount;
        if (runs.length + enumerated.length > 0) {
            scanCost += pass.getTileCount() * Costs.SCRATCH_TILE;
        }
        for (Node subterm : subterms) {
            cardinality += subterm.cardinality;
            scanCost += subterm.scanCost + pass.getTileCount() * Costs.SCRATCH_TILE;
            probeCost += subterm.probeCost;
            usesCandidates |= subterm.usesCandidates;
        }
    }

    /** @param elementCount the result of {@link Operand#countElements} */
    static long estimateScanCost(Operand operand, int elementCount) {
        return switch (operand.encoding) {
            case TagView.BITSET -> (long) elementCount * operand.count * Costs.BITSET_TILE;
            case TagView.RUNS -> elementCount * Costs.RUN;
            default -> elementCount * Costs.VALUE;
        };
    }

    @Override
    void arrangeOperands() {
        if (!isArranged) {
            isArranged = true;
            table = new OperandTable(pass, bitsets, enumerated, runs);
            for (Node subterm : subterms) {
                subterm.arrangeOperands();
            }
        }
    }

    @Override
    void prepareOwnScans() {
        if (!isArranged) {
            table = new OperandTable(pass, bitsets, enumerated, runs);
        }
        for (Node subterm : subterms) {
            subterm.prepareScans();
        }
    }

    @Override
    void requestOwnSpan(int fromTile, int toTile) {
        table.requestTiles(workspace.prefetcher, fromTile, toTile);
    }

    private static Operand[] selectOperands(Operand[] operands, int count, int encoding, int otherEncoding) {
        int selectedCount = 0;
        for (int index = 0; index < count; index++) {
            selectedCount += operands[index].encoding == encoding || operands[index].encoding == otherEncoding ? 1 : 0;
        }
        Operand[] selected = selectedCount == 0 ? NO_OPERANDS : new Operand[selectedCount];
        for (int index = 0, position = 0; position < selectedCount; index++) {
            if (operands[index].encoding == encoding || operands[index].encoding == otherEncoding) {
                selected[position++] = operands[index];
            }
        }
        return selected;
    }
}
