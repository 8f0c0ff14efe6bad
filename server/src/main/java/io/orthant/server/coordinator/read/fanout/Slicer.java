package io.orthant.server.coordinator.read.fanout;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Member;
import io.orthant.server.coordinator.read.protocol.Request.DelegateRole;
import io.orthant.server.coordinator.read.protocol.Scope;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.placement.policy.CellRole;
import io.orthant.server.placement.policy.NodeCells;
import io.orthant.server.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Splits an interval into slices and names their delegates: either the whole interval for a root, or the ranges of each
 * cell for an aggregator in that cell. Nodes with the same routes compute the same slices, and their queries share batches;
 * nodes that disagree only batch less, because the slices of each tile the interval.
 */
final class Slicer {
    /** The list of nodes and the routes change rarely, and a stale result is still correct. */
    private static final long CACHE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** {@code delegateNodeIds} is in order of preference. */
    record Slice(Scope scope, List<String> delegateNodeIds) {}

    private record Layout(IdInterval interval, List<Slice> slices, long expiryNanos) {}

    /** Nodes that are down keep their roles, so that a failure moves only their own slices. */
    private record Roles(List<NodeInfo> nodes, NodeCells cells, List<String> rootNodeIds) {}

    private final EventLoop loop;
    private final ClusterView view;
    private final FanOut fanOut;
    private final DelegateRole role;
    private @Nullable Layout cachedLayout;
    private @Nullable Roles cachedRoles;

    Slicer(EventLoop loop, ClusterView view, FanOut fanOut, DelegateRole role) {
        this.loop = loop;
        this.view = view;
        this.fanOut = fanOut;
        this.role = role;
    }

    /** Returns no slices if {@code interval} should be read directly. */
    List<Slice> getSlices(IdInterval interval) {
        if (fanOut.isDirect(view)) {
            return List.of();
        }
        Layout layout = cachedLayout;
        if (layout == null || !layout.interval().equals(interval) || loop.getNanoTime() - layout.expiryNanos() >= 0) {
            layout = new Layout(interval, computeSlices(interval), loop.getNanoTime() + CACHE_NANOS);
            cachedLayout = layout;
        }
        return layout.slices();
    }

    private List<Slice> computeSlices(IdInterval interval) {
        List<Route> routes = view.getRoutes(interval);
        if (2 * routes.size() <= fanOut.maxDirectNodeCount()) {
            return List.of();
        }
        Roles roles = getRoles();
        if (role == DelegateRole.ROOT) {
            return List.of(new Slice(Scope.of(interval), roles.rootNodeIds()));
        }
        if (role == DelegateRole.AGGREGATOR && roles.cells().getCells().size() == 1) {
            // The root would only pass its batches on.
            return List.of();
        }
        Map<Integer, List<IdInterval>> piecesByCellIndex = new TreeMap<>();
        for (Route route : routes) {
            List<String> voterNodeIds = route.descriptor().configuration().getVoters().stream()
                    .map(Member::nodeId)
                    .toList();
            piecesByCellIndex
                    .computeIfAbsent(roles.cells().findHomeIndex(voterNodeIds), _ -> new ArrayList<>())
                    .add(route.getInterval().intersect(interval));
        }
        List<Slice> slices = new ArrayList<>();
        CellRole cellRole = role == DelegateRole.AGGREGATOR ? CellRole.AGGREGATOR : CellRole.BULK_AGGREGATOR;
        piecesByCellIndex.forEach((cellIndex, pieces) ->
                slices.add(new Slice(Scope.ofPieces(pieces), cellRole.listCandidates(roles.cells(), cellIndex))));
        return slices;
    }

    private Roles getRoles() {
        List<NodeInfo> nodes = view.getNodes();
        Roles roles = cachedRoles;
        if (roles == null || !roles.nodes().equals(nodes)) {
            NodeCells cells = new NodeCells(nodes, NodeInfo::nodeId, NodeInfo::zone, fanOut.minCellSize());
            roles = new Roles(nodes, cells, listRoots(cells));
            cachedRoles = roles;
        }
        return roles;
    }

    /** Consecutive roots are in different cells and zones. */
    private static List<String> listRoots(NodeCells cells) {
        Set<String> nodeIds = new LinkedHashSet<>();
        for (int rank = 0; rank < CellRole.OWN_CANDIDATE_COUNT; rank++) {
            for (int cellIndex = 0; cellIndex < cells.getCells().size(); cellIndex++) {
                List<String> candidates = CellRole.ROOT.listCandidates(cells, cellIndex);
                nodeIds.add(candidates.get(rank % candidates.size()));
            }
        }
        return List.copyOf(nodeIds);
    }
}
