package io.orthant.server.placement;

/**
 * A member of the cluster.
 *
 * @param address the {@code host:port} for node-to-node traffic
 * @param zone the failure domain; empty if none was given
 */
public record NodeInfo(String nodeId, String address, String httpUrl, String zone, NodeState state) {
    public NodeInfo withState(NodeState newState) {
        return new NodeInfo(nodeId, address, httpUrl, zone, newState);
    }
}
