package io.orthant.server.placement.policy;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Work that one node does for its whole cell. Each role has three nodes of its own, in different zones, so the loss of a
 * zone gives no node two roles. See journal/zone-loss.md.
 */
public enum CellRole {
    /** First, because the first node of the first cell usually runs the placement controller. */
    BULK_AGGREGATOR,
    AGGREGATOR,
    RELAY,
    ROOT,

    /** Last, because it has the least work. In a cell of fewer than 15 nodes it shares those of the first role. */
    DIRECTORY_SOURCE;

    /** The candidates that belong to no other role, in a cell of at least {@link NodeCells#DEFAULT_MIN_SIZE} nodes. */
    public static final int OWN_CANDIDATE_COUNT = ClusterModel.MAX_REPLICAS;

    /**
     * Returns all nodes of a cell in order of preference. The zone of the first rotates with the cell. It is the same for all
     * roles, so that no range has two replicas on these busy nodes.
     */
    public List<String> listCandidates(NodeCells cells, int cellIndex) {
        List<String> cell = cells.getCells().get(cellIndex);
        Set<String> nodeIds = new LinkedHashSet<>();
        for (int rank = 0; nodeIds.size() < cell.size(); rank++) {
            int setIndex = ordinal() + rank / OWN_CANDIDATE_COUNT;
            int indexInSet = (1 + cellIndex + rank) % OWN_CANDIDATE_COUNT;
            nodeIds.add(cell.get((setIndex * OWN_CANDIDATE_COUNT + indexInSet) % cell.size()));
        }
        return List.copyOf(nodeIds);
    }
}
