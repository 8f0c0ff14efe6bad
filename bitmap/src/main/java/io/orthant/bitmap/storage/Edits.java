package io.orthant.bitmap.storage;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.ValueLists;
import java.util.Arrays;

/**
 * The net changes to one tag in one chunk, as stored in a delta file. They are an immutable {@code char[]}: the number of
 * removes, the sorted removes, then the sorted adds. Removes apply first.
 */
final class Edits {
    static final char[] NONE = {0};

    private Edits() {}

    static int getCount(char[] edits) {
        return edits.length - 1;
    }

    static int getFirstAddIndex(char[] edits) {
        return 1 + edits[0];
    }

    /** Returns the edits that have the effect of {@code older} followed by {@code newer}. */
    static char[] merge(char[] older, char[] newer) {
        if (getCount(older) == 0) {
            return newer;
        }
        char[] merged = new char[older.length + getCount(newer)];
        int olderAdds = getFirstAddIndex(older);
        int newerAdds = getFirstAddIndex(newer);
        int addsStart = writeUnion(merged, 1, older, 1, olderAdds, newer, 1, newerAdds);
        merged[0] = (char) (addsStart - 1);
        int length = writeAdds(merged, addsStart, older, olderAdds, newer);
        return length == merged.length ? merged : Arrays.copyOf(merged, length);
    }

    /** Returns a new array with the result of {@code edits} on the sorted {@code values}, both from index 1 on. */
    static char[] applyToValues(char[] values, char[] edits) {
        char[] result = new char[values.length + edits.length - getFirstAddIndex(edits)];
        int length = writeAdds(result, 1, values, 1, edits);
        return length == result.length ? result : Arrays.copyOf(result, length);
    }

    static void applyToBitset(long bitset, char[] edits) {
        for (int index = 1; index < getFirstAddIndex(edits); index++) {
            Bitsets.putBit(bitset, edits[index], 0);
        }
        ValueLists.scatter(bitset, edits, getFirstAddIndex(edits));
    }

    /** Returns {@code edits} without the values in the bitset {@code deleted}; the same array if it has none of them. */
    static char[] subtract(char[] edits, long deleted) {
        char[] kept = new char[edits.length];
        int length = 1;
        for (int index = 1; index < edits.length; index++) {
            if (Bitsets.getBit(deleted, edits[index]) == 0) {
                kept[length++] = edits[index];
                if (index < getFirstAddIndex(edits)) {
                    kept[0]++;
                }
            }
        }
        return length == edits.length ? edits : Arrays.copyOf(kept, length);
    }

    /** Writes {@code values} from {@code from} on, as changed by {@code edits}; returns the end of the output. */
    private static int writeAdds(char[] target, int position, char[] values, int from, char[] edits) {
        int addIndex = getFirstAddIndex(edits);
        int spanStart = from;
        int end = position;
        for (int index = 1; index < getFirstAddIndex(edits); index++) {
            int found = Arrays.binarySearch(values, spanStart, values.length, edits[index]);
            if (found >= 0) {
                int addEnd = addIndex;
                while (addEnd < edits.length && edits[addEnd] < edits[index]) {
                    addEnd++;
                }
                end = writeUnion(target, end, values, spanStart, found, edits, addIndex, addEnd);
                spanStart = found + 1;
                addIndex = addEnd;
            }
        }
        return writeUnion(target, end, values, spanStart, values.length, edits, addIndex, edits.length);
    }

    /** Writes the union of two sorted spans and returns the end of the output. Fastest if the second is short. */
    private static int writeUnion(
            char[] target,
            int position,
            char[] left,
            int leftFrom,
            int leftTo,
            char[] right,
            int rightFrom,
            int rightTo) {
        int end = position;
        int leftIndex = leftFrom;
        int rightIndex = rightFrom;
        for (; rightIndex < rightTo && leftIndex < leftTo; rightIndex++) {
            int found = Arrays.binarySearch(left, leftIndex, leftTo, right[rightIndex]);
            int smallerCount = (found >= 0 ? found : -found - 1) - leftIndex;
            System.arraycopy(left, leftIndex, target, end, smallerCount);
            end += smallerCount;
            leftIndex += found >= 0 ? smallerCount + 1 : smallerCount;
            target[end++] = right[rightIndex];
        }
        System.arraycopy(left, leftIndex, target, end, leftTo - leftIndex);
        end += leftTo - leftIndex;
        System.arraycopy(right, rightIndex, target, end, rightTo - rightIndex);
        return end + rightTo - rightIndex;
    }
}
