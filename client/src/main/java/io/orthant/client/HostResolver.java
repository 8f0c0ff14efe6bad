package io.orthant.client;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;

/** Resolves host names off the I/O threads, where one slow lookup would delay the requests to all nodes. Thread-safe. */
final class HostResolver {
    interface Lookup {
        InetAddress[] findAddresses(String host) throws UnknownHostException;
    }

    private final Lookup lookup;

    /** A slow name occupies one thread, however many connections wait for it. */
    private final Map<String, CompletableFuture<List<InetAddress>>> pendingLookups = new ConcurrentHashMap<>();

    HostResolver(Lookup lookup) {
        this.lookup = lookup;
    }

    CompletableFuture<List<InetAddress>> resolveHost(String host) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null) {
            return CompletableFuture.completedFuture(List.of(literal));
        }
        return pendingLookups.computeIfAbsent(host, this::startLookup);
    }

    private CompletableFuture<List<InetAddress>> startLookup(String host) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return List.of(lookup.findAddresses(host));
                    } catch (UnknownHostException e) {
                        throw new CompletionException(e);
                    } finally {
                        pendingLookups.remove(host);
                    }
                },
                Futures.EXECUTOR);
    }
}
