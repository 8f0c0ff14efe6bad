package io.orthant.server.replica;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Leader;
import io.orthant.raft.Member;
import io.orthant.raft.RaftMessage;
import io.orthant.server.replica.group.RaftChannel;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.group.ReplicaRegistry;
import io.orthant.server.replica.protocol.ReplicaMessages.Envelope;
import io.orthant.server.replica.protocol.ReplicaMessages.ReplicaMissing;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.snapshot.SnapshotReceiver;
import io.orthant.server.replica.snapshot.SnapshotSender;
import io.orthant.server.transport.Transport;

/** Passes the Raft messages and the connection events of a node to its replicas, and tells a leader which of them are missing. */
final class EnvelopeRouter implements RaftChannel.Listener {
    private final ReplicaRegistry host;
    private final ReplicaTable table;
    private final SnapshotSender snapshotSender;
    private final SnapshotReceiver snapshotReceiver;

    EnvelopeRouter(
            ReplicaRegistry host,
            ReplicaTable table,
            SnapshotSender snapshotSender,
            SnapshotReceiver snapshotReceiver) {
        this.host = host;
        this.table = table;
        this.snapshotSender = snapshotSender;
        this.snapshotReceiver = snapshotReceiver;
    }

    @Override
    public void onRollback(boolean sparesSettledReplicas) {
        for (Replica replica : table.getReplicas()) {
            if (!sparesSettledReplicas || !replica.getRaft().isSettledVoter()) {
                replica.replaceStore(host.getStore().getIdentity().storeId());
            }
        }
    }

    @Override
    public void onWakeUp(String senderNodeId) {
        host.getTickScheduler().activateWatchers(senderNodeId, 0);
    }

    @Override
    public void onEnvelope(String senderNodeId, Envelope envelope) {
        if (!host.isStarted()) {
            return;
        }
        long rangeId = envelope.rangeId();
        Replica stored = host.findReplica(rangeId);
        Replica replica = stored == null || stored.isPreSplit() ? null : stored;
        if (envelope.message() instanceof RaftMessage.Append
                && (replica == null || !replica.getRaft().isNamed())) {
            snapshotReceiver.recordLeaderContact(rangeId, senderNodeId);
        }
        if (replica != null && replica.getRaft().getReplicaId() == envelope.recipientId()) {
            replica.handleEnvelope(senderNodeId, envelope);
            return;
        }
        // The right half of a split that this node has yet to apply needs no snapshot.
        Replica parent = stored == null && rangeId != RangeDescriptor.SYSTEM_RANGE_ID
                ? table.findReplicaContaining(rangeId << IdInterval.CHUNK_BITS)
                : null;
        boolean isSplitPending = parent != null && !parent.isPreSplit();
        if (!isSplitPending && !host.getStore().isRemoved(rangeId, envelope.recipientId())) {
            host.getTransport()
                    .send(
                            senderNodeId,
                            Transport.Lane.REPLICATION,
                            new ReplicaMissing(rangeId, envelope.recipientId()));
        }
    }

    void handleMissingReplica(String nodeId, ReplicaMissing missing) {
        Replica replica = host.findReplica(missing.rangeId());
        Member member =
                replica == null ? null : replica.getDescriptor().configuration().findMember(missing.replicaId());
        if (replica != null && member != null && member.nodeId().equals(nodeId)) {
            Leader leader = replica.getRaft().getLeaderRole();
            if (leader != null) {
                leader.handleMissingReplica(member.replicaId());
            }
            snapshotSender.offerSnapshot(replica, member);
        }
    }

    void handleDisconnect(String nodeId) {
        if (host.isStarted()) {
            host.getTickScheduler().wakeUpPair(nodeId);
        }
        for (Replica replica : host.getReplicas()) {
            if (nodeId.equals(replica.getLeaderNodeId())) {
                replica.getRaft().suspectLeader();
            }
        }
    }
}
