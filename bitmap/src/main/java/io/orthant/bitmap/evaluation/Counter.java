package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.BitCounters;
import io.orthant.bitmap.kernel.Bitsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Counts per row in how many operands it occurs, with one register per binary digit.
 *
 * @param overflow the register of the rows whose counter has overflowed
 */
record Counter(int firstDigit, int digitCount, int overflow, long initialValue) {
    /** Returns counters that start so high that they overflow, into {@code target}, at {@code threshold}. */
    static Counter ofThreshold(int target, int threshold) {
        int digitCount = Math.max(2, Integer.SIZE - Integer.numberOfLeadingZeros(threshold - 1));
        return new Counter(target + 1, digitCount, target, (1L << digitCount) - threshold);
    }

    /** Returns counters whose lowest digit is {@code target}. */
    static Counter ofParity(int target) {
        return new Counter(target, 2, target + 2, 0);
    }

    /** Returns the count at which the counters overflow. */
    int getThreshold() {
        return (int) ((1L << digitCount) - initialValue);
    }

    int getRegisterCount() {
        return digitCount + 1;
    }

    TileStep createResetStep() {
        return (window, tile) -> {
            Bitsets.fill(window.locateTile(overflow, tile), 0);
            for (int digit = 0; digit < digitCount; digit++) {
                Bitsets.fill(window.locateTile(firstDigit + digit, tile), -(initialValue >>> digit & 1));
            }
            window.workspace.cost += getRegisterCount() * Costs.SCRATCH_TILE;
        };
    }

    /** Returns a step that runs the steps of {@code stepFactory}, which must not read this counter. */
    Step createAdditionStep(Function<Addition, List<Step>> stepFactory) {
        return window -> {
            BitCounters counters = new BitCounters(
                    window.locateRegister(firstDigit),
                    window.registerStride,
                    digitCount,
                    window.locateRegister(overflow));
            Addition addition = new Addition(window, counters);
            List<Step> steps = new ArrayList<>(stepFactory.apply(addition));
            steps.add(_ -> addition.startFlush());
            return new Sequence(window, steps.iterator());
        };
    }
}
