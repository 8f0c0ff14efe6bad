package io.orthant.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tags of one user, by name.
 *
 * @param matches whether the request's expression selects the user; like {@code operands}, null without one
 */
public record UserResponse(
        @Required boolean known,
        @Required boolean suppressed,
        @Required List<TagValue> tags,
        @Nullable Boolean matches,
        @Nullable List<Match> operands,
        @Nullable List<String> unverifiedTags,
        @Nullable List<String> unknownTags,
        @Nullable List<String> missingDays,
        @Nullable String today)
        implements QueryResponse {
    /** {@code value} is a decimal, which is 1 after a plain add. */
    public record TagValue(@Required String tag, @Required String value) {}

    public record Match(
            @Required String expression, @Required boolean matches) {}
}
