package io.orthant.server.coordinator.scatter;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orthant.server.coordinator.scatter.FailureDetector.Health;
import io.orthant.server.placement.ClusterView;
import io.orthant.server.placement.NodeInfo;
import io.orthant.server.placement.Route;
import io.orthant.server.placement.policy.NodeCells;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * The tree along which a large cluster scatters a request. The nodes form a grid whose rows are the cells of placement, so
 * the replicas of a range lie in one row. A <em>root</em> sends each row its share along a column, and the <em>delegate</em>
 * there asks the replicas. Thus a node exchanges messages with about {@code 2 * sqrt(nodeCount)} others.
 *
 * <p>Requests share frames only if they take the same column, so the columns take turns by the wall clock. Any node can
 * fill any role: nodes that disagree on the members or the time only share less. Only the event loop may call it.
 */
public final class Grid {
    /** Each kind has its turn in another column. */
    public enum Traffic {
        COUNTS,
        UPDATES,
        BULK
    }

    /** A role has this many candidates, in different zones where possible. Adjacent columns differ in their zone. */
    private static final int CANDIDATE_COUNT = 3;

    /** Many batches long, and short enough that 1,000 nodes use each link of their grid twice a minute. */
    private static final long TURN_MILLIS = 500;

    /** Above the 5 to 10 s for which a returning node of two cores is busy catching up (journal/zone-loss.md). */
    private static final long RETURN_DELAY_NANOS = SECONDS.toNanos(15);

    private final String ownNodeId;
    private final EventLoop loop;
    private final ClusterView view;
    private final FailureDetector detector;
    private final FanOut fanOut;
    private final Map<String, Long> avoidanceEndNanosByNodeId = new HashMap<>();
    private List<NodeInfo> nodes = List.of();
    private NodeCells cells;
    private List<List<String>> rows = List.of();
    private int columnCount;
    private int ownColumn;
    private long lastUpdateNanos;

    Grid(Environment environment, ClusterView view, FailureDetector detector, FanOut fanOut) {
        ownNodeId = environment.nodeId();
        loop = environment.loop();
        this.view = view;
        this.detector = detector;
        this.fanOut = fanOut;
        cells = createCells();
    }

    public FanOut getFanOut() {
        return fanOut;
    }

    /** Returns whether the cluster is too large for direct requests. The other methods require that. */
    public boolean isInUse() {
        return view.getNodes().size() > fanOut.maxDirectNodeCount();
    }

    public int getOwnRow() {
        updateLayout();
        return cells.getCellIndex(ownNodeId);
    }

    public int getOwnColumn() {
        updateLayout();
        return ownColumn;
    }

    public int findRow(Route route) {
        updateLayout();
        return cells.getCellIndex(route.getPreferredNodeId());
    }

    /** Returns the column whose turn it is. */
    public int getSharedColumn(Traffic traffic) {
        return getFirstSharedColumn(traffic) + Math.floorMod(getTurn(), CANDIDATE_COUNT);
    }

    /** Like {@link #getSharedColumn}, but in this node's zone, so that a retry through this node avoids the failed zone. */
    public int getSharedColumnInOwnZone(Traffic traffic) {
        return getFirstSharedColumn(traffic) + ownColumn % CANDIDATE_COUNT;
    }

    /** Returns the candidates for this node's root, if the counts of the cluster are spread over {@code rootCount} roots. */
    public List<String> listRootCandidates(int rootCount) {
        // Every node has connections to the roots, so they rotate only among the first columns. The last rows go first,
        // because the first node usually runs the placement controller.
        int rootIndex = getOwnRow() % rootCount;
        return listCandidates(rows.size() - 1 - rootIndex, Math.floorMod(getTurn(), CANDIDATE_COUNT));
    }

