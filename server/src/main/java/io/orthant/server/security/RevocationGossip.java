package io.orthant.server.security;

import io.orthant.server.security.SecurityMessages.RecentRevocations;
import io.orthant.server.security.SecurityMessages.Revocation;
import io.orthant.server.transport.Transport;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the newest revocations ahead of every other message, so that a node which has received anything from a node that
 * knows of one refuses the token too. Only the event loop may call it, except {@link #isRevoked} and {@link #hasValidBootstrapToken}.
 */
final class RevocationGossip {
    /** About 3 KB per connection. Older revocations arrive with the metadata. */
    static final int MAX_REVOCATION_COUNT = 256;

    private final Transport transport;
    private List<Revocation> revocations = List.of();
    private volatile Set<Long> hashPrefixes = Set.of();

    private final @Nullable Long bootstrapHashPrefix;
    private final Map<String, Long> bootstrapHashPrefixesByNodeId = new ConcurrentHashMap<>();

    RevocationGossip(Transport transport, @Nullable String bootstrapHash) {
        this.transport = transport;
        bootstrapHashPrefix = bootstrapHash == null ? null : Revocation.getHashPrefix(bootstrapHash);
    }

    void start() {
        transport.register(RecentRevocations.class, (sender, message) -> {
            bootstrapHashPrefixesByNodeId.compute(sender, (_, _) -> message.bootstrapHashPrefix());
            addRevocations(message.revocations());
        });
    }

    /** Returns whether the last greeting of {@code nodeId} has named a bootstrap token that is not among {@code allRevocations}. */
    boolean hasValidBootstrapToken(String nodeId, Collection<Revocation> allRevocations) {
        Long hashPrefix = bootstrapHashPrefixesByNodeId.get(nodeId);
        return hashPrefix != null
                && allRevocations.stream().noneMatch(revocation -> revocation.hashPrefix() == hashPrefix);
    }

    boolean isRevoked(String hexHash) {
        return hashPrefixes.contains(Revocation.getHashPrefix(hexHash));
    }

    /** All nodes keep the newest of a total order, so the exchange ends once they have the same. */
    void addRevocations(Collection<Revocation> added) {
        List<Revocation> merged = Stream.concat(revocations.stream(), added.stream())
                .distinct()
                .sorted(Revocation.NEWEST_FIRST)
                .limit(MAX_REVOCATION_COUNT)
                .toList();
        if (!merged.equals(revocations)) {
            revocations = merged;
            hashPrefixes = merged.stream().map(Revocation::hashPrefix).collect(Collectors.toUnmodifiableSet());
            transport.setGreeting(new RecentRevocations(merged, bootstrapHashPrefix));
        }
    }
}
