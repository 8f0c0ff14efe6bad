package io.orthant.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tags of a breakdown: those with a prefix, those in a list, or all. {@code top} limits the result.
 *
 * @param base the expression that gives each tag an {@link TagCount#index}; null for none, or for {@code ALL} with {@link Sort#INDEX}
 * @param minCount omits the tags with fewer users of the audience
 */
public record TagSelection(
        @Nullable String prefix,
        @Nullable List<String> tags,
        @Nullable Integer top,
        @Nullable String base,
        Sort sort,
        long minCount) {
    /** What decides the order of the tags, from the highest on. Ties go by count, and then by name. */
    public enum Sort {
        COUNT,
        INDEX
    }

    public static final TagSelection ALL = new TagSelection(null, null, null);

    public TagSelection(@Nullable String prefix, @Nullable List<String> tags, @Nullable Integer top) {
        this(prefix, tags, top, null, Sort.COUNT, 0);
    }

    public static TagSelection ofPrefix(String prefix) {
        return new TagSelection(prefix, null, null);
    }

    public static TagSelection ofTags(List<String> tags) {
        return new TagSelection(null, List.copyOf(tags), null);
    }

    public TagSelection withTop(int tagCount) {
        return new TagSelection(prefix, tags, tagCount, base, sort, minCount);
    }

    public TagSelection withBase(@Nullable String expression) {
        return new TagSelection(prefix, tags, top, expression, sort, minCount);
    }

    public TagSelection withSort(Sort otherSort) {
        return new TagSelection(prefix, tags, top, base, otherSort, minCount);
    }

    public TagSelection withMinCount(long userCount) {
        return new TagSelection(prefix, tags, top, base, sort, userCount);
    }
}
