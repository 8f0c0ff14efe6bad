package io.orthant.server.node;

import io.orthant.server.security.NodeSecurity;
import io.orthant.server.transport.Addresses;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Objects;

/** The validated addresses of a node: where it listens, and what it tells others. */
record NodeAddresses(
        InetSocketAddress httpBind,
        InetSocketAddress nodeBind,
        String httpUrl,
        String nodeAddress,
        List<String> seedAddresses) {
    /** @throws IllegalArgumentException if an address is malformed, unsafe, or useless to others */
    static NodeAddresses resolve(NodeOptions options, NodeSecurity security) throws UnknownHostException {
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
                nodeAddress,
                options.seedAddresses().stream()
                        .filter(seed -> !isOwnAddress(seed, nodeBind))
                        .toList());
    }

    /** Founding waits for every seed, and a node does not answer itself under another name. */
    private static boolean isOwnAddress(String address, InetSocketAddress bind) {
        InetSocketAddress parsed = Addresses.parseAddress(address);
        try {
            if (parsed.getPort() != bind.getPort()) {
                return false;
            }
            InetAddress host = InetAddress.getByName(parsed.getHostString());
            return bind.getAddress().isAnyLocalAddress()
                    ? host.isLoopbackAddress() || NetworkInterface.getByInetAddress(host) != null
                    : host.equals(bind.getAddress());
        } catch (UnknownHostException | SocketException e) {
            // The name of a node that has not started may not resolve yet.
            return false;
        }
    }
}
