package io.orthant.server.placement.directory;

import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.policy.CellRole;
import io.orthant.server.placement.policy.NodeCells;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Names the nodes that keep the control traffic of a large cluster from connecting all pairs of nodes (journal/bounded-peers.md).
 * The roles are a function of the member list, and need no agreement: any node serves the requests of any role.
 *
 * <ul>
 *   <li>The three <em>sources</em> of a cell receive the directory from the controller, and pass it on to their cell.
 *   <li>The six <em>hubs</em>, which are the sources of two cells, ask all members on behalf of other nodes.
 * </ul>
 */
public final class ClusterRoles {
    /** Up to this size, a node may contact all others. */
    public static final int MAX_SMALL_CLUSTER_SIZE = 50;

    private final Directory directory;
    private List<NodeInfo> nodes = List.of();
    private List<String> sourceNodeIds = List.of();
    private List<String> hubNodeIds = List.of();

    public ClusterRoles(Directory directory) {
        this.directory = directory;
    }

    public boolean isClusterLarge() {
        return directory.getNodes().size() > MAX_SMALL_CLUSTER_SIZE;
    }

    /** Returns the sources of this node's cell, or none in a small cluster. */
    public List<String> listSourceNodeIds() {
        updateRoles();
        return sourceNodeIds;
    }

    /** Returns the hubs, the running ones first, or none in a small cluster. */
    public List<String> listHubNodeIds() {
        updateRoles();
        return hubNodeIds;
    }

    private void updateRoles() {
        if (nodes.equals(directory.getNodes())) {
            return;
        }
        nodes = directory.getNodes();
        if (!isClusterLarge()) {
            sourceNodeIds = List.of();
            hubNodeIds = List.of();
            return;
        }
        NodeCells cells = new NodeCells(nodes, NodeInfo::nodeId, NodeInfo::zone, NodeCells.DEFAULT_MIN_SIZE);
        sourceNodeIds =
                listSources(cells, cells.getCellIndex(directory.getSelf().nodeId()));
        // The first cell usually runs the controller.
        hubNodeIds = Stream.of(1, 2)
                .flatMap(cellIndex -> listSources(cells, cellIndex).stream())
                .sorted(Comparator.comparing(nodeId -> !directory.mayBeRunning(nodeId)))
                .toList();
    }

    private static List<String> listSources(NodeCells cells, int cellIndex) {
        return CellRole.DIRECTORY_SOURCE.listCandidates(cells, cellIndex).subList(0, CellRole.OWN_CANDIDATE_COUNT);
    }
}
