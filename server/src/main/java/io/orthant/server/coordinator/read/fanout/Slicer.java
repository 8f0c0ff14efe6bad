package io.orthant.server.coordinator.read.fanout;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Member;
import io.orthant.server.coordinator.read.protocol.Scope;
import io.orthant.server.placement.ClusterView;
import io.orthant.server.placement.NodeInfo;
import io.orthant.server.placement.Route;
import io.orthant.server.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Splits an interval into slices, each for one aggregator. Ranges with the same replicas fall into the same slice, so an
 * aggregator talks to few nodes. Nodes with the same routes compute the same slices, and their queries share batches;
 * nodes that disagree only batch less, because the slices of each tile the interval.
 */
final class Slicer {
    /** The list of nodes and the routes change rarely, and a stale result is still correct. */
    private static final long CACHE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    record Slice(int index, Scope scope) {}

    /** {@code slices} is empty if the interval should be read directly. */
    record Layout(IdInterval interval, List<Slice> slices, int sliceCount, List<String> nodeIds, long expiryNanos) {}

    private final EventLoop loop;
    private final ClusterView view;
    private final int maxDirectNodeCount;
    private final boolean isSingleSlice;
    private @Nullable Layout cachedLayout;

    Slicer(EventLoop loop, ClusterView view, int maxDirectNodeCount, boolean isSingleSlice) {
        this.loop = loop;
        this.view = view;
        this.maxDirectNodeCount = maxDirectNodeCount;
        this.isSingleSlice = isSingleSlice;
    }

    Layout getLayout(IdInterval interval) {
        Layout layout = cachedLayout;
        if (layout == null || !layout.interval().equals(interval) || loop.getNanoTime() - layout.expiryNanos() >= 0) {
            layout = computeLayout(interval);
            cachedLayout = layout;
        }
        return layout;
    }

    private Layout computeLayout(IdInterval interval) {
        List<Route> routes = view.getRoutes(interval);
        // Nodes that are down stay in the list, so that a failure moves only their own slices.
        List<String> nodeIds = view.getNodes().stream().map(NodeInfo::nodeId).toList();
        int replicaNodeCount = Math.min(nodeIds.size(), 2 * routes.size());
        int sliceCount = isSingleSlice ? 1 : (int) Math.ceil(Math.sqrt(replicaNodeCount));
        List<Slice> slices = new ArrayList<>();
        if (replicaNodeCount > maxDirectNodeCount) {
            Map<Integer, List<IdInterval>> piecesByIndex = new TreeMap<>();
            for (Route route : routes) {
                piecesByIndex
                        .computeIfAbsent(
                                isSingleSlice ? 0 : Math.floorMod(hashReplicaSet(route), sliceCount),
                                _ -> new ArrayList<>())
                        .add(route.getInterval().intersect(interval));
            }
            piecesByIndex.forEach((index, pieces) -> slices.add(new Slice(index, Scope.ofPieces(pieces))));
        }
        return new Layout(interval, slices, sliceCount, nodeIds, loop.getNanoTime() + CACHE_NANOS);
    }

    /** A min-hash: replica sets that share nodes are likely to agree. */
    private static int hashReplicaSet(Route route) {
        long minimum = Long.MAX_VALUE;
        for (Member member : route.descriptor().configuration().members()) {
            if (member.isVoter()) {
                minimum = Math.min(minimum, new SplittableRandom(member.nodeId().hashCode()).nextLong());
            }
        }
        return (int) minimum;
    }
}
