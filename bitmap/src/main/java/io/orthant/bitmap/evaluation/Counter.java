package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.BitCounters;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.storage.TagView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Counts per row in how many operands it occurs, with one register per binary digit.
 *
 * @param overflow the register of the rows whose counter has overflowed
 */
record Counter(int firstDigit, int digitCount, int overflow, long initialValue) {
    /** Per tile. Up to this many members, incrementing their counters one by one beats a pass over the digits. */
    private static final int MAX_SCALAR_VALUES = 32;

    /** Returns counters that start so high that they overflow, into {@code target}, at {@code threshold}. */
    static Counter ofThreshold(int target, int threshold) {
        int digitCount = Math.max(2, Integer.SIZE - Integer.numberOfLeadingZeros(threshold - 1));
        return new Counter(target + 1, digitCount, target, (1L << digitCount) - threshold);
    }

    /** Returns counters whose lowest digit is {@code target}. */
    static Counter ofParity(int target) {
        return new Counter(target, 2, target + 2, 0);
    }

    int getRegisterCount() {
        return digitCount + 1;
    }

    List<Step> createResetSteps() {
        List<Step> steps = new ArrayList<>(List.of(Step.fillRegister(overflow, 0)));
        for (int digit = 0; digit < digitCount; digit++) {
            steps.add(Step.fillRegister(firstDigit + digit, -(initialValue >>> digit & 1)));
        }
        return steps;
    }

    Step createAdditionStep(Clause addends) {
        return window -> {
            BitCounters counters = new BitCounters(
                    window.locateRegister(firstDigit),
                    window.registerStride,
                    digitCount,
                    window.locateRegister(overflow));
            Union union = new Union(addends, window);
            window.workspace.prefetcher.loadExtents();
            union.seek(window);
            List<Operand> denseOperands = new ArrayList<>();
            for (Operand operand : union.operands) {
                boolean isSparse = operand.encoding == TagView.LIST
                        ? operand.getSize() <= MAX_SCALAR_VALUES * window.getTileCount()
                        : operand.isEnumerated();
                addRows(window.workspace, counters, operand, isSparse);
                if (!isSparse) {
                    denseOperands.add(operand);
                }
            }
            TileStep step = (_, tile) -> addBitsets(window.workspace, counters, denseOperands, tile);
            return step.start(window);
        };
    }

    /** Adds the tail of {@code operand}, and its block too if {@code includesBlock}. */
    private static void addRows(Workspace workspace, BitCounters counters, Operand operand, boolean includesBlock) {
        long rows = workspace.scratch.allocate(
                (operand.tailCount + (includesBlock ? operand.getSize() : 0L)) * Integer.BYTES);
        int count = includesBlock ? operand.appendRows(rows, 0) : operand.writeNewTailRows(rows);
        counters.addRows(rows, count);
        workspace.cost += 3L * count * Costs.PROBE;
    }

    private static void addBitsets(Workspace workspace, BitCounters counters, List<Operand> operands, int tile) {
        long[] addends = new long[BitCounters.ADDEND_COUNT];
        int count = 0;
        for (Operand operand : operands) {
            if (operand.seek(tile, tile + 1) == 0) {
                continue;
            }
            if (operand.encoding == TagView.BITSET) {
                addends[count] = operand.getBitset(tile);
            } else {
                addends[count] = workspace.getBlock(count);
                Bitsets.clear(addends[count], 1);
                workspace.cost += operand.scatterTo(addends[count]);
            }
            workspace.cost += Costs.BITSET_TILE;
            if (++count == addends.length) {
                counters.addBitsets(tile, addends);
                count = 0;
            }
        }
        if (count > 0) {
            Arrays.fill(addends, count, addends.length, Bitsets.EMPTY);
            counters.addBitsets(tile, addends);
        }
    }
}
