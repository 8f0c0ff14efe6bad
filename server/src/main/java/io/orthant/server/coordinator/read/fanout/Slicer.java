package io.orthant.server.coordinator.read.fanout;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.coordinator.read.protocol.Scope;
import io.orthant.server.coordinator.scatter.Grid;
import io.orthant.server.placement.ClusterView;
import io.orthant.server.placement.Route;
import io.orthant.server.runtime.Environment;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Splits an interval into the ranges of each row of the grid. Nodes with the same routes compute the same slices, so their
 * queries share batches; nodes that disagree only batch less, because the slices of each tile the interval.
 */
final class Slicer {
    /** The list of nodes and the routes change rarely, and a stale result is still correct. */
    private static final long CACHE_NANOS = MILLISECONDS.toNanos(500);

    /** @param includesOwnNode whether this node has a replica in the interval */
    record Slices(IdInterval interval, Map<Integer, Scope> scopesByRow, boolean includesOwnNode, long expiryNanos) {}

    private final Environment environment;
    private final ClusterView view;
    private final Grid grid;
    private @Nullable Slices cachedSlices;

    Slicer(Environment environment, ClusterView view, Grid grid) {
        this.environment = environment;
        this.view = view;
        this.grid = grid;
    }

    /** Returns null if {@code scope}, which is at most one interval, involves so few nodes that it should be read directly. */
    @Nullable
    Slices findSlices(Scope scope) {
        if (!grid.isInUse() || scope.intervals().isEmpty()) {
            return null;
        }
        IdInterval interval = scope.getBounds();
        long now = environment.loop().getNanoTime();
        if (cachedSlices != null && cachedSlices.interval().equals(interval) && now - cachedSlices.expiryNanos() < 0) {
            return cachedSlices;
        }
        List<Route> routes = view.getRoutes(interval);
        if (2 * routes.size() <= grid.getFanOut().maxDirectNodeCount()) {
            return null;
        }
        Map<Integer, Scope> scopesByRow = routes.stream()
                .collect(Collectors.groupingBy(
                        grid::findRow,
                        TreeMap::new,
                        Collectors.mapping(
                                route -> route.getInterval().intersect(interval),
                                Collectors.collectingAndThen(Collectors.toList(), Scope::ofPieces))));
        boolean includesOwnNode = routes.stream()
                .anyMatch(route -> route.descriptor().configuration().findMember(environment.nodeId()) != null);
        cachedSlices = new Slices(interval, scopesByRow, includesOwnNode, now + CACHE_NANOS);
        return cachedSlices;
    }
}