    /** Returns the node at a position of the grid, followed by its alternatives in the same row. */
    public List<String> listCandidates(int row, int column) {
        updateLayout();
        List<String> rowNodeIds = rows.get(row % rows.size());
        List<String> candidates = new ArrayList<>(CANDIDATE_COUNT);
        List<String> sameZoneNodeIds = new ArrayList<>(0);
        Set<String> zones = new HashSet<>();
        for (int offset = 0; offset < rowNodeIds.size() && candidates.size() < CANDIDATE_COUNT; offset++) {
            int firstColumn = (column / CANDIDATE_COUNT + offset / CANDIDATE_COUNT) * CANDIDATE_COUNT;
            String nodeId = rowNodeIds.get((firstColumn + (column + offset) % CANDIDATE_COUNT) % rowNodeIds.size());
            (zones.add(getZone(nodeId)) ? candidates : sameZoneNodeIds).add(nodeId);
        }
        for (String nodeId : sameZoneNodeIds) {
            if (candidates.size() < CANDIDATE_COUNT && !candidates.contains(nodeId)) {
                candidates.add(nodeId);
            }
        }
        return candidates;
    }

    /** Returns the first of the healthiest {@code candidates}, or null if all are down, and the caller must do the work. */
    public @Nullable String chooseDelegate(List<String> candidates) {
        String best = null;
        int bestRank = 2 * Health.DOWN.ordinal();
        for (int index = 0; index < candidates.size() && bestRank > 0; index++) {
            String nodeId = candidates.get(index);
            NodeInfo node = view.findNode(nodeId);
            if (node != null && node.state().isRunning()) {
                int rank = 2 * detector.checkHealth(nodeId).ordinal() + (isAvoided(nodeId) ? 1 : 0);
                if (rank < bestRank) {
                    best = nodeId;
                    bestRank = rank;
                }
            }
        }
        return best;
    }

    private boolean isAvoided(String nodeId) {
        Long endNanos = avoidanceEndNanosByNodeId.get(nodeId);
        return endNanos != null && loop.getNanoTime() - endNanos < 0;
    }

    private long getTurn() {
        return loop.getWallClockMillis() / TURN_MILLIS;
    }

    /** The first columns are left to the roots, unless there are no others. */
    private int getFirstSharedColumn(Traffic traffic) {
        updateLayout();
        int choiceCount = columnCount / CANDIDATE_COUNT - 1;
        return choiceCount < 1
                ? 0
                : CANDIDATE_COUNT * (1 + Math.floorMod(getTurn() / CANDIDATE_COUNT + traffic.ordinal(), choiceCount));
    }

    private String getZone(String nodeId) {
        NodeInfo node = view.findNode(nodeId);
        return node == null ? "" : node.zone();
    }

    private void updateLayout() {
        if (!nodes.equals(view.getNodes())) {
            nodes.stream()
                    .filter(node -> !node.state().isRunning())
                    .forEach(
                            node -> avoidanceEndNanosByNodeId.put(node.nodeId(), lastUpdateNanos + RETURN_DELAY_NANOS));
            nodes = view.getNodes();
            cells = createCells();
            rows = cells.getCells().stream().map(this::orderColumns).toList();
            int shortest = rows.stream().mapToInt(List::size).min().orElseThrow();
            columnCount = Math.max(CANDIDATE_COUNT, shortest - shortest % CANDIDATE_COUNT);
            ownColumn = Math.floorMod(rows.get(cells.getCellIndex(ownNodeId)).indexOf(ownNodeId), columnCount);
        }
        // An equal list would otherwise be compared element by element on each call.
        nodes = view.getNodes();
        lastUpdateNanos = loop.getNanoTime();
    }

    /** Gives a column the same zone in every row, as far as the zones' sizes allow. */
    private List<String> orderColumns(List<String> cell) {
        return cell.stream()
                .gather(Gatherers.windowFixed(CANDIDATE_COUNT))
                .flatMap(group -> group.stream().sorted(Comparator.comparing(this::getZone)))
                .toList();
    }

    private NodeCells createCells() {
        return new NodeCells(nodes, NodeInfo::nodeId, NodeInfo::zone, fanOut.minRowSize());
    }
}
