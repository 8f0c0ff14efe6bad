package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Bitsets.SPECIES;
import static io.orthant.bitmap.kernel.Bitsets.VECTOR_BYTES;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;

import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Computes an intersection of clauses, each a possibly negated union of bitsets, in registers and in one pass. For one
 * thread. Operands from files should have gone through a {@link BitsetLoader}.
 */
public final class FusedPass {
    private static final int STEP_BYTES = 4 * VECTOR_BYTES;

    // An operand is two longs: its address and one of these codes.
    private static final int OPERAND_LONGS = 2;
    private static final long CLAUSE_CONTINUES = 1;
    private static final long CLAUSE_ENDS = 0;
    private static final long NEGATED_CLAUSE_ENDS = -1;

    private long[] operands = new long[32 * OPERAND_LONGS];
    private int length;

    /** Adds {@code bitset} to the current clause. */
    public void addOperand(long bitset) {
        if (length == operands.length) {
            operands = Arrays.copyOf(operands, 2 * length);
        }
        operands[length] = bitset;
        operands[length + 1] = CLAUSE_CONTINUES;
        length += OPERAND_LONGS;
    }

    /** Ends the current clause, which must have an operand. */
    public void endClause(boolean isNegated) {
        operands[length - 1] = isNegated ? NEGATED_CLAUSE_ENDS : CLAUSE_ENDS;
    }

    /** Returns the cardinality of the result, writes it to {@code target} unless that is 0, and resets this pass. */
    public int execute(long target) {

        int cardinality = combineOperands(operands, length, target);
        reset();
        return cardinality;
    }

    public void reset() {
        length = 0;
    }

    /** Unrolled by hand, because vectors stay in registers only as local variables of one method. */
    private static int combineOperands(long[] operands, int length, long target) {
        LongVector zero = LongVector.zero(SPECIES);
        LongVector ones = LongVector.broadcast(SPECIES, -1L);
        LongVector counts = zero;
        for (int offset = 0; offset < Bitsets.BYTES; offset += STEP_BYTES) {
            LongVector result0 = ones;
            LongVector result1 = ones;
            LongVector result2 = ones;
            LongVector result3 = ones;
            int index = 0;
            do {
                LongVector union0 = zero;
                LongVector union1 = zero;
                LongVector union2 = zero;
                LongVector union3 = zero;
                long code;
                do {
                    long bits = (operands[index] + offset) & ADDRESS_MASK;
                    code = operands[index + 1];
                    index += OPERAND_LONGS;
                    union0 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, bits, ORDER)
                            .or(union0);
                    union1 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, bits + VECTOR_BYTES, ORDER)
                            .or(union1);
                    union2 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, bits + 2L * VECTOR_BYTES, ORDER)
                            .or(union2);
                    union3 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, bits + 3L * VECTOR_BYTES, ORDER)
                            .or(union3);
                } while (code == CLAUSE_CONTINUES);
                LongVector negation = LongVector.broadcast(SPECIES, code);
                result0 = union0.lanewise(VectorOperators.XOR, negation).and(result0);
                result1 = union1.lanewise(VectorOperators.XOR, negation).and(result1);
                result2 = union2.lanewise(VectorOperators.XOR, negation).and(result2);
                result3 = union3.lanewise(VectorOperators.XOR, negation).and(result3);
            } while (index < length);
            if (target != 0) {
                long address = (target + offset) & ADDRESS_MASK;
                result0.intoMemorySegment(ADDRESS_SPACE, address, ORDER);
                result1.intoMemorySegment(ADDRESS_SPACE, address + VECTOR_BYTES, ORDER);
                result2.intoMemorySegment(ADDRESS_SPACE, address + 2L * VECTOR_BYTES, ORDER);
                result3.intoMemorySegment(ADDRESS_SPACE, address + 3L * VECTOR_BYTES, ORDER);
            }
            counts = result0.lanewise(VectorOperators.BIT_COUNT)
                    .add(result1.lanewise(VectorOperators.BIT_COUNT))
                    .add(result2.lanewise(VectorOperators.BIT_COUNT))
                    .add(result3.lanewise(VectorOperators.BIT_COUNT))
                    .add(counts);
        }
        return (int) counts.reduceLanes(VectorOperators.ADD);
    }
}
