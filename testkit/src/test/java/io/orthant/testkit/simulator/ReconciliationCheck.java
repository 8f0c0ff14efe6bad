package io.orthant.testkit.simulator;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.replica.LocalReplica;
import io.orthant.server.replica.RangeDescriptor;
import io.orthant.server.replica.ReadView;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Compares reconciled ranges with what the surviving replicas had at the loss. Later defenses repair a lost bound or a repeated
 * operation ID within seconds, so the checks after a recovery can miss both.
 */
final class ReconciliationCheck {
    /** Only a reconciliation raises a generation by this much. */
    private static final long MIN_GENERATION_JUMP = 1 << 19;

    private final SimulatedCluster cluster;
    private final NavigableSet<Long> firstIds = new TreeSet<>();
    private long maxGeneration;
    private long maxOperationId;

    ReconciliationCheck(SimulatedCluster cluster, List<SimulatedNode> survivors) {
        this.cluster = cluster;
        cluster.collectDescriptors()
                .values()
                .forEach(descriptor -> maxGeneration = Math.max(maxGeneration, descriptor.getGeneration()));
        for (SimulatedNode node : survivors) {
            for (LocalReplica replica : node.getReplicas()) {
                firstIds.add(replica.getDescriptor().interval().firstId());
                maxOperationId =
                        Math.max(maxOperationId, replica.getView().tagVersions().completedId());
            }
        }
    }

    /** Requires that no node has rebooted since the loss, because the step after a reboot does not wait for all nodes. */
    void checkReplicas() {
        cluster.getNodes().forEach(node -> node.getReplicas().forEach(replica -> checkView(replica.getView())));
    }

    private void checkView(ReadView view) {
        RangeDescriptor descriptor = view.descriptor();
        IdInterval interval = descriptor.interval();
        if (descriptor.getGeneration() - maxGeneration < MIN_GENERATION_JUMP) {
            return;
        }
        Long bound = firstIds.higher(interval.firstId());
        if (bound != null && interval.contains(bound)) {
            throw new Violation(
                    Violation.Check.TILING, "the reconciled range " + interval + " lacks the split at " + bound);
        }
        if (interval.contains(0) && view.tagRegistry().lastId() < maxOperationId) {
            throw new Violation(
                    Violation.Check.DIVERGENCE,
                    "the reconciled first range issues the operation IDs up to " + maxOperationId + " again");
        }
    }
}
