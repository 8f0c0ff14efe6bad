package io.orthant.bitmap.evaluation;

import java.util.Arrays;

/** Numbers distinct rows in the order of their first addition, and keeps for each a bit of every factor that it was added for. */
final class EditedRows {
    int[] rows = {};
    long[] factorBits = {};
    int count;

    /** A hash table of each row's index plus 1, at most half full. */
    private int[] slots = {};

    /** Must precede the addition of up to {@code addedCount} rows. */
    void reserveRows(int addedCount) {
        if (count + addedCount <= rows.length) {
            return;
        }
        int capacity = Math.max(64, 2 * Integer.highestOneBit(count + addedCount));
        rows = Arrays.copyOf(rows, capacity);
        factorBits = Arrays.copyOf(factorBits, capacity);
        slots = new int[2 * capacity];
        for (int index = 0; index < count; index++) {
            slots[findSlot(rows[index])] = index + 1;
        }
    }

    /** Returns the index of {@code row}. */
    int addRow(int row, long factorBit) {
        int slot = findSlot(row);
        if (slots[slot] == 0) {
            rows[count++] = row;
            slots[slot] = count;
        }
        factorBits[slots[slot] - 1] |= factorBit;
        return slots[slot] - 1;
    }

    private int findSlot(int row) {
        int slot = (row * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(slots.length - 1);
        while (slots[slot] != 0 && rows[slots[slot] - 1] != row) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }
}
