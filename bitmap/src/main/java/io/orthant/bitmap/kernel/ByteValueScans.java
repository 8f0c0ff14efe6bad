package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;
import static io.orthant.bitmap.kernel.ValueArrays.BYTES;
import static io.orthant.bitmap.kernel.ValueArrays.GROUP_STRIDE;
import static io.orthant.bitmap.kernel.ValueArrays.GROUP_WORDS;
import static io.orthant.bitmap.kernel.ValueArrays.SHORTS;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * Scans one tile of {@link ValueArrays} with a width of 1 in one pass, with one vector for each word of the members. {@code starts} is the
 * address of the table with the index of each group's first value.
 */
public final class ByteValueScans {
    public static final boolean IS_SUPPORTED = BYTES.length() == Long.SIZE;

    /** A 16-bit lane adds up two bytes of each word. */
    private static final int SUMMED_WORDS = 128;

    private ByteValueScans() {}

    /** Like {@link ValueComparisons#compareValues} and then {@link ValueArrays#spreadBits}. */
    public static void filterRows(
            long target, long members, long starts, long values, byte lowest, byte highest, long inversion) {
        ByteVector lowests = ByteVector.broadcast(BYTES, lowest);
        ByteVector spans = ByteVector.broadcast(BYTES, (byte) (highest - lowest));
        for (int group = 0; group < Bitsets.WORDS / GROUP_WORDS; group++) {
            long value = values + Memory.getInt(starts, group * GROUP_STRIDE);
            long groupMembers = members + (long) group * ValueArrays.GROUP_BYTES;
            long groupTarget = target + (long) group * ValueArrays.GROUP_BYTES;
            for (int index = 0; index < GROUP_WORDS; index++) {
                long word = ValueArrays.getWord(groupMembers, index);
                long bits = ByteVector.fromMemorySegment(BYTES, ADDRESS_SPACE, value & ADDRESS_MASK, ORDER)
                        .sub(lowests)
                        .compare(VectorOperators.ULE, spans)
                        .toLong();
                ValueArrays.putWord(
                        groupTarget,
                        index,
                        ValueArrays.getWord(groupTarget, index) & Long.expand(bits ^ inversion, word));
                value += Long.bitCount(word);
            }
        }
    }

    /** Adds the values of the members in the bitset {@code rows} to {@code totals}. */
    public static void addTotals(long rows, long members, long starts, long values, ValueTotals totals) {
        for (int word = 0; word < Bitsets.WORDS; word += SUMMED_WORDS) {
            long offset = (long) word * Long.BYTES;
            addWords(
                    rows + offset,
                    members + offset,
                    starts + (long) (word / GROUP_WORDS) * GROUP_STRIDE * Integer.BYTES,
                    values,
                    totals);
        }
    }

    private static void addWords(long rows, long members, long starts, long values, ValueTotals totals) {
        ByteVector minima = ByteVector.broadcast(BYTES, Byte.MAX_VALUE);
        ByteVector maxima = ByteVector.broadcast(BYTES, Byte.MIN_VALUE);
        ByteVector zeros = ByteVector.zero(BYTES);
        ShortVector sums = ShortVector.zero(SHORTS);
        long count = 0;
        long value = values;
        for (int index = 0; index < SUMMED_WORDS; index++) {
            if (index % GROUP_WORDS == 0) {
                value = values + Memory.getInt(starts, index / GROUP_WORDS * GROUP_STRIDE);
            }
            long word = ValueArrays.getWord(members, index);
            long bits = Long.compress(ValueArrays.getWord(rows, index), word);
            VectorMask<Byte> mask = VectorMask.fromLong(BYTES, bits);
            ByteVector vector = ByteVector.fromMemorySegment(BYTES, ADDRESS_SPACE, value & ADDRESS_MASK, ORDER);
            minima = minima.lanewise(VectorOperators.MIN, vector, mask);
            maxima = maxima.lanewise(VectorOperators.MAX, vector, mask);
            ShortVector pairs = zeros.blend(vector, mask).reinterpretAsShorts();
            sums = sums.add(pairs.lanewise(VectorOperators.LSHL, Byte.SIZE)
                    .lanewise(VectorOperators.ASHR, Byte.SIZE)
                    .add(pairs.lanewise(VectorOperators.ASHR, Byte.SIZE)));
            count += Long.bitCount(bits);
            value += Long.bitCount(word);
        }
        sums.intoArray(totals.laneSums, 0);
        totals.addLaneSums();
        totals.addExtremes(count, minima.reduceLanes(VectorOperators.MIN), maxima.reduceLanes(VectorOperators.MAX));
    }
}
