package io.orthant.bitmap.evaluation;

/** Numbers distinct rows in the order of their first addition, and keeps for each a bit of every factor that it was added for. */
final class EditedRows {
    final int[] rows;
    final long[] factorBits;
    int count;

    /** A hash table of each row's index plus 1, at most a quarter full. */
    private final char[] slots;

    /** @param maxCount at most 65,535 */
    EditedRows(int maxCount) {
        rows = new int[maxCount];
        factorBits = new long[maxCount];
        slots = new char[8 * Integer.highestOneBit(maxCount)];
    }

    /** Returns the index of {@code row}. */
    int addRow(int row, long factorBit) {
        int slot = (row * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(slots.length - 1);
        while (slots[slot] != 0 && rows[slots[slot] - 1] != row) {
            slot = (slot + 1) & (slots.length - 1);
        }
        if (slots[slot] == 0) {
            rows[count++] = row;
            slots[slot] = (char) count;
        }
        factorBits[slots[slot] - 1] |= factorBit;
        return slots[slot] - 1;
    }
}
