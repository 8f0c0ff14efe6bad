package io.orthant.server.node;

import java.io.IOException;

/** A running node: the core on real threads, sockets and files, and the HTTP server. */
public final class Node implements AutoCloseable {
    private Node() {}

    /**
     * Starts a node and returns once it listens. An uncaught error in the node later halts the process.
     *
     * @throws IllegalArgumentException if {@code options} are invalid or unsafe
     * @throws IOException if the data directory is in use or an address cannot be bound
     */
    public static Node start(NodeOptions options) throws IOException {
        throw new UnsupportedOperationException("node " + options.nodeId() + " cannot start: not implemented");
    }

    /** Blocks until {@link #close} has finished. */
    public void awaitClose() throws InterruptedException {}

    @Override
    public void close() {}
}
