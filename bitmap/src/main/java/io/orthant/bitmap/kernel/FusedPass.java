package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Bitsets.SPAN_MASK;
import static io.orthant.bitmap.kernel.Bitsets.SPECIES;
import static io.orthant.bitmap.kernel.Bitsets.VECTOR_BYTES;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * Computes an intersection of clauses, each a union of bitsets, in one pass straight from memory. The last clause may be
 * negated. For one thread.
 */
public final class FusedPass {
    /** With more, the loop would exceed the JIT's limit on nodes, and allocate its vectors (journal/evaluator.md). */
    public static final int MAX_OPERANDS = 8;

    // Most passes fit one of two fixed shapes, whose loops need no masks and no branches.
    private static final int SINGLE_CLAUSES = 4;
    private static final int TRIPLE_CLAUSES = 3;
    private static final int TRIPLE_WIDTH = 3;

    private final long[] operands = new long[MAX_OPERANDS];
    private final long[] paddedOperands = new long[TRIPLE_CLAUSES * TRIPLE_WIDTH];
    private final boolean padsTriples;
    private int count;
    /** Has a bit at the index after each clause's last operand. */
    private int clauseEnds;

    private boolean isLastNegated;

    /** The masks of the general loop are cheap only with AVX-512, which gains nothing from the triples (journal/skipping-rows.md). */
    public FusedPass() {
        this(VECTOR_BYTES < Bitsets.ALIGNMENT);
    }

    FusedPass(boolean padsTriples) {
        this.padsTriples = padsTriples;
    }

    /** Adds {@code bitset} to the current clause. */
    public void addOperand(long bitset) {
        operands[count++] = bitset;
    }

    /** Ends the current clause, which must have an operand. No clause may follow a negated one. */
    public void endClause(boolean isNegated) {
        clauseEnds |= 1 << count;
        isLastNegated = isNegated;
    }

    /**
     * Returns the cardinality of the result, writes it to {@code target} unless that is 0, and resets this pass.
     *
     * @param tileCount the number of contiguous bitsets at each operand and at the target
     */
    public int execute(long target, int tileCount) {
        int cardinality = 0;
        long negationBits = isLastNegated ? -1 : 0;
        if (count == 1 && !isLastNegated && target == 0) {
            for (int index = 0; index < tileCount; index++) {
                cardinality += Bitsets.count(operands[0] + (long) index * Bitsets.BYTES);
            }
        } else if (padClauses(SINGLE_CLAUSES, 1)) {
            cardinality = combineSingles(paddedOperands, negationBits, target, tileCount);
        } else if (padsTriples && padClauses(TRIPLE_CLAUSES, TRIPLE_WIDTH)) {
            cardinality = combineTriples(paddedOperands, negationBits, target, tileCount);
        } else {
            cardinality = combineOperands(operands, count, clauseEnds, negationBits, target, tileCount);
        }
        reset();
        return cardinality;
    }

    public int getOperandCount() {
        return count;
    }

    public void reset() {
        count = 0;
        clauseEnds = 0;
    }

    /**
     * Returns whether the clauses fit {@code clauseCount} clauses of {@code width} operands, and then writes those to {@link #paddedOperands}.
     * The first clause and the last operand of each clause repeat as needed.
     */
    private boolean padClauses(int clauseCount, int width) {
        int missingCount = clauseCount - Integer.bitCount(clauseEnds);
        if (missingCount < 0 || (isLastNegated && missingCount == clauseCount - 1)) {
            return false;
        }
        for (int clause = 0, start = 0, laterEnds = clauseEnds; clause < clauseCount; clause++) {
            int end = Integer.numberOfTrailingZeros(laterEnds);
            if (end - start > width) {
                return false;
            }
            for (int index = 0; index < width; index++) {
                paddedOperands[clause * width + index] = operands[Math.min(start + index, end - 1)];
            }
            if (clause >= missingCount) {
                start = end;
                laterEnds &= laterEnds - 1;
            }
        }
        return true;
    }

