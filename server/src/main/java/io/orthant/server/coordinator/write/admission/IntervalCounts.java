package io.orthant.server.coordinator.write.admission;

import io.orthant.bitmap.IdInterval;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Counts for each ID how many of the added intervals contain it. */
final class IntervalCounts {
    /** The count from each key to the next. */
    private final NavigableMap<Long, Integer> countsByFirstId = new TreeMap<>(Map.of(0L, 0));

    void addIntervals(List<IdInterval> intervals, int delta) {
        for (IdInterval interval : intervals) {
            long endId = interval.lastId() == Long.MAX_VALUE ? interval.firstId() : interval.lastId() + 1;
            countsByFirstId.put(interval.firstId(), getCount(interval.firstId()));
            countsByFirstId.put(endId, getCount(endId));
            countsByFirstId
                    .subMap(interval.firstId(), true, interval.lastId(), true)
                    .replaceAll((_, count) -> count + delta);
            removeRedundantKey(interval.firstId());
            removeRedundantKey(endId);
        }
    }

    /** Returns whether some ID in {@code intervals} has at least {@code minCount}. */
    boolean reachesCount(List<IdInterval> intervals, int minCount) {
        for (IdInterval interval : intervals) {
            long firstKey = countsByFirstId.floorKey(interval.firstId());
            for (int count : countsByFirstId
                    .subMap(firstKey, true, interval.lastId(), true)
                    .values()) {
                if (count >= minCount) {
                    return true;
                }
            }
        }
        return false;
    }

    private int getCount(long userId) {
        return countsByFirstId.floorEntry(userId).getValue();
    }

    private void removeRedundantKey(long userId) {
        if (userId > 0) {
            countsByFirstId.remove(userId, getCount(userId - 1));
        }
    }
}
