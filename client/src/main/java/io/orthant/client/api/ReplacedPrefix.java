package io.orthant.client.api;

import org.jspecify.annotations.Nullable;

/**
 * The tags that an import replaces: those of {@code prefix}, from {@code fromTag} up to but excluding {@code toTag}, by code point.
 *
 * @param fromTag null for no lower bound
 * @param toTag null for no upper bound
 */
public record ReplacedPrefix(
        String prefix, @Nullable String fromTag, @Nullable String toTag) {
    public ReplacedPrefix(String prefix) {
        this(prefix, null, null);
    }
}
