package io.orthant.bitmap.kernel;

import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Selects the IDs whose unsigned 32-bit hash lies from {@code firstHash} through {@code lastHash}. The hash is part of the
 * public interface (docs/expressions.md), and must never change.
 */
public record SampleFilter(int firstKey, int secondKey, int firstHash, int lastHash) {
    /** The IDs then fit the L1 cache. */
    public static final int BATCH_IDS = 2048;

    // Both are below 2^31, so SQL can compute each product in a signed 64-bit integer.
    private static final int FIRST_MULTIPLIER = 569_420_461;
    private static final int SECOND_MULTIPLIER = 1_935_289_751;

    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

    /** Replaces the low halves of the first {@code count} IDs, and of the rest of their group of 64, with hashes. */
    public void hashIds(int[] lowHalves, int[] highHalves, int count) {
        int paddedCount = (count + Long.SIZE - 1) & -Long.SIZE;
        mixHalves(lowHalves, highHalves, paddedCount, firstKey, 0);
        mixHalves(lowHalves, highHalves, paddedCount, secondKey, -1);
    }

    /** Returns one bit for each of the 64 {@code hashes} from {@code fromIndex} on, which is set if the hash is selected. */
    public long selectHashes(int[] hashes, int fromIndex) {
        // Flipping the sign bit of both sides makes the comparison unsigned.
        int first = firstHash + Integer.MIN_VALUE;
        int width = lastHash - first;
        long word = 0;
        for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
            word |= IntVector.fromArray(INTS, hashes, fromIndex + lane)
                            .sub(first)
                            .compare(LE, width)
                            .toLong()
                    << lane;
        }
        return word;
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

    /** Mixes each low half with {@code key} and with the bits of its high half in {@code highMask}. */
    private static void mixHalves(int[] lowHalves, int[] highHalves, int count, int key, int highMask) {
        for (int index = 0; index < count; index += INTS.length()) {
            IntVector mixed = IntVector.fromArray(INTS, highHalves, index)
                    .and(highMask)
                    .lanewise(XOR, IntVector.fromArray(INTS, lowHalves, index))
                    .lanewise(XOR, key);
            mixed = mixed.lanewise(LSHR, 16).lanewise(XOR, mixed).mul(FIRST_MULTIPLIER);
            mixed = mixed.lanewise(LSHR, 15).lanewise(XOR, mixed).mul(SECOND_MULTIPLIER);
            mixed.lanewise(LSHR, 15).lanewise(XOR, mixed).intoArray(lowHalves, index);
        }
    }
}
