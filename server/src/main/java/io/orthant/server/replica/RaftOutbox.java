package io.orthant.server.replica;

import io.orthant.raft.Configuration;
import io.orthant.raft.Member;
import io.orthant.raft.RaftMessage;
import io.orthant.raft.RaftNode;
import io.orthant.server.replica.ReplicaMessages.Envelope;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the node of each replica ID in one range, and addresses that range's Raft messages. */
final class RaftOutbox implements RaftNode.Outbox {
    private final ReplicaHost host;
    private final Replica replica;

    /** Senders that the applied configuration lacks. */
    private final Map<Integer, String> senderNodeIds = new HashMap<>();

    RaftOutbox(ReplicaHost host, Replica replica) {
        this.host = host;
        this.replica = replica;
    }

    void recordSender(int replicaId, String nodeId) {
        if (getAppliedConfiguration().findMember(replicaId) == null) {
            senderNodeIds.put(replicaId, nodeId);
        }
    }

    void removeAppliedSenders() {
        senderNodeIds.keySet().removeIf(senderId -> getAppliedConfiguration().findMember(senderId) != null);
    }

    /** The latest configuration comes last: it may be uncommitted, and drop a live member or misassign an ID. */
    @Nullable
    String findNodeId(int replicaId) {
        Member applied = getAppliedConfiguration().findMember(replicaId);
        if (applied != null) {
            return applied.nodeId();
        }
        Member member = replica.getRaft().getLog().getLatestConfiguration().findMember(replicaId);
        return senderNodeIds.getOrDefault(replicaId, member == null ? null : member.nodeId());
    }

    @Override
    public void send(int recipientId, RaftMessage message) {
        String nodeId = findNodeId(recipientId);
        if (nodeId != null) {
            int senderId = replica.getRaft().getReplicaId();
            host.getChannel().send(nodeId, new Envelope(replica.getRangeId(), senderId, recipientId, message));
        }
    }

    private Configuration getAppliedConfiguration() {
        return replica.getDescriptor().configuration();
    }
}
