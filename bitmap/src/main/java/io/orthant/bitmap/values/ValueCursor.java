package io.orthant.bitmap.values;

/** Reads a {@link ValueSequence} pair by pair. It starts at the first. */
final class ValueCursor {
    /** The row after the last pair. */
    static final long END = Long.MAX_VALUE;

    private final ValueSequence.Reader reader;
    private final ValueBuffer slice = new ValueBuffer();
    private int index = -1;
    private long row;

    ValueCursor(ValueSequence sequence) {
        reader = sequence.openReader();
        advance();
    }

    long getRow() {
        return row;
    }

    long getValue() {
        return slice.getValue(index);
    }

    void advance() {
        for (index++; index >= slice.getCount(); index = 0) {
            slice.clear();
            if (!reader.readSlice(slice)) {
                row = END;
                return;
            }
        }
        row = slice.getRow(index);
    }
}
