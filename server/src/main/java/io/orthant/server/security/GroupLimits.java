package io.orthant.server.security;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The limits that follow from all groups of a principal.
 *
 * @param readPrefixes null if every tag is readable
 * @param writePrefixes null if the role {@code write} covers every tag, or is absent
 * @param shareGroup the group whose {@code share} applies; null if none has one
 */
public record GroupLimits(
        @Nullable List<String> readPrefixes,
        @Nullable List<String> writePrefixes,
        @Nullable Long minAudienceSize,
        @Nullable String shareGroup,
        @Nullable Integer share) {}
