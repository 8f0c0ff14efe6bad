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

/** Finds the records that a token without {@code --allow-new-users} must not apply, since the ranges would skip some of their users. */
final class UnknownUsers {
    private final OrthantClient client;

    UnknownUsers(OrthantClient client) {
        this.client = client;
    }

    /** Completes with the unknown ones among the users that {@code updates} add. */
    CompletableFuture<Set<String>> lookUpAddedUsers(List<Update> updates) {
        List<String> userIds =
                updates.stream().flatMap(UnknownUsers::streamAddedUsers).toList();
        return userIds.isEmpty()
                ? CompletableFuture.completedFuture(Set.of())
                : client.findUnknownUsersAsync(userIds).thenApply(Set::copyOf);
    }

    /** Returns why {@code update} is invalid, or null. */
    static @Nullable String findCause(Update update, Set<String> unknownIds) {
        return streamAddedUsers(update)
                .filter(unknownIds::contains)
                .findFirst()
                .map(userId -> "user " + TagNames.describe(userId)
                        + " is unknown, and the token was created without --allow-new-users")
                .orElse(null);
    }

    private static Stream<String> streamAddedUsers(Update update) {
        return IntStream.range(0, update.addsUsers() ? update.getUserCount() : 0)
                .mapToObj(update::formatUserId);
    }
}
