package io.orthant.server.replica;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Chooses a node's <em>witnesses</em> outside its replica groups: they store its log position, and so can reveal a rollback. */
final class WitnessTracker {
    private WitnessTracker() {}

    /**
     * Returns the two nodes on either side of {@code nodeId} in the ring of {@code sortedNodeIds}. At least two of them are
     * outside any group of three replicas.
     */
    static List<String> listNeighbors(String nodeId, List<String> sortedNodeIds) {
        int index = Collections.binarySearch(sortedNodeIds, nodeId);
        return index < 0
                ? List.of()
                : IntStream.of(-2, -1, 1, 2)
                        .mapToObj(distance -> sortedNodeIds.get(Math.floorMod(index + distance, sortedNodeIds.size())))
                        .toList();
    }
}
