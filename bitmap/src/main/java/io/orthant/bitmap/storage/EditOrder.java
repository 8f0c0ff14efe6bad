package io.orthant.bitmap.storage;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** Sorts edits stably by a tag ID or a row. An <em>entry</em> has that key in its high half, and the edit's index in its low half. */
final class EditOrder {
    private static final int DIGIT_BITS = 10;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

    /** For fewer entries, clearing and summing the counters of a radix sort costs more than it saves. */
    private static final int MIN_RADIX_SORTED_COUNT = 128;

    private EditOrder() {}

    /** Returns the entries of the edits {@code [0, count)} in ascending order. No key may be negative. */
    static long[] sortEdits(int count, IntUnaryOperator keyByIndex) {
        long[] entries = new long[count];
        int usedBits = 0;
        for (int index = 0; index < count; index++) {
            int key = keyByIndex.applyAsInt(index);
            entries[index] = (long) key << Integer.SIZE | index;
            usedBits |= key;
        }
        if (count < MIN_RADIX_SORTED_COUNT) {
            Arrays.sort(entries);
            return entries;
        }
        long[] target = new long[count];
        int[] offsets = new int[1 << DIGIT_BITS];
        for (int shift = Integer.SIZE; usedBits != 0; shift += DIGIT_BITS, usedBits >>>= DIGIT_BITS) {
            distributeEntries(entries, target, shift, offsets);
            long[] source = entries;
            entries = target;
            target = source;
        }
        return entries;
    }

    static int getKey(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }

    static int getIndex(long entry) {
        return (int) entry;
    }

    private static void distributeEntries(long[] entries, long[] target, int shift, int[] offsets) {
        Arrays.fill(offsets, 0);
        for (long entry : entries) {
            offsets[(int) (entry >>> shift) & DIGIT_MASK]++;
        }
        for (int digit = 0, offset = 0; digit < offsets.length; digit++) {
            int digitCount = offsets[digit];
            offsets[digit] = offset;
            offset += digitCount;
        }
        for (long entry : entries) {
            target[offsets[(int) (entry >>> shift) & DIGIT_MASK]++] = entry;
        }
    }
}
