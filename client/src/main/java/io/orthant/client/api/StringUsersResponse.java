package io.orthant.client.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of string IDs by ascending position. The position {@code nextId} starts the next page, and is null on the last. */
public record StringUsersResponse(
        @Required List<String> userIds,
        @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable Long nextId,
        @Nullable List<String> unverifiedTags,
        @Nullable List<String> unknownTags,
        @Nullable List<String> missingDays,
        @Nullable String today)
        implements QueryResponse {
    public StringUsersResponse(
            List<String> userIds,
            @Nullable Long nextId,
            @Nullable List<String> unverifiedTags,
            @Nullable List<String> unknownTags) {
        this(userIds, nextId, unverifiedTags, unknownTags, null, null);
    }
}
