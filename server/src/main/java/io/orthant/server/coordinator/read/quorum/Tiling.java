package io.orthant.server.coordinator.read.quorum;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.coordinator.read.protocol.OperationDigest;
import io.orthant.server.coordinator.read.protocol.Scope;
import io.orthant.server.coordinator.read.protocol.Tile;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Disjoint accepted evaluations inside a scope, and the gaps between them (I2). */
final class Tiling {
    private final Scope scope;
    private final NavigableMap<Long, Tile> tilesByFirstId = new TreeMap<>();
    private final NavigableMap<Long, IdInterval> gapsByFirstId = new TreeMap<>();

    Tiling(Scope scope) {
        this.scope = scope;
        scope.intervals().forEach(this::addGap);
    }

    boolean isComplete() {
        return gapsByFirstId.isEmpty();
    }

    Collection<IdInterval> getGaps() {
        return gapsByFirstId.values();
    }

    Collection<Tile> getTiles() {
        return tilesByFirstId.values();
    }

    /** Returns the digest of each job over all tiles. */
    OperationDigest[] mergeDigests(int jobCount) {
        OperationDigest[] merged = new OperationDigest[jobCount];
        Arrays.fill(merged, OperationDigest.NO_RANGE);
        List<OperationDigest> previous = List.of();
        for (Tile tile : getTiles()) {
            List<OperationDigest> digests = tile.evaluation().digests();
            // Unless an operation is under way, all tiles have the same digests.
            if (!digests.equals(previous)) {
                Arrays.setAll(merged, index -> merged[index].merge(digests.get(digests.size() == 1 ? 0 : index)));
                previous = digests;
            }
        }
        return merged;
    }

    boolean overlapsGap(IdInterval interval) {
        return findLastGap(interval) != null;
    }

    /**
     * Adds {@code tile} if it lies inside the scope and closes a gap. An unsplit range replaces its halves: combining one
     * half with the rest of an older parent could show half of an update that the parent applied atomically.
     */
    void addTile(Tile tile) {
        IdInterval interval = tile.getInterval();
        IdInterval gap = findLastGap(interval);
        if (gap != null && gap.contains(interval)) {
            tilesByFirstId.put(interval.firstId(), tile);
            shrinkGap(gap, interval);
        } else if (gap != null && scope.contains(interval) && !cutsTile(interval)) {
            tilesByFirstId
                    .subMap(interval.firstId(), true, interval.lastId(), true)
                    .clear();
            tilesByFirstId.put(interval.firstId(), tile);
            for (; gap != null; gap = findLastGap(interval)) {
                shrinkGap(gap, interval);
            }
        }
    }

    /** Returns the last gap that overlaps {@code interval}, if any. */
    private @Nullable IdInterval findLastGap(IdInterval interval) {
        Map.Entry<Long, IdInterval> gap = gapsByFirstId.floorEntry(interval.lastId());
        return gap != null && gap.getValue().lastId() >= interval.firstId() ? gap.getValue() : null;
    }

    private void shrinkGap(IdInterval gap, IdInterval covered) {
        if (gap.firstId() < covered.firstId()) {
            addGap(new IdInterval(gap.firstId(), covered.firstId() - 1));
        } else {
            gapsByFirstId.remove(gap.firstId());
        }
        if (gap.lastId() > covered.lastId()) {
            addGap(new IdInterval(covered.lastId() + 1, gap.lastId()));
        }
    }

    private boolean cutsTile(IdInterval interval) {
        Map.Entry<Long, Tile> before = tilesByFirstId.lowerEntry(interval.firstId());
        Map.Entry<Long, Tile> last = tilesByFirstId.floorEntry(interval.lastId());
        return (before != null && before.getValue().getInterval().lastId() >= interval.firstId())
                || (last != null && last.getValue().getInterval().lastId() > interval.lastId());
    }

    private void addGap(IdInterval gap) {
        gapsByFirstId.put(gap.firstId(), gap);
    }
}
