package io.orthant.server.placement.cluster;

/**
 * A member of the cluster.
 *
 * @param address the {@code host:port} for node-to-node traffic
 * @param zone the failure domain; empty if none was given
 * @param diskId drawn when the node joined on an empty data directory. Unlike a store ID, it survives damage and rollbacks
 */
public record NodeInfo(
        String nodeId, String address, String httpUrl, String zone, NodeState state, long diskId, Release release) {
    public NodeInfo withState(NodeState newState) {
        return new NodeInfo(nodeId, address, httpUrl, zone, newState, diskId, release);
    }

    public NodeInfo withDiskId(long newDiskId) {
        return new NodeInfo(nodeId, address, httpUrl, zone, state, newDiskId, release);
    }
}
