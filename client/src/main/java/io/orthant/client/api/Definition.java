package io.orthant.client.api;

/**
 * A named expression.
 *
 * @param owner the name of the token that has changed it last
 * @param updatedAt ISO 8601, in UTC
 */
public record Definition(
        @Required String name,
        @Required String expression,
        @Required String description,
        @Required String owner,
        @Required String updatedAt) {}
