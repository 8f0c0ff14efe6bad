package io.orthant.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The size of an audience, and ascending ID intervals with the nodes that store each.
 *
 * @param version names the saves, replaces and drops that the plan includes; each part must match it
 */
public record ExportPlan(
        @Required long count,
        @Required List<Part> parts,
        @Nullable List<String> unverifiedTags,
        @Nullable List<String> unknownTags,
        @Nullable String version,
        @Nullable IdType idType,
        @Nullable List<String> missingDays,
        @Nullable String today)
        implements QueryResponse {
    public ExportPlan(
            long count,
            List<Part> parts,
            @Nullable List<String> unverifiedTags,
            @Nullable List<String> unknownTags,
            @Nullable String version,
            @Nullable IdType idType) {
        this(count, parts, unverifiedTags, unknownTags, version, idType, null, null);
    }

    /** A half-open interval and the HTTP URLs of its replicas, the leader first. */
    public record Part(long fromId, @Nullable Long toId, List<String> urls) {}
}
