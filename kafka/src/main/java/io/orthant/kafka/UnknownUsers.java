package io.orthant.kafka;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.Update;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records that a token without {@code --allow-new-users} must not apply, before any range has applied a part of them. The
 * token's group may gain or lose that right at any time.
 */
final class UnknownUsers {
    private final OrthantClient client;
    private volatile boolean needsLookups;

    UnknownUsers(OrthantClient client, boolean allowsNewUsers) {
        this.client = client;
        needsLookups = !allowsNewUsers;
    }

    /** Returns whether the token lacked the right when that was last known. */
    boolean needsLookups() {
        return needsLookups;
    }

    /** Records that a range has refused an unknown user. */
    void requireLookups() {
        needsLookups = true;
    }

    /** Completes with the users that {@code updates} add and the token may not. The ranges skip suppressed ones. */
    CompletableFuture<Set<String>> lookUpAddedUsers(List<Update> updates) {
        List<String> userIds =
                updates.stream().flatMap(UnknownUsers::streamAddedUsers).toList();
        if (userIds.isEmpty() || !needsLookups) {
            return CompletableFuture.completedFuture(Set.of());
        }
        // The plain lookup suffices for most batches, and nodes of release 0.4.0 have no other.
        return client.findUnknownUsersAsync(userIds)
                .thenComposeAsync(
                        unknownIds -> {
                            if (!unknownIds.isEmpty() && client.getIdentity().allowNewUsers()) {
                                needsLookups = false;
                                return CompletableFuture.completedFuture(Set.of());
                            }
                            return unknownIds.isEmpty()
                                    ? CompletableFuture.completedFuture(Set.of())
                                    : client.findUnknownUsersAsync(unknownIds, true)
                                            .thenApply(Set::copyOf);
                        },
                        Thread::startVirtualThread);
    }

    /** Returns why {@code update} is invalid, or null. */
    static @Nullable String findCause(Update update, Set<String> unknownIds) {
        return streamAddedUsers(update)
                .filter(unknownIds::contains)
                .findFirst()
                .map(userId ->
                        "user " + TagNames.describe(userId) + " is unknown, and the token lacks --allow-new-users")
                .orElse(null);
    }

    private static Stream<String> streamAddedUsers(Update update) {
        return IntStream.range(0, update.addsUsers() ? update.getUserCount() : 0)
                .mapToObj(update::formatUserId);
    }
}
