package io.orthant.testkit.simulator;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.node.NodeCore;
import io.orthant.server.replica.range.Attestation;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.RangeAttributes;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.ViewLease;
import io.orthant.server.replica.tags.TagOperationRegistry;
import io.orthant.server.replica.tags.TagVersions;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Checks the replicas themselves, which finds a defect before, or without, a wrong answer. */
final class ReplicaInvariants {
    /** A recovery begins a new history under a new {@code clusterId}. */
    private record Position(long clusterId, long rangeId, long termOrIndex) {}

    /** A clone, or a machine after a rollback, is another leader than the process that it was copied from. */
    private record Leader(SimulatedNode node, NodeCore core) {}

    private record Content(
            RangeDescriptor descriptor,
            long digest,
            Map<String, String> metadata,
            RangeAttributes attributes,
            TagVersions tagVersions,
            TagOperationRegistry tagRegistry) {
        /** A replica without a leader deletes the records of completed operations by itself, without an entry. */
        Content withExpiryOf(Content other) {
            return new Content(
                    descriptor,
                    digest,
                    metadata,
                    attributes,
                    tagVersions.withForgottenId(other.tagVersions.forgottenId()),
                    tagRegistry);
        }
    }

    private final Map<Position, Leader> leadersByTerm = new HashMap<>();
    private final Map<Position, Content> contentsByIndex = new HashMap<>();
    private final Map<LocalReplica, Long> checkedIndexes = new HashMap<>();

    void watchNode(SimulatedNode node) {
        Leader leader = new Leader(node, node.findCore());
        leader.core.getReplicas().addChangeListener(replica -> {
            long clusterId = leader.core.getView().getClusterId();
            if (replica.isLeader() && clusterId != 0) {
                Position term = new Position(
                        clusterId,
                        replica.getDescriptor().getRangeId(),
                        replica.getStatus().term());
                Leader first = leadersByTerm.computeIfAbsent(term, _ -> leader);
                if (!first.equals(leader)) {
                    throw new Violation(Violation.Check.ELECTION, first.node + " and " + node + " both led " + term);
                }
            }
            checkTiling(node);
        });
    }

    /** A range that has lost committed entries uses their indexes again, and the terms that no node remembers. */
    void clearHistory() {
        leadersByTerm.clear();
        contentsByIndex.clear();
        checkedIndexes.clear();
    }

    /** Compares the content of each replica with that of every replica that was seen at the same index. */
    void checkNode(SimulatedNode node) {
        for (LocalReplica replica : node.getReplicas()) {
            ReadView view;
            try (ViewLease lease = replica.tryLeaseView()) {
                if (lease == null) {
                    continue;
                }
                view = lease.getView();
            }
            long clusterId = node.findCore().getView().getClusterId();
            if (clusterId == 0
                    || Objects.equals(checkedIndexes.put(replica, view.appliedIndex()), view.appliedIndex())) {
                continue;
            }
            Position index = new Position(clusterId, view.descriptor().getRangeId(), view.appliedIndex());
            Content content = new Content(
                    view.descriptor(),
                    view.data().computeDigest(),
                    view.metadata(),
                    view.attributes(),
                    view.tagVersions(),
                    view.tagRegistry());
            Content expected = contentsByIndex.computeIfAbsent(index, _ -> content);
            if (!content.withExpiryOf(expected).equals(expected.withExpiryOf(content))) {
                throw new Violation(
                        Violation.Check.DIVERGENCE,
                        node + " has " + content + " at " + index + ", another had " + expected);
            }
        }
    }

    private static void checkTiling(SimulatedNode node) {
        IdInterval previous = RangeDescriptor.SYSTEM_INTERVAL;
        for (LocalReplica replica : node.getReplicas()) {
            IdInterval interval = replica.getDescriptor().interval();
            if (interval.overlaps(previous)) {
                throw new Violation(Violation.Check.TILING, node + " holds both " + previous + " and " + interval);
            }
            // After a restart, a parent has yet to replay the splits that it has committed.
            Attestation attestation = replica.attest();
            if (attestation != null
                    && attestation.generation() == replica.getDescriptor().getGeneration()) {
                previous = interval;
            }
        }
    }
}
