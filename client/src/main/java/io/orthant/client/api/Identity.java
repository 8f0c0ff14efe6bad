package io.orthant.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the client's token may do.
 *
 * @param tagPrefix unless null, the token changes only tags of this prefix
 * @param allowNewUsers if false, the token's additions skip unknown users
 * @param namespace equal for the tokens that share producer IDs and streams; null from a node of release 0.4.0
 */
public record Identity(
        @Required String name,
        @Required List<String> roles,
        @Nullable String tagPrefix,
        @Required boolean allowNewUsers,
        @Nullable String namespace) {}
