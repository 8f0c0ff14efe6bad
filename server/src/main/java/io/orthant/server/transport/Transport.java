package io.orthant.server.transport;

import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Node-to-node messages, which are immutable records. A message may be lost, delayed, duplicated or reordered. Only the
 * event loop may call these methods, and handlers run on it.
 */
public interface Transport {
    long NO_DEADLINE = Long.MAX_VALUE;

    /** Each lane has its own connection, so that large transfers do not delay small messages. */
    enum Lane {
        /** Counts, updates on their way to a relay, and other small messages. */
        INTERACTIVE,
        /** Raft traffic, and writes on their way to a leader. */
        REPLICATION,
        /** Snapshot chunks, export blocks and other large transfers. */
        BULK
    }

    interface Handler<M> {
        void handleMessage(String senderNodeId, M message);
    }

    /**
     * Queues {@code message}; messages of one loop iteration share a system call. A message to this node itself is
     * delivered in a later task, without encoding.
     *
     * @return false if the message was certainly not sent: the address is unknown, connecting has just failed, or the
     *     queue is full
     */
    default boolean send(String nodeId, Lane lane, Record message) {
        return send(nodeId, lane, message, NO_DEADLINE);
    }

    /** Like {@link #send(String, Lane, Record)}, but may drop the message once the loop's clock has passed {@code deadlineNanos}. */
    boolean send(String nodeId, Lane lane, Record message, long deadlineNanos);

    /** Returns whether the connection is established, and messages wait in its queue or the limit of all queues is reached. */
    boolean isCongested(String nodeId, Lane lane);

    <M extends Record> void register(Class<M> messageType, Handler<M> handler);

    /** Adds a listener for the ID of a node whose connection broke or could not be opened. */
    void addDisconnectListener(Consumer<String> listener);

    /** Sets the {@code host:port} of a node. A message from another address moves it there, unless the node still answers here. */
    void setAddress(String nodeId, String address);

    /** Sends {@code message} to a seed whose node ID is not known yet. */
    void sendToAddress(String address, Record message);

    /**
     * Asks whether another process at {@code address} is the node {@code nodeId} of this cluster. {@code callback} receives the address
     * that it advertises, or null if none has answered within a few seconds. The probe has no effect on that process.
     */
    void probeNode(String nodeId, String address, Consumer<@Nullable String> callback);

    /** While suspended, this process sends and answers only probes. */
    void setSuspended(boolean isSuspended);

    interface DuplicateListener {
        /** The messages from {@code duplicateAddress} are dropped, because {@code nodeId} answers at {@code runningAddress}. */
        void onDuplicate(String nodeId, String duplicateAddress, String runningAddress);
    }

    void setDuplicateListener(DuplicateListener listener);

    /**
     * Sets the cluster ID, which is 0 before the node has joined. Nodes with different nonzero IDs exchange nothing, and
     * a node with ID 0 exchanges only messages that implement {@link JoinMessage}.
     */
    void setClusterId(long clusterId);

    /** The relation between this node's cluster and those that a recovery has replaced or founded. */
    interface Succession {
        /** Returns whether this cluster has replaced {@code clusterId}. A node of that one is told so when it connects. */
        boolean isPreviousCluster(long clusterId);

        /** {@code nodeId} has refused a connection, because its cluster {@code newClusterId} has replaced this node's. */
        void onSuperseded(String nodeId, long newClusterId);
    }

    void setSuccession(Succession succession);

    /** Drops each arriving message that fails {@code filter}, also from this node itself. Null removes the filter. */
    void setMessageFilter(@Nullable Predicate<Record> filter);

    /**
     * Sets a message that each peer handles before any message that this node sends to it later, on every lane and after
     * every reconnection. It replaces the previous greeting.
     */
    <M extends Record & JoinMessage> void setGreeting(M message);

    /** Marks the messages that may cross a connection before both ends belong to the cluster. */
    interface JoinMessage {}
}
