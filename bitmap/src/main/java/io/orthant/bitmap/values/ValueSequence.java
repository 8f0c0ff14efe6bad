package io.orthant.bitmap.values;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.rows.RowSet;
import io.orthant.bitmap.values.ValueBlock.MemberVisitor;
import java.util.Iterator;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;

/** Lazy pairs of an ascending row and its millionths. Like a {@link RowSet}, it is read in slices, and valid only while its source is unchanged. */
public interface ValueSequence {
    ValueSequence EMPTY = () -> _ -> false;

    /** One pass over a sequence. */
    interface Reader {
        /** Visits the next pairs, about a tile's at most, and returns false if there were none left. */
        boolean readSlice(MemberVisitor visitor);
    }

    Reader openReader();

    static ValueSequence of(ValueBlock block) {
        return () -> {
            int[] nextTile = {0};
            return visitor -> {
                int tile = nextTile[0]++;
                block.visitMembers(tile, tile + 1, visitor);
                return tile < block.getTileCount();
            };
        };
    }

    /** @param lookups returns, for one pass, a function from the ascending {@code rows} to their values */
    static ValueSequence of(RowSet rows, Supplier<IntToLongFunction> lookups) {
        return () -> new Reader() {
            private final IntToLongFunction lookup = lookups.get();
            private final Iterator<IdSet> parts = rows.iterator();
            private IdSet.Cursor tile = IdSet.EMPTY.openCursor();

            @Override
            public boolean readSlice(MemberVisitor visitor) {
                while (!tile.next()) {
                    if (!parts.hasNext()) {
                        return false;
                    }
                    tile = parts.next().openCursor();
                }
                tile.forEachId(row -> visitor.visitMember((int) row, lookup.applyAsLong((int) row)));
                return true;
            }
        };
    }

    default void visitMembers(MemberVisitor visitor) {
        Reader reader = openReader();
        while (reader.readSlice(visitor)) {
            // The visitor has the slice.
        }
    }

    /** Returns exactly {@code rows}, with the value 1 for those that this sequence lacks. */
    default ValueSequence selectRows(RowSet rows) {
        return of(rows, () -> {
            ValueCursor cursor = new ValueCursor(this);
            return row -> {
                while (cursor.getRow() < row) {
                    cursor.advance();
                }
                return cursor.getRow() == row ? cursor.getValue() : Decimals.ONE;
            };
        });
    }

    /** Returns the rows of both sequences, with the value of {@code later} for a row that both have. */
    default ValueSequence overwriteWith(ValueSequence later) {
        return () -> {
            ValueCursor left = new ValueCursor(this);
            ValueCursor right = new ValueCursor(later);
            return visitor -> {
                int count = 0;
                for (; count < IdSet.MAX_ARRAY_CARDINALITY; count++) {
                    ValueCursor next = left.getRow() < right.getRow() ? left : right;
                    if (next.getRow() == ValueCursor.END) {
                        break;
                    }
                    visitor.visitMember((int) next.getRow(), next.getValue());
                    if (left.getRow() == right.getRow()) {
                        left.advance();
                    }
                    next.advance();
                }
                return count > 0;
            };
        };
    }
}
