package io.orthant.server.replica.voters;

import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.group.ReplicaRegistry;
import io.orthant.server.replica.range.ReplicaTicks;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Keeps a node's {@code WitnessTracker witnesses} informed while no Raft traffic does. They are the nodes that share a range with it, and
 * two nodes on either side in the ring of node IDs, so that at least two are outside any group of three replicas.
 */
public final class WitnessNotifier {
    /** How long a starting node waits for echoes; a later one still counts. */
    private static final int START_TIMEOUT_TICKS = 30;

    private static final List<Integer> NEIGHBOR_DISTANCES = List.of(-2, -1, 1, 2);

    private final Replica.Host host;
    private final Collection<Replica> replicas;
    private final Supplier<List<String>> sortedNodeIds;

    /** @param replicas a live view */
    public WitnessNotifier(ReplicaRegistry host, Collection<Replica> replicas, Supplier<List<String>> sortedNodeIds) {
        this.host = host;
        this.replicas = replicas;
        this.sortedNodeIds = sortedNodeIds;
        host.repeatTask(ReplicaTicks.TICKS_PER_SECOND, this::reportPosition);
    }

    /** Runs {@code callback} once all witnesses have reported what they saw of this disk, or after a timeout. */
    public void awaitEchoes(Runnable callback) {
        pollEchoes(START_TIMEOUT_TICKS, callback);
    }

    private void reportPosition() {
        listWitnesses().forEach(host.getChannel()::reportPosition);
        host.getStore().writePeerPositions();
    }

    /** Goes on after the timeout, so that evidence arrives as soon as its witness is reachable. */
    private void pollEchoes(long remainingTicks, Runnable callback) {
        Set<String> silentNodeIds = listWitnesses();
        silentNodeIds.removeIf(host.getStore().getWitnesses()::hasEcho);
        silentNodeIds.forEach(host.getChannel()::sendPosition);
        if (remainingTicks == 0 || (remainingTicks > 0 && silentNodeIds.isEmpty())) {
            callback.run();
        }
        if (!silentNodeIds.isEmpty()) {
            host.getEnvironment()
                    .loop()
                    .schedule(ReplicaTicks.TICK_NANOS, () -> pollEchoes(remainingTicks - 1, callback));
        }
    }

    private Set<String> listWitnesses() {
        String nodeId = host.getEnvironment().nodeId();
        List<String> ring = sortedNodeIds.get();
        Set<String> nodeIds = new TreeSet<>();
        int index = Collections.binarySearch(ring, nodeId);
        if (index >= 0) {
            NEIGHBOR_DISTANCES.forEach(distance -> nodeIds.add(ring.get(Math.floorMod(index + distance, ring.size()))));
        }
        for (Replica replica : replicas) {
            replica.getRaft()
                    .getLog()
                    .getLatestConfiguration()
                    .members()
                    .forEach(member -> nodeIds.add(member.nodeId()));
        }
        nodeIds.remove(nodeId);
        return nodeIds;
    }
}
