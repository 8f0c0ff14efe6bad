package io.orthant.server.coordinator.write.dispatch;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.RoleEligibility;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.placement.policy.CellRole;
import io.orthant.server.placement.policy.NodeCells;
import io.orthant.server.runtime.EventLoop;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Names the relay of each cell of a large cluster.
 *
 * <p>A request of scattered pairs touches every range, and a message and its reply cost the sender about 100
 * microseconds. With relays, the entry node sends one message per cell. Each relay serves the leaders in its cell for all
 * entry nodes, so a leader gets all its parts of several requests in one frame, and replicates them together.
 */
public final class RelaySelector {
    /** Below this size a direct fan-out takes at most 3 ms, about what the extra hop would cost. */
    public static final int DEFAULT_MINIMUM_NODE_COUNT = 32;

    private final ClusterView view;
    private final PeerMonitor peers;
    private final RoleEligibility eligibility;
    private final int minimumNodeCount;
    private List<NodeInfo> nodes = List.of();
    private NodeCells cells;
    private List<List<String>> candidatesByCellIndex = List.of();

    RelaySelector(EventLoop loop, ClusterView view, PeerMonitor peers, int minimumNodeCount) {
        this.view = view;
        this.peers = peers;
        eligibility = new RoleEligibility(loop, view);
        this.minimumNodeCount = minimumNodeCount;
        cells = createCells();
    }

    /** Returns whether a request for {@code interval} goes through relays. Precedes {@link #selectRelay}. */
    boolean isRelayed(IdInterval interval) {
        if (view.getNodes().size() < minimumNodeCount || !interval.equals(IdInterval.ALL)) {
            return false;
        }
        if (!nodes.equals(view.getNodes())) {
            nodes = view.getNodes();
            cells = createCells();
            // One node of each zone is tried before the entry node coordinates a part.
            candidatesByCellIndex = IntStream.range(0, cells.getCells().size())
                    .mapToObj(index -> CellRole.RELAY.listCandidates(cells, index).stream()
                            .limit(CellRole.OWN_CANDIDATE_COUNT)
                            .toList())
                    .toList();
        }
        return true;
    }

    /** Returns the first candidate in the leader's cell that seems alive, or null if there is none. */
    @Nullable
    String selectRelay(Route route) {
        boolean isSubstitute = false;
        for (String candidate : candidatesByCellIndex.get(cells.getCellIndex(route.getPreferredNodeId()))) {
            if (eligibility.isEligible(candidate)) {
                // A substitute that is late too points to load, which each further relay would increase.
                if (!(isSubstitute ? peers.isLost(candidate) : peers.isSuspected(candidate))) {
                    return candidate;
                }
                peers.pingNode(candidate);
                isSubstitute = true;
            }
        }
        return null;
    }

    private NodeCells createCells() {
        return new NodeCells(
                nodes, NodeInfo::nodeId, NodeInfo::zone, Math.min(NodeCells.DEFAULT_MIN_SIZE, minimumNodeCount));
    }
}
