package io.orthant.server.replica.definitions;

/**
 * What {@code @NAME} stands for.
 *
 * @param expression as it was written, with its references and relative dates
 * @param owner the name of the token that has changed it last
 */
public record StoredDefinition(String expression, String description, String owner, long updatedAtMillis) {}
