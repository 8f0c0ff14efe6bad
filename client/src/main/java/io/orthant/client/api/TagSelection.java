package io.orthant.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tags of a breakdown: those with a prefix, those in a list, or all. {@code top} limits the result. */
public record TagSelection(
        @Nullable String prefix,
        @Nullable List<String> tags,
        @Nullable Integer top) {
    public static final TagSelection ALL = new TagSelection(null, null, null);

    public static TagSelection ofPrefix(String prefix) {
        return new TagSelection(prefix, null, null);
    }

    public static TagSelection ofTags(List<String> tags) {
        return new TagSelection(null, List.copyOf(tags), null);
    }

    public TagSelection withTop(int tagCount) {
        return new TagSelection(prefix, tags, tagCount);
    }
}
