package io.orthant.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rights and limits of a team's tokens and users.
 *
 * @param roles of count, export, write and admin
 * @param readPrefixes unless empty, members see only the tags and definitions of these prefixes and of {@code writePrefixes}
 * @param writePrefixes unless empty, members change only the tags and definitions of these prefixes, and delete no user
 * @param allowNewUsers whether members with {@code writePrefixes} may add unknown users
 * @param minAudienceSize unless null, answers about fewer users are withheld
 * @param share unless null, the members together get as much of a busy cluster as at most this many other clients
 * @param providerGroups the values of the identity provider's groups claim that make a user a member
 */
public record Group(
        @Required String name,
        @Required List<String> roles,
        @Required List<String> readPrefixes,
        @Required List<String> writePrefixes,
        boolean allowNewUsers,
        @Nullable Long minAudienceSize,
        @Nullable Integer share,
        @Required List<String> providerGroups) {}
