package io.orthant.server.placement.policy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Divides the nodes of a large cluster into about {@code sqrt(nodeCount)} cells, each with its share of every zone.
 * Placement keeps a replica group, and the repair of its ranges, in one cell, so the node that coordinates a cell's ranges exchanges messages
 * with that cell only. See journal/cells.md.
 *
 * <p>Cells are a function of the member list, and only a preference: a range that spans cells costs messages, nothing
 * else. They are consecutive in the order of node IDs, so a change of members moves few nodes to another cell.
 */
public final class NodeCells {
    /** Four nodes in each of three zones, so that the load and the repair of a failed node spread over several others. */
    public static final int DEFAULT_MIN_SIZE = 12;

    private record Position(String nodeId, double fractionOfZone) {}

    private final List<List<String>> cells = new ArrayList<>();
    private final Map<String, Integer> cellIndexesByNodeId = new HashMap<>();

    /** A cluster of fewer than twice {@code minSize} nodes is one cell. */
    public <N> NodeCells(List<N> nodes, Function<N, String> nodeIdOf, Function<N, String> zoneOf, int minSize) {
        Map<String, List<String>> nodeIdsByZone = new TreeMap<>();
        for (N node : nodes) {
            nodeIdsByZone
                    .computeIfAbsent(zoneOf.apply(node), _ -> new ArrayList<>())
                    .add(nodeIdOf.apply(node));
        }
        List<Position> positions = new ArrayList<>();
        for (List<String> nodeIds : nodeIdsByZone.values()) {
            nodeIds.sort(null);
            for (int index = 0; index < nodeIds.size(); index++) {
                positions.add(new Position(nodeIds.get(index), (index + 0.5) / nodeIds.size()));
            }
        }
        positions.sort(Comparator.comparingDouble(Position::fractionOfZone));
        // Whole replica sets, so that three equal zones have equally many nodes in each cell.
        int setCount = Math.ceilDiv(nodes.size(), ClusterModel.MAX_REPLICAS);
        int cellCount = Math.max(1, Math.min((int) Math.sqrt(nodes.size()), nodes.size() / minSize));
        for (int index = 0; index < positions.size(); index++) {
            int setIndex = index / ClusterModel.MAX_REPLICAS;
            if (cells.isEmpty() || (2 * setIndex + 1) * cellCount / (2 * setCount) >= cells.size()) {
                cells.add(new ArrayList<>());
            }
            cells.getLast().add(positions.get(index).nodeId());
            cellIndexesByNodeId.put(positions.get(index).nodeId(), cells.size() - 1);
        }
        cells.replaceAll(List::copyOf);
    }

    /** Returns the node IDs of each cell. Consecutive ones are in different zones, as far as the zones' sizes allow. */
    public List<List<String>> getCells() {
        return cells;
    }

    /** Returns 0 for a node that is not a member. */
    public int getCellIndex(String nodeId) {
        return cellIndexesByNodeId.getOrDefault(nodeId, 0);
    }

    /** Returns the cell of the majority of {@code voterNodeIds}, which must not be empty, or else of one of them. */
    public int findHomeIndex(List<String> voterNodeIds) {
        return voterNodeIds.stream().mapToInt(this::getCellIndex).sorted().toArray()[voterNodeIds.size() / 2];
    }
}
