package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.ULE;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Selects the IDs whose unsigned 32-bit hash lies from {@code firstHash} through {@code lastHash}. The hash is part of the
 * public interface (docs/expressions.md), and must never change.
 */
public record SampleFilter(int firstKey, int secondKey, int firstHash, int lastHash) {
    // Both are below 2^31, so SQL can compute each product in a signed 64-bit integer.
    private static final int FIRST_MULTIPLIER = 569_420_461;
    private static final int SECOND_MULTIPLIER = 1_935_289_751;

    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

    /**
     * Writes one bit for each of {@code count} IDs to {@code bits}, in whole words, which is set if the ID is selected. The 32-bit halves of the
     * IDs need the padding of scratch memory.
     *
     * @param highHalves 0 if all IDs have the high half {@code commonHighHalf}, which must otherwise be 0
     */
    public void selectIds(long bits, long lowHalves, long highHalves, int commonHighHalf, int count) {
        IntVector highKeys = IntVector.broadcast(INTS, commonHighHalf ^ secondKey);
        for (int word = 0; word * Long.SIZE < count; word++) {
            long selected = 0;
            for (int lane = 0; lane < Long.SIZE; lane = (lane + INTS.length()) & Bitsets.OFFSET_MASK) {
                long offset = ((long) word * Long.SIZE + lane) * Integer.BYTES;
                IntVector mixed = IntVector.fromMemorySegment(
                                INTS, ADDRESS_SPACE, (lowHalves + offset) & ADDRESS_MASK, ORDER)
                        .lanewise(XOR, firstKey);
                mixed = mixed.lanewise(LSHR, 16).lanewise(XOR, mixed).mul(FIRST_MULTIPLIER);
                mixed = mixed.lanewise(LSHR, 15).lanewise(XOR, mixed).mul(SECOND_MULTIPLIER);
                mixed = mixed.lanewise(LSHR, 15).lanewise(XOR, mixed).lanewise(XOR, highKeys);
                if (highHalves != 0) {
                    mixed = IntVector.fromMemorySegment(
                                    INTS, ADDRESS_SPACE, (highHalves + offset) & ADDRESS_MASK, ORDER)
                            .lanewise(XOR, mixed);
                }
                mixed = mixed.lanewise(LSHR, 16).lanewise(XOR, mixed).mul(FIRST_MULTIPLIER);
                mixed = mixed.lanewise(LSHR, 15).lanewise(XOR, mixed).mul(SECOND_MULTIPLIER);
                selected |= mixed.lanewise(LSHR, 15)
                                .lanewise(XOR, mixed)
                                .sub(firstHash)
                                .compare(ULE, lastHash - firstHash)
                                .toLong()
                        << lane;
            }
            ValueArrays.putWord(bits, word, selected);
        }
    }

    public boolean selectsId(long id) {
        int hash = mixBits(mixBits((int) id ^ firstKey) ^ (int) (id >>> Integer.SIZE) ^ secondKey);
        return Integer.compareUnsigned(hash - firstHash, lastHash - firstHash) <= 0;
    }

    private static int mixBits(int value) {
        int mixed = (value ^ value >>> 16) * FIRST_MULTIPLIER;
        mixed = (mixed ^ mixed >>> 15) * SECOND_MULTIPLIER;
        return mixed ^ mixed >>> 15;
    }
}
