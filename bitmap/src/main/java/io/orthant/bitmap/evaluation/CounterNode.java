package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Scratch;
import io.orthant.bitmap.kernel.ValueLists;
import io.orthant.bitmap.storage.TagCursor;
import java.util.Arrays;

/**
 * Counts per user in how many operands it occurs, with one bitset per binary digit. For {@code AT_LEAST} the counters
 * start so high that they overflow at the threshold; {@code XOR} is a counter of one digit.
 */
final class CounterNode implements Node {
    /** Up to this many members, incrementing their counters one by one beats a pass over each digit. */
    private static final int MAX_SCALAR_CARDINALITY = 64;

    private final Scratch scratch;
    private final Operands operands;
    /** 1 for {@code XOR}. */
    private final int threshold;

    private final long[] digits;
    private final boolean hasWidePattern;

    CounterNode(Scratch scratch, Operands operands, int threshold) {
        this.scratch = scratch;
        this.operands = operands;
        this.threshold = threshold;
        hasWidePattern = Arrays.stream(operands.nodes).anyMatch(WidePattern.class::isInstance);
        digits = new long[Math.max(1, Integer.SIZE - Integer.numberOfLeadingZeros(threshold - 1))];
    }

    @Override
    public boolean load(long chunkIndex) {
        return operands.load(chunkIndex) >= (hasWidePattern ? 1 : threshold);
    }

    @Override
    public int evaluate(long target) {
        int depth = scratch.getDepth();
        long overflow = scratch.pushCleared();
        long carry = scratch.push();
        long initialCount = threshold == 1 ? 0 : (1L << digits.length) - threshold;
        for (int index = 0; index < digits.length; index++) {
            digits[index] = scratch.pushCleared();
            if ((initialCount >>> index & 1) != 0) {
                Bitsets.addAll(digits[index], Bitsets.FULL);
            }
        }
        for (int index = 0; index < operands.loadedTagCount; index++) {
            incrementTag(operands.getLoadedTag(index), carry, overflow);
        }
        for (int index = 0; index < operands.nodes.length; index++) {
            if (operands.isNodeLoaded[index] && operands.nodes[index] instanceof WidePattern pattern) {
                pattern.forEachTag(tag -> incrementTag(tag, carry, overflow));
            } else if (operands.isNodeLoaded[index]) {
                operands.nodes[index].evaluate(carry);
                incrementBitset(carry, overflow);
            }
        }
        long result = threshold == 1 ? digits[0] : overflow;
        if (target != 0) {
            Bitsets.copy(target, result);
        }
        int cardinality = Bitsets.count(result);
        scratch.popTo(depth);
        return cardinality;
    }

    @Override
    public long findNextChunk(long from) {
        return operands.findNextChunk(from);
    }

    private void incrementTag(TagCursor tag, long carry, long overflow) {
        if (tag.getMaxCardinality() <= MAX_SCALAR_CARDINALITY) {
            incrementValues(carry, tag.appendValues(carry, 0), overflow);
        } else {
            Bitsets.clear(carry);
            tag.addTo(carry);
            incrementBitset(carry, overflow);
        }
    }

    private void incrementBitset(long carry, long overflow) {
        for (long digit : digits) {
            Bitsets.addCarry(digit, carry);
        }
        Bitsets.addAll(overflow, carry);
    }

    private void incrementValues(long values, int count, long overflow) {
        for (int index = 0; index < count; index++) {
            int value = ValueLists.getValue(values, index);
            int carry = 1;
            for (long digit : digits) {
                int bit = Bitsets.getBit(digit, value);
                Bitsets.putBit(digit, value, bit ^ carry);
                carry &= bit;
            }
            Bitsets.putBit(overflow, value, Bitsets.getBit(overflow, value) | carry);
        }
    }
}
