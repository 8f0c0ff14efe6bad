package io.orthant.server.replica.group;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Leader;
import io.orthant.raft.Member;
import io.orthant.raft.RaftNode;
import io.orthant.server.replica.range.Attestation;
import io.orthant.server.replica.range.ReplicaStatus;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** States what a replica knows: its attestation for the read rules, and its status for placement. */
final class ReplicaReporter {
    /** Since the last split. Any thread may add to it. */
    final LongAdder evaluationNanos = new LongAdder();

    private final Replica.Host host;
    private final Replica replica;
    private final RaftNode raft;

    /** Placement reads the status of every replica several times per second. Each input clears it. */
    private @Nullable ReplicaStatus quiescentStatus;

    /** Bounds only shrink, and no snapshot creates a replica inside those of a replica that attests. */
    private boolean mayHaveStaleBounds = true;

    ReplicaReporter(Replica.Host host, Replica replica) {
        this.host = host;
        this.replica = replica;
        raft = replica.getRaft();
    }

    void invalidateStatus() {
        quiescentStatus = null;
    }

    void invalidateBounds() {
        mayHaveStaleBounds = true;
    }

    ReplicaStatus getStatus() {
        if (quiescentStatus != null && quiescentStatus.evaluationNanos() == evaluationNanos.sum()) {
            return quiescentStatus;
        }
        ReplicaStatus status = createStatus();
        quiescentStatus = replica.getTicker().isQuiescent() ? status : null;
        return status;
    }

    private ReplicaStatus createStatus() {
        Leader leader = raft.getLeaderRole();
        List<String> inSyncNodeIds = replica.getDescriptor().configuration().members().stream()
                .filter(member -> leader != null && leader.isInSync(member.replicaId()))
                .map(Member::nodeId)
                .toList();
        return new ReplicaStatus(
                replica.getDescriptor(),
                raft.getTerm(),
                replica.getLeaderNodeId(),
                inSyncNodeIds,
                raft.isRecovering(),
                replica.getAppliedIndex(),
                estimateStoredBytes(),
                replica.getApplier().getWriteSampler().getPairCount(),
                evaluationNanos.sum());
    }

    @Nullable
    Attestation attest() {
        if (replica.isClosed() || !raft.isNamed() || replica.isPreSplit() || hasStaleBounds()) {
            return null;
        }
        long index = raft.getAttestedIndex();
        long generation = raft.getLog().getConfigurationAt(index).generation();
        IdInterval interval = replica.getDescriptor().interval();
        // A committed entry that is not applied yet may be a split.
        long lastId = generation == replica.getDescriptor().getGeneration() ? interval.lastId() : interval.firstId();
        return new Attestation(
                replica.getRangeId(),
                raft.getReplicaId(),
                raft.getTerm(),
                index,
                generation,
                lastId,
                raft.getIdentity());
    }

    /**
     * Returns whether this node has or had a right half of a split that this replica has yet to apply. That half may have
     * acknowledged writes inside these bounds, so this replica takes part in Raft but must not attest.
     */
    private boolean hasStaleBounds() {
        mayHaveStaleBounds = mayHaveStaleBounds && host.hasHostedRightHalf(replica.getDescriptor());
        return mayHaveStaleBounds;
    }

    /** Dense IDs take less than the estimated growth, in files as in their entries. */
    private long estimateStoredBytes() {
        long entryBytes =
                raft.getLog().getBytesBetween(replica.getPersistence().getImageIndex(), replica.getAppliedIndex());
        RangeSummary summary = replica.getApplier().getSummary();
        return Math.max(summary.fileBytes() + Math.min(summary.growthBytes(), entryBytes), summary.minStoredBytes());
    }
}
