package io.orthant.server.replica.group;

import io.orthant.raft.Configuration;
import io.orthant.raft.Member;
import io.orthant.raft.RaftLog;
import io.orthant.raft.RaftMessage;
import io.orthant.raft.RaftNode;
import io.orthant.server.replica.protocol.ReplicaMessages.Envelope;
import io.orthant.server.replica.range.RangeDescriptor;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the node of each replica ID in one range, and addresses that range's Raft messages. */
final class RaftOutbox implements RaftNode.Outbox {
    private final int senderId;
    private final RaftLog log;
    private final Supplier<RangeDescriptor> appliedDescriptor;
    private final BiConsumer<String, Envelope> channel;
    private final Consumer<String> silenceListener;

    /** Senders that the applied configuration lacks. */
    private final Map<Integer, String> senderNodeIds = new HashMap<>();

    RaftOutbox(
            int senderId,
            RaftLog log,
            Supplier<RangeDescriptor> appliedDescriptor,
            BiConsumer<String, Envelope> channel,
            Consumer<String> silenceListener) {
        this.senderId = senderId;
        this.log = log;
        this.appliedDescriptor = appliedDescriptor;
        this.channel = channel;
        this.silenceListener = silenceListener;
    }

    void recordSender(int replicaId, String nodeId) {
        if (getAppliedConfiguration().findMember(replicaId) == null) {
            senderNodeIds.put(replicaId, nodeId);
        }
    }

    void removeAppliedSenders() {
        senderNodeIds.keySet().removeIf(replicaId -> getAppliedConfiguration().findMember(replicaId) != null);
    }

    /** The latest configuration comes last: it may be uncommitted, and drop a live member or misassign an ID. */
    @Nullable
    String findNodeId(int replicaId) {
        Member applied = getAppliedConfiguration().findMember(replicaId);
        if (applied != null) {
            return applied.nodeId();
        }
        Member member = log.getLatestConfiguration().findMember(replicaId);
        return senderNodeIds.getOrDefault(replicaId, member == null ? null : member.nodeId());
    }

    @Override
    public void send(int recipientId, RaftMessage message) {
        String nodeId = findNodeId(recipientId);
        if (nodeId != null) {
            channel.accept(nodeId, new Envelope(appliedDescriptor.get().getRangeId(), senderId, recipientId, message));
        }
    }

    @Override
    public void reportSilence(int replicaId) {
        String nodeId = findNodeId(replicaId);
        if (nodeId != null) {
            silenceListener.accept(nodeId);
        }
    }

    private Configuration getAppliedConfiguration() {
        return appliedDescriptor.get().configuration();
    }
}
