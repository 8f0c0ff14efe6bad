package io.orthant.server.replica;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tracks a node's <em>witnesses</em>: the nodes that keep echoing its log position, and so could reveal a rollback. */
final class WitnessTracker {
    /** Nodes that exchange no Raft messages send each other a frame after at most 2 s. */
    private static final int TIMEOUT_TICKS = 3 * Replica.TICKS_PER_SECOND;

    /** By node ID, the tick of the last echo. */
    private final Map<String, Long> echoTicks = new HashMap<>();

    private Set<String> peerNodeIds = Set.of();
    private long tickCount;

    /**
     * Returns the two nodes on either side of {@code nodeId} in the ring of {@code sortedNodeIds}. At least two of them are
     * outside any group of three replicas. The relation is symmetric, so each report also echoes the recipient's position.
     */
    static List<String> listNeighbors(String nodeId, List<String> sortedNodeIds) {
        int index = Collections.binarySearch(sortedNodeIds, nodeId);
        return index < 0
                ? List.of()
                : IntStream.of(-2, -1, 1, 2)
                        .mapToObj(distance -> sortedNodeIds.get(Math.floorMod(index + distance, sortedNodeIds.size())))
                        .toList();
    }

    /** Sets the nodes that get reports. One that is added after the start counts as a witness until its timeout. */
    void setPeers(Set<String> nodeIds) {
        for (String nodeId : nodeIds) {
            if (tickCount > 0 && !peerNodeIds.contains(nodeId)) {
                echoTicks.putIfAbsent(nodeId, tickCount - 1);
            }
        }
        peerNodeIds = nodeIds;
    }

    void recordEcho(String nodeId) {
        echoTicks.put(nodeId, tickCount);
    }

    void removeWitness(String nodeId) {
        echoTicks.remove(nodeId);
    }

    /**
     * Ends a tick, and returns the only witness that is left of several peers, or null. It stays {@code previousNodeId} until a witness
     * is heard, so a node that loses all of them at once does not depend on the last one to time out.
     */
    @Nullable
    String updateSoleWitness(@Nullable String previousNodeId) {
        long endedTick = tickCount++;
        echoTicks.values().removeIf(echoTick -> endedTick - echoTick > TIMEOUT_TICKS);
        if (!echoTicks.containsValue(endedTick)) {
            return previousNodeId;
        }
        return echoTicks.size() == 1 && peerNodeIds.size() > 1
                ? echoTicks.keySet().iterator().next()
                : null;
    }
}
