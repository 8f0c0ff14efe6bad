package io.orthant.client.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of ascending user IDs. {@code nextId} starts the next page, and is null on the last. */
public record UsersResponse(
        @Required long[] userIds,
        @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable Long nextId,
        @Nullable List<String> unverifiedTags,
        @Nullable List<String> unknownTags,
        @Nullable List<String> missingDays,
        @Nullable String today)
        implements QueryResponse {
    public UsersResponse(
            long[] userIds,
            @Nullable Long nextId,
            @Nullable List<String> unverifiedTags,
            @Nullable List<String> unknownTags) {
        this(userIds, nextId, unverifiedTags, unknownTags, null, null);
    }
}
