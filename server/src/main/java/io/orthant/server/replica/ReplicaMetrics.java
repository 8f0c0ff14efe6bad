package io.orthant.server.replica;

import io.micrometer.core.instrument.MeterRegistry;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.limits.MemoryBudget;
import io.orthant.server.replica.store.NodeStore;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicLong;

/** Gauges of the node's replicas. The event loop updates them; any thread reads them. */
final class ReplicaMetrics {
    private final AtomicLong replicaCount = new AtomicLong();
    private final AtomicLong leaderCount = new AtomicLong();
    private final AtomicLong recoveringCount = new AtomicLong();
    private final AtomicLong unverifiedCount = new AtomicLong();
    private final AtomicLong leaderlessCount = new AtomicLong();
    private final AtomicLong segmentBytes = new AtomicLong();
    private final AtomicLong dirtyBytes = new AtomicLong();
    private final AtomicLong tagNameBytes = new AtomicLong();
    private final AtomicLong tagNameLimitBytes = new AtomicLong();

    ReplicaMetrics(MeterRegistry registry) {
        registry.gauge("orthant.replicas", replicaCount);
        registry.gauge("orthant.replicas.leading", leaderCount);
        registry.gauge("orthant.replicas.recovering", recoveringCount);
        registry.gauge("orthant.replicas.unverified", unverifiedCount);
        registry.gauge("orthant.replicas.leaderless", leaderlessCount);
        registry.gauge("orthant.segment.bytes", segmentBytes);
        registry.gauge("orthant.dirty.bytes", dirtyBytes);
        registry.gauge("orthant.tag.names.bytes", tagNameBytes);
        registry.gauge("orthant.tag.names.limit.bytes", tagNameLimitBytes);
    }

    /** @param activeReplicas those that are not quiescent; the others are settled and have a leader */
    void update(
            Collection<Replica> replicas, Collection<Replica> activeReplicas, NodeStore store, MemoryBudget memory) {
        replicaCount.set(replicas.size());
        leaderCount.set(replicas.stream().filter(Replica::isLeader).count());
        recoveringCount.set(activeReplicas.stream()
                .filter(replica -> replica.getRaft().isRecovering())
                .count());
        unverifiedCount.set(activeReplicas.stream()
                .filter(replica ->
                        replica.getRaft().isRecovering() && replica.getRaft().getLeaderId() == 0)
                .count());
        leaderlessCount.set(activeReplicas.stream()
                .filter(replica -> replica.getRaft().getLeaderId() == 0)
                .count());
        segmentBytes.set(store.getSegmentFiles().getTotalBytes());
        dirtyBytes.set(memory.getUsedBytes());
        tagNameBytes.set(memory.getTagBudget().getUsedBytes());
        tagNameLimitBytes.set(memory.getTagBudget().getLimitBytes());
    }
}
