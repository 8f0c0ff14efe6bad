package io.orthant.server.node;

import io.orthant.server.security.NodeSecurity;
import io.orthant.server.transport.Addresses;
import java.net.InetSocketAddress;
import java.util.Objects;

/** The validated addresses of a node: where it listens, and what it tells others. */
record NodeAddresses(InetSocketAddress httpBind, InetSocketAddress nodeBind, String httpUrl, String nodeAddress) {
    /** @throws IllegalArgumentException if an address is malformed, unsafe, or useless to others */
    static NodeAddresses resolve(NodeOptions options, NodeSecurity security) {
        InetSocketAddress httpBind = Addresses.resolveAddress(options.httpListenAddress());
        InetSocketAddress nodeBind = Addresses.resolveAddress(options.nodeListenAddress());
        security.checkBindAddress(httpBind.getAddress());
        security.checkBindAddress(nodeBind.getAddress());
        options.seedAddresses().forEach(Addresses::parseAddress);
        if (httpBind.getPort() == 0 || nodeBind.getPort() == 0) {
            throw new IllegalArgumentException("port 0 is not supported: other nodes and clients need a fixed port");
        }
        if (nodeBind.getAddress().isAnyLocalAddress() && options.advertisedNodeAddress() == null) {
            throw new IllegalArgumentException(
                    "other nodes cannot connect to " + options.nodeListenAddress() + ": pass --advertise HOST:PORT");
        }
        String nodeAddress = Objects.requireNonNullElse(options.advertisedNodeAddress(), options.nodeListenAddress());
        String nodeHost = Addresses.parseAddress(nodeAddress).getHostString();
        String httpAddress = httpBind.getAddress().isAnyLocalAddress()
                ? nodeHost + ":" + httpBind.getPort()
                : options.httpListenAddress();
        return new NodeAddresses(
                httpBind,
                nodeBind,
                Objects.requireNonNullElse(options.advertisedHttpUrl(), security.getHttpScheme() + "://" + httpAddress),
                nodeAddress);
    }
}
