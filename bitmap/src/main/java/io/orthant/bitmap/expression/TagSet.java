package io.orthant.bitmap.expression;

import java.util.Collections;
import java.util.List;

/** The tags that have one of {@code names} or start with one of {@code prefixes}, whether or not they exist. */
public record TagSet(List<String> names, List<String> prefixes) {
    public static final TagSet EMPTY = new TagSet(List.of(), List.of());

    public TagSet {
        names = names.stream().sorted().distinct().toList();
        prefixes = prefixes.stream().sorted().distinct().toList();
    }

    public static TagSet ofName(String name) {
        return new TagSet(List.of(name), List.of());
    }

    public static TagSet ofPrefix(String prefix) {
        return new TagSet(List.of(), List.of(prefix));
    }

    /** Returns the tags that {@code expression} reads, with the whole prefix of each tag range. */
    public static TagSet of(Expression expression) {
        return new TagSet(expression.listTags(), expression.listPrefixes());
    }

    public boolean contains(String tag) {
        return Collections.binarySearch(names, tag) >= 0 || hasPrefixOf(tag);
    }

    public boolean overlaps(TagSet other) {
        return names.stream().anyMatch(other::contains)
                || other.names.stream().anyMatch(this::hasPrefixOf)
                || prefixes.stream().anyMatch(other::hasPrefixOf)
                || other.prefixes.stream().anyMatch(this::hasPrefixOf);
    }

    private boolean hasPrefixOf(String text) {
        for (String prefix : prefixes) {
            if (text.startsWith(prefix)) {
                return true;
            }
        }
        return false;
    }
}
