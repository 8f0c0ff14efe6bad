package io.orthant.bitmap.storage;

/**
 * Iterates over a copy of some edits of an {@link EditStream}. The edits of each tag come oldest first, and those of different tags
 * in any order.
 */
public final class EditCursor {
    private static final int TAG_SHIFT = 36;
    private static final int KIND_SHIFT = Integer.SIZE;
    private static final int KIND_MASK = (1 << (TAG_SHIFT - KIND_SHIFT)) - 1;
    private static final EditKind[] KINDS = EditKind.values();

    /** In reverse order. */
    private final long[] edits;

    /** Likewise, or empty if the edits were not read in order. */
    private final long[] numbers;

    private final int editCount;
    private int index;

    EditCursor(long[] reversedEdits, long[] reversedNumbers, int editCount) {
        numbers = reversedNumbers;
        edits = reversedEdits;
        this.editCount = editCount;
        index = editCount;
    }

    static long encodeEdit(int tagId, EditKind kind, int row) {
        return (long) tagId << TAG_SHIFT | (long) kind.ordinal() << KIND_SHIFT | Integer.toUnsignedLong(row);
    }

    static int decodeTagId(long edit) {
        return (int) (edit >>> TAG_SHIFT);
    }

    public int getEditCount() {
        return editCount;
    }

    /** Advances to the next edit and returns whether there is one. */
    public boolean next() {
        return --index >= 0;
    }

    /** Returns to before the first edit. */
    public void rewind() {
        index = editCount;
    }

    /** Returns how many edits of the stream precede this one. The edits must have been {@link RangeVersion#readEditsInOrder read in order}. */
    public long getNumber() {
        return numbers[index];
    }

    public int getTagId() {
        return decodeTagId(edits[index]);
    }

    public EditKind getKind() {
        return KINDS[(int) (edits[index] >>> KIND_SHIFT) & KIND_MASK];
    }

    /** Returns any number for a kind without a row. */
    public int getRow() {
        return (int) edits[index];
    }
}
