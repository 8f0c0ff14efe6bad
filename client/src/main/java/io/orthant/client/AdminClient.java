package io.orthant.client;

import io.orthant.client.api.StopSafety;
import java.time.Duration;

/** The cluster's layout and the operations that change it. Each operation returns once it is done. */
public final class AdminClient {
    /** A move copies a range at a throttled rate. A drain of a large node needs {@link #withTimeout}. */
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

    private final OrthantClient client;
    private final Duration timeout;

    AdminClient(OrthantClient client) {
        this(client, DEFAULT_TIMEOUT);
    }

    private AdminClient(OrthantClient client, Duration timeout) {
        this.client = client;
        this.timeout = timeout;
    }

    public AdminClient withTimeout(Duration newTimeout) {
        return new AdminClient(client, newTimeout);
    }

    /** Founds a cluster of {@code nodeCount} nodes. Send it to one node, once. */
    public void initialize(int nodeCount) {
        run("init", json -> json.writeNumberField("node_count", nodeCount));
    }

    /** Makes {@code atId}, a multiple of 65,536, a range boundary. */
    public void split(long atId) {
        run("split", json -> json.writeNumberField("at_id", atId));
    }

    public void move(String rangeId, String fromNodeId, String toNodeId) {
        run("move", json -> {
            json.writeStringField("range_id", rangeId);
            json.writeStringField("from_node", fromNodeId);
            json.writeStringField("to_node", toNodeId);
        });
    }

    /** Moves all replicas off a node. */
    public void drain(String nodeId) {
        run("drain", json -> json.writeStringField("node_id", nodeId));
    }

    /** Lets a drained node hold replicas again. */
    public void resume(String nodeId) {
        run("resume", json -> json.writeStringField("node_id", nodeId));
    }

    /** Removes a node from the cluster permanently. */
    public void remove(String nodeId) {
        run("remove", json -> json.writeStringField("node_id", nodeId));
    }

    /** Asks whether every range keeps a majority without the node. */
    public StopSafety checkSafeToStop(String nodeId) {
        return client.get(Bodies.encodeTarget("/v1/admin/safe-to-stop", "node_id", nodeId), StopSafety.class);
    }

    private void run(String operation, Bodies.FieldWriter fields) {
        Dispatcher.await(client.sendCommand("/v1/admin/" + operation, Bodies.encodeObject(timeout, fields), timeout));
    }
}
