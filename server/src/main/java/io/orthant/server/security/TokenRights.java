package io.orthant.server.security;

import io.orthant.server.coordinator.write.protocol.TagScope;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a new token may do: either {@code roles} within {@code scope}, or what its {@code groups} allow.
 *
 * @param lifetime null if the token does not expire
 */
public record TokenRights(
        Collection<Role> roles,
        TagScope scope,
        List<String> groups,
        @Nullable Duration lifetime) {
    Principal toPrincipal(String name, Instant createdAt) {
        return new Principal(
                name,
                List.copyOf(new TreeSet<>(roles)),
                createdAt.truncatedTo(ChronoUnit.SECONDS).toString(),
                scope.prefixes().isEmpty() ? null : scope.prefixes().getFirst(),
                scope.allowsNewUsers(),
                groups.isEmpty() ? null : List.copyOf(new TreeSet<>(groups)),
                lifetime == null
                        ? null
                        : createdAt
                                .plus(lifetime)
                                .truncatedTo(ChronoUnit.MILLIS)
                                .toString(),
                null,
                List.of());
    }
}
