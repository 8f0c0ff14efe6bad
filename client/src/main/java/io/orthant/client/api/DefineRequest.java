package io.orthant.client.api;

import org.jspecify.annotations.Nullable;

/**
 * Creates or replaces the definition {@code name}, which expressions then use as {@code @name}.
 *
 * @param description null keeps that of an existing definition
 * @param allowUnknownTags accepts tags that do not exist yet
 * @param ifAbsent fails with {@code conflict} instead of replacing a definition
 */
public record DefineRequest(
        String name, String expression, @Nullable String description, boolean allowUnknownTags, boolean ifAbsent) {
    public DefineRequest(String name, String expression) {
        this(name, expression, null, false, false);
    }

    public DefineRequest withDescription(String newDescription) {
        return new DefineRequest(name, expression, newDescription, allowUnknownTags, ifAbsent);
    }
}
