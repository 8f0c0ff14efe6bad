package io.orthant.server.transport;

import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;

/** Parses {@code host:port} strings. */
public final class Addresses {
    private Addresses() {}

    /** Returns the unresolved address; an IPv6 host is written in brackets. */
    public static InetSocketAddress parseAddress(String address) {
        try {
            URI uri = new URI(null, address, null, null, null).parseServerAuthority();
            if (uri.getHost() != null && uri.getPort() >= 0) {
                return InetSocketAddress.createUnresolved(uri.getHost(), uri.getPort());
            }
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException("address '" + address + "' is not HOST:PORT: " + e.getReason(), e);
        }
        throw new IllegalArgumentException("address '" + address + "' is not HOST:PORT");
    }

    /** Parses and resolves {@code address}, which may block. An unknown host is no invalid argument: it may resolve later. */
    public static InetSocketAddress resolveAddress(String address) throws UnknownHostException {
        InetSocketAddress parsed = parseAddress(address);
        InetSocketAddress resolved = new InetSocketAddress(parsed.getHostString(), parsed.getPort());
        if (resolved.isUnresolved()) {
            throw new UnknownHostException("cannot resolve the host of address '" + address + "'");
        }
        return resolved;
    }
}