    /** Intersects four operands. */
    private static int combineSingles(long[] operands, long negationBits, long target, int tileCount) {
        long stream0 = operands[0] & ADDRESS_MASK;
        long stream1 = operands[1] & ADDRESS_MASK;
        long stream2 = operands[2] & ADDRESS_MASK;
        long stream3 = operands[3] & ADDRESS_MASK;
        long output = target & ADDRESS_MASK;
        LongVector negation = LongVector.broadcast(SPECIES, negationBits);
        LongVector counts = LongVector.zero(SPECIES);
        for (int offset = 0; offset < (tileCount & SPAN_MASK) * Bitsets.BYTES; offset += VECTOR_BYTES) {
            LongVector result = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream3 + offset, ORDER)
                    .lanewise(VectorOperators.XOR, negation)
                    .and(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream0 + offset, ORDER))
                    .and(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream1 + offset, ORDER))
                    .and(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream2 + offset, ORDER));
            if (output != 0) {
                result.intoMemorySegment(ADDRESS_SPACE, output + offset, ORDER);
            }
            counts = result.lanewise(VectorOperators.BIT_COUNT).add(counts);
        }
        return (int) counts.reduceLanes(VectorOperators.ADD);
    }

    /** Intersects three unions of three operands. */
    private static int combineTriples(long[] operands, long negationBits, long target, int tileCount) {
        long stream0 = operands[0] & ADDRESS_MASK;
        long stream1 = operands[1] & ADDRESS_MASK;
        long stream2 = operands[2] & ADDRESS_MASK;
        long stream3 = operands[3] & ADDRESS_MASK;
        long stream4 = operands[4] & ADDRESS_MASK;
        long stream5 = operands[5] & ADDRESS_MASK;
        long stream6 = operands[6] & ADDRESS_MASK;
        long stream7 = operands[7] & ADDRESS_MASK;
        long stream8 = operands[8] & ADDRESS_MASK;
        long output = target & ADDRESS_MASK;
        LongVector negation = LongVector.broadcast(SPECIES, negationBits);
        LongVector counts = LongVector.zero(SPECIES);
        for (int offset = 0; offset < (tileCount & SPAN_MASK) * Bitsets.BYTES; offset += VECTOR_BYTES) {
            LongVector result = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream6 + offset, ORDER)
                    .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream7 + offset, ORDER))
                    .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream8 + offset, ORDER))
                    .lanewise(VectorOperators.XOR, negation)
                    .and(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream0 + offset, ORDER)
                            .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream1 + offset, ORDER))
                            .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream2 + offset, ORDER)))
                    .and(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream3 + offset, ORDER)
                            .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream4 + offset, ORDER))
                            .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream5 + offset, ORDER)));
            if (output != 0) {
                result.intoMemorySegment(ADDRESS_SPACE, output + offset, ORDER);
            }
            counts = result.lanewise(VectorOperators.BIT_COUNT).add(counts);
        }
        return (int) counts.reduceLanes(VectorOperators.ADD);
    }

    /**
     * Each operand has a load instruction of its own, because an inner loop over the operands reads memory a quarter more
     * slowly. An operand's mask is set if it continues the clause of the previous one.
     */
    @SuppressWarnings("LabelledBreakTarget") // One condition per operand compiles to slower code.
    private static int combineOperands(
            long[] operands, int count, int clauseEnds, long negationBits, long target, int tileCount) {
        long stream0 = operands[0] & ADDRESS_MASK;
        long stream1 = operands[1] & ADDRESS_MASK;
        long stream2 = operands[2] & ADDRESS_MASK;
        long stream3 = operands[3] & ADDRESS_MASK;
        long stream4 = operands[4] & ADDRESS_MASK;
        long stream5 = operands[5] & ADDRESS_MASK;
        long stream6 = operands[6] & ADDRESS_MASK;
        long stream7 = operands[7] & ADDRESS_MASK;
        VectorMask<Long> mask1 = SPECIES.maskAll((clauseEnds & 1 << 1) == 0);
        VectorMask<Long> mask2 = SPECIES.maskAll((clauseEnds & 1 << 2) == 0);
        VectorMask<Long> mask3 = SPECIES.maskAll((clauseEnds & 1 << 3) == 0);
        VectorMask<Long> mask4 = SPECIES.maskAll((clauseEnds & 1 << 4) == 0);
        VectorMask<Long> mask5 = SPECIES.maskAll((clauseEnds & 1 << 5) == 0);
        VectorMask<Long> mask6 = SPECIES.maskAll((clauseEnds & 1 << 6) == 0);
        VectorMask<Long> mask7 = SPECIES.maskAll((clauseEnds & 1 << 7) == 0);
        long output = target & ADDRESS_MASK;
        LongVector ones = LongVector.broadcast(SPECIES, -1L);
        LongVector negation = LongVector.broadcast(SPECIES, negationBits);
        LongVector counts = LongVector.zero(SPECIES);
        for (int offset = 0;
                offset < (tileCount & SPAN_MASK) * Bitsets.BYTES;
                offset = (offset + VECTOR_BYTES) & Bitsets.OFFSET_MASK) {
            LongVector result = ones;
            LongVector union = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream0 + offset, ORDER);
            clauses:
            {
                if (count == 1) {
                    break clauses;
                }
                result = union.and(result).blend(result, mask1);
                union = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream1 + offset, ORDER)
                        .lanewise(VectorOperators.OR, union, mask1);
                if (count == 2) {
                    break clauses;
                }
                result = union.and(result).blend(result, mask2);
                union = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream2 + offset, ORDER)
                        .lanewise(VectorOperators.OR, union, mask2);
                if (count == 3) {
                    break clauses;
                }
                result = union.and(result).blend(result, mask3);
                union = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream3 + offset, ORDER)
                        .lanewise(VectorOperators.OR, union, mask3);
                if (count == 4) {
                    break clauses;
                }
                result = union.and(result).blend(result, mask4);
                union = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream4 + offset, ORDER)
                        .lanewise(VectorOperators.OR, union, mask4);
                if (count == 5) {
                    break clauses;
                }
                result = union.and(result).blend(result, mask5);
                union = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream5 + offset, ORDER)
                        .lanewise(VectorOperators.OR, union, mask5);
                if (count == 6) {
                    break clauses;
                }
                result = union.and(result).blend(result, mask6);
                union = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream6 + offset, ORDER)
                        .lanewise(VectorOperators.OR, union, mask6);
                if (count == 7) {
                    break clauses;
                }
                result = union.and(result).blend(result, mask7);
                union = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream7 + offset, ORDER)
                        .lanewise(VectorOperators.OR, union, mask7);
            }
            result = negation.lanewise(VectorOperators.XOR, union).and(result);
            if (output != 0) {
                result.intoMemorySegment(ADDRESS_SPACE, output + offset, ORDER);
            }
            counts = result.lanewise(VectorOperators.BIT_COUNT).add(counts);
        }
        return (int) counts.reduceLanes(VectorOperators.ADD);
    }
}
