package io.orthant.server.security;

import io.orthant.server.security.SecurityMessages.RecentRevocations;
import io.orthant.server.security.SecurityMessages.Revocation;
import io.orthant.server.transport.Transport;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sends the newest revocations ahead of every other message, so that a node which has received anything from a node that
 * knows of one refuses the token too. Only the event loop may call it, except {@link #isRevoked}.
 */
final class RevocationGossip {
    /** About 3 KB per connection. Older revocations arrive with the metadata. */
    static final int MAX_REVOCATION_COUNT = 256;

    private final Transport transport;
    private List<Revocation> revocations = List.of();
    private volatile Set<Long> hashPrefixes = Set.of();

    RevocationGossip(Transport transport) {
        this.transport = transport;
    }

    void start() {
        transport.register(RecentRevocations.class, (_, message) -> addRevocations(message.revocations()));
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
            transport.setGreeting(new RecentRevocations(merged));
        }
    }
}
