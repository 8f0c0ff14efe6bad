package io.orthant.cli.importing.prefix;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import java.util.ArrayDeque;
import java.util.Deque;

/** Unites sets in bounded memory. Each ID is copied about log n times for n sets. */
final class IdSetUnion {
    private static final int MAX_BYTES = 8 << 20;

    /** Full chunks take a few bytes here, but 8 KiB while they are converted to Roaring. */
    private static final long MAX_ID_COUNT = 1 << 26;

    /** Each set is over twice as large as the next. */
    private final Deque<IdSet> sets = new ArrayDeque<>();

    private long byteCount;
    private long idCount;

    void addSet(IdSet added) {
        IdSet union = added;
        while (!sets.isEmpty() && sets.getLast().getByteCount() <= 2L * union.getByteCount()) {
            union = IdSets.unite(removeLast(), union);
        }
        sets.add(union);
        byteCount += union.getByteCount();
        idCount += union.getCardinality();
    }

    boolean isFull() {
        return byteCount >= MAX_BYTES || idCount >= MAX_ID_COUNT;
    }

    /** Returns the union of the added sets, and removes them. */
    IdSet takeUnion() {
        IdSet union = IdSet.EMPTY;
        while (!sets.isEmpty()) {
            union = IdSets.unite(removeLast(), union);
        }
        return union;
    }

    private IdSet removeLast() {
        IdSet last = sets.removeLast();
        byteCount -= last.getByteCount();
        idCount -= last.getCardinality();
        return last;
    }
}
