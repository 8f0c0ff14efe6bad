package io.orthant.server.coordinator.read.protocol;

import io.orthant.bitmap.IdInterval;
import java.util.ArrayList;
import java.util.List;

/** The IDs that a batch covers: non-empty ascending intervals, of which no two are adjacent. */
public record Scope(List<IdInterval> intervals) {
    public static Scope of(IdInterval interval) {
        return new Scope(interval.isEmpty() ? List.of() : List.of(interval));
    }

    /** Returns the union of {@code pieces}, which must be ascending and disjoint. */
    public static Scope ofPieces(List<IdInterval> pieces) {
        List<IdInterval> merged = new ArrayList<>();
        for (IdInterval piece : pieces) {
            boolean isAdjacent = !merged.isEmpty() && merged.getLast().lastId() + 1 == piece.firstId();
            merged.add(isAdjacent ? new IdInterval(merged.removeLast().firstId(), piece.lastId()) : piece);
        }
        return new Scope(merged);
    }

    /** Returns the smallest interval that contains this scope, which must not be empty. */
    public IdInterval getBounds() {
        return new IdInterval(
                intervals.getFirst().firstId(), intervals.getLast().lastId());
    }

    public boolean contains(IdInterval interval) {
        int low = 0;
        int high = intervals.size() - 1;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (intervals.get(middle).lastId() < interval.firstId()) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return high >= 0 && intervals.get(low).contains(interval);
    }
}
