package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Bitsets.SPECIES;
import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;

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

    /** Replaces the first {@code count} of {@link #BATCH_IDS} {@code ids}, and the rest of their group of 64, with hashes. */
    public void hashIds(long[] ids, int count) {
        int paddedCount = (count + Long.SIZE - 1) & -Long.SIZE;
        mixLowHalves(ids, paddedCount, firstKey, 0);
        mixLowHalves(ids, paddedCount, secondKey, -1L);
    }

    /** Returns one bit for each of the 64 {@code hashes} from {@code fromIndex} on, which is set if the hash is selected. */
    public long selectHashes(long[] hashes, int fromIndex) {
        long first = Integer.toUnsignedLong(firstHash);
        long width = Integer.toUnsignedLong(lastHash - firstHash);
        long word = 0;
        for (int lane = 0; lane < Long.SIZE; lane += SPECIES.length()) {
            word |= LongVector.fromArray(SPECIES, hashes, fromIndex + lane)
                            .sub(first)
                            .and(0xFFFF_FFFFL)
                            .compare(LE, width)
                            .toLong()
                    << lane;
        }
        return word;
    }

    /** Mixes the low half of each value with {@code key} and with the bits of its high half in {@code highMask}. */
    private static void mixLowHalves(long[] values, int count, int key, long highMask) {
        for (int index = 0; index < count; index += SPECIES.length()) {
            LongVector vector = LongVector.fromArray(SPECIES, values, index);
            IntVector mixed = vector.lanewise(LSHR, Integer.SIZE)
                    .and(highMask)
                    .lanewise(XOR, vector)
                    .reinterpretAsInts()
                    .lanewise(XOR, key);
            mixed = mixed.lanewise(LSHR, 16).lanewise(XOR, mixed).mul(FIRST_MULTIPLIER);
            mixed = mixed.lanewise(LSHR, 15).lanewise(XOR, mixed).mul(SECOND_MULTIPLIER);
            mixed.lanewise(LSHR, 15)
                    .lanewise(XOR, mixed)
                    .reinterpretAsLongs()
                    .and(0xFFFF_FFFFL)
                    .or(vector.and(-1L << Integer.SIZE))
                    .intoArray(values, index);
        }
    }
}
