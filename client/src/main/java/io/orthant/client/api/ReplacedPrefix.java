package io.orthant.client.api;

import org.jspecify.annotations.Nullable;

/**
 * The tags that an import replaces: those of {@code prefix}, from {@code fromTag} up to but excluding {@code toTag}, by code point.
 *
 * @param fromTag null for no lower bound
 * @param toTag null for no upper bound
 * @param replaceId from the response for the first part of the prefix; the request fails with {@code conflict} if another replace has
 *     begun since
 */
public record ReplacedPrefix(
        String prefix,
        @Nullable String fromTag,
        @Nullable String toTag,
        @Nullable Long replaceId) {
    public ReplacedPrefix(String prefix, @Nullable String fromTag, @Nullable String toTag) {
        this(prefix, fromTag, toTag, null);
    }

    public ReplacedPrefix(String prefix) {
        this(prefix, null, null);
    }
}
