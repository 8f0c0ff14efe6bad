package io.orthant.bitmap.values;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdValues;
import java.util.Arrays;

/** Collects ascending rows and their values on the Java heap. */
public final class ValueBuffer implements ValueBlock.MemberVisitor {
    private int[] rows = new int[16];
    private long[] values = new long[rows.length];
    private int count;

    @Override
    public void visitMember(int row, long millionths) {
        if (count == rows.length) {
            rows = Arrays.copyOf(rows, 2 * count);
            values = Arrays.copyOf(values, 2 * count);
        }
        rows[count] = row;
        values[count++] = millionths;
    }

    public int getCount() {
        return count;
    }

    public int getRow(int index) {
        return rows[index];
    }

    public long getValue(int index) {
        return values[index];
    }

    public void clear() {
        count = 0;
    }

    /** The result is valid until the next change. */
    public IdValues toIdValues() {
        IdSet.Builder ids = new IdSet.Builder();
        for (int index = 0; index < count; index++) {
            ids.add(rows[index]);
        }
        return new IdValues(ids.build(), values);
    }
}
