package io.orthant.bitmap.ids;

import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/** Set algebra on {@link IdSet}s. A chunk that only one operand has is copied or skipped without decoding. */
public final class IdSets {
    private enum Operator {
        UNION,
        DIFFERENCE,
        INTERSECTION
    }

    private static final int MAPPED_SLICE_BYTES = 256 << 10;

    private IdSets() {}

    /** Returns the remaining chunks of {@code cursor}. */
    public static IdSet collect(IdSet.Cursor cursor) {
        IdSet.Builder result = new IdSet.Builder();
        while (cursor.next()) {
            result.addChunk(cursor);
        }
        return result.build();
    }

    /** Returns the remaining chunks of {@code cursor} until they take {@code maxBytes}, and leaves it at the last of them. Empty at the end. */
    public static IdSet collectSlice(IdSet.Cursor cursor, int maxBytes) {
        IdSet.Builder result = new IdSet.Builder();
        while (result.getByteCount() < maxBytes && cursor.next()) {
            result.addChunk(cursor);
        }
        return result.build();
    }

    /** Returns the union of {@code mapper}'s results for slices of {@code cursor}. Each result must lie within the chunks of its slice. */
    public static IdSet mapSlices(IdSet.Cursor cursor, UnaryOperator<IdSet> mapper) {
        IdSet.Builder result = new IdSet.Builder();
        for (IdSet slice = collectSlice(cursor, MAPPED_SLICE_BYTES);
                !slice.isEmpty();
                slice = collectSlice(cursor, MAPPED_SLICE_BYTES)) {
            for (IdSet.Cursor chunk = mapper.apply(slice).openCursor(); chunk.next(); ) {
                result.addChunk(chunk);
            }
        }
        return result.build();
    }

    public static IdSet unite(IdSet left, IdSet right) {
        return left.isEmpty() ? right : right.isEmpty() ? left : combine(left, right, Operator.UNION);
    }

    public static IdSet subtract(IdSet left, IdSet right) {
        return right.isEmpty() ? left : combine(left, right, Operator.DIFFERENCE);
    }

    /** Fastest if {@code left} is the smaller set. */
    public static IdSet intersect(IdSet left, IdSet right) {
        return combine(left, right, Operator.INTERSECTION);
    }

    private static IdSet combine(IdSet leftSet, IdSet rightSet, Operator operator) {
        boolean isUnion = operator == Operator.UNION;
        IdSet.Builder result = IdSet.Builder.borrow();
        IdSet.Cursor left = leftSet.openCursor();
        IdSet.Cursor right = rightSet.openCursor();
        boolean hasLeft = left.next();
        boolean hasRight = right.next();
        while (hasLeft || (hasRight && isUnion)) {
            int order = !hasRight ? -1 : !hasLeft ? 1 : Long.compare(left.getChunkIndex(), right.getChunkIndex());
            if (order == 0) {
                combineChunks(left, right, operator, result);
            } else if (order < 0 ? operator != Operator.INTERSECTION : isUnion) {
                result.addChunk(order < 0 ? left : right);
            }
            hasLeft = order <= 0 ? left.next() : hasLeft;
            hasRight = order >= 0 ? right.next() : hasRight;
        }
        return result.build();
    }

    private static void combineChunks(IdSet.Cursor left, IdSet.Cursor right, Operator operator, IdSet.Builder result) {
        if (left.hasStrings()) {
            combineStrings(left, right, operator, result);
        } else if (right.isFull()) {
            if (operator != Operator.DIFFERENCE) {
                result.addChunk(operator == Operator.UNION ? right : left);
            }
        } else if (left.isArray() && operator != Operator.UNION) {
            filterValues(left, right, operator == Operator.INTERSECTION, result);
        } else if (left.isArray() && right.isArray()) {
            mergeValues(left, right, result);
        } else {
            long[] words = new long[IdSet.WORD_COUNT];
            right.setBits(words);
            if (operator == Operator.UNION) {
                left.setBits(words);
            } else {
                long inversion = operator == Operator.DIFFERENCE ? -1L : 0;
                Arrays.setAll(words, index -> left.getWord(index) & (words[index] ^ inversion));
            }
            result.addChunk(left.getChunkIndex(), words);
        }
    }

    private static void combineStrings(IdSet.Cursor left, IdSet.Cursor right, Operator operator, IdSet.Builder result) {
        Set<StringId> strings = new TreeSet<>(left.readStrings());
        Set<StringId> others = new TreeSet<>(right.readStrings());
        switch (operator) {
            case UNION -> strings.addAll(others);
            case DIFFERENCE -> strings.removeAll(others);
            case INTERSECTION -> strings.retainAll(others);
        }
        strings.forEach(result::add);
    }

    private static void filterValues(
            IdSet.Cursor left, IdSet.Cursor right, boolean keepsMembers, IdSet.Builder result) {
        char[] values = new char[left.getCardinality()];
        int count = 0;
        for (int index = 0; index < values.length; index++) {
            values[count] = left.getValue(index);
            count += containsValue(right, values[count]) == keepsMembers ? 1 : 0;
        }
        result.addChunk(left.getChunkIndex(), values, count);
    }

    private static boolean containsValue(IdSet.Cursor chunk, char value) {
        if (!chunk.isArray()) {
            return (chunk.getWord(value >>> 6) >>> value & 1) != 0;
        }
        int base = 0;
        for (int length = chunk.getCardinality(); length > 1; length -= length >>> 1) {
            base += chunk.getValue(base + (length >>> 1)) <= value ? length >>> 1 : 0;
        }
        return chunk.getValue(base) == value;
    }

    private static void mergeValues(IdSet.Cursor left, IdSet.Cursor right, IdSet.Builder result) {
        char[] values = new char[left.getCardinality() + right.getCardinality()];
        int count = 0;
        for (int leftIndex = 0, rightIndex = 0; leftIndex + rightIndex < values.length; ) {
            int leftValue = leftIndex < left.getCardinality() ? left.getValue(leftIndex) : IdSet.CHUNK_SIZE;
            int rightValue = rightIndex < right.getCardinality() ? right.getValue(rightIndex) : IdSet.CHUNK_SIZE;
            values[count++] = (char) Math.min(leftValue, rightValue);
            leftIndex += leftValue <= rightValue ? 1 : 0;
            rightIndex += rightValue <= leftValue ? 1 : 0;
        }
        result.addChunk(left.getChunkIndex(), values, count);
    }
}
