package io.orthant.bitmap.expression;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The tags that have one of {@code names}, start with one of {@code prefixes} or lie in one of {@code intervals}, whether or not they exist. */
public record TagSet(List<String> names, List<String> prefixes, List<TagInterval> intervals) {
    public static final TagSet EMPTY = new TagSet(List.of(), List.of());

    public TagSet {
        names = names.stream().sorted().distinct().toList();
        prefixes = prefixes.stream().sorted().distinct().toList();
        intervals = List.copyOf(intervals);
    }

    public TagSet(List<String> names, List<String> prefixes) {
        this(names, prefixes, List.of());
    }

    public static TagSet ofName(String name) {
        return new TagSet(List.of(name), List.of());
    }

    public static TagSet ofPrefix(String prefix) {
        return new TagSet(List.of(), List.of(prefix));
    }

    public static TagSet ofInterval(TagInterval interval) {
        return new TagSet(List.of(), List.of(), List.of(interval));
    }

    /** Returns the tags that {@code expression} reads, with the whole prefix of each tag range. */
    public static TagSet of(Expression expression) {
        return new TagSet(expression.listTags(), expression.listPrefixes());
    }

    public static TagSet unite(List<TagSet> sets) {
        return new TagSet(
                sets.stream().flatMap(set -> set.names.stream()).toList(),
                sets.stream().flatMap(set -> set.prefixes.stream()).toList(),
                sets.stream().flatMap(set -> set.intervals.stream()).distinct().toList());
    }

    public boolean contains(String tag) {
        if (Collections.binarySearch(names, tag) >= 0) {
            return true;
        }
        for (String prefix : prefixes) {
            if (tag.startsWith(prefix)) {
                return true;
            }
        }
        for (TagInterval interval : intervals) {
            if (interval.contains(tag)) {
                return true;
            }
        }
        return false;
    }

    public boolean overlaps(TagSet other) {
        return hasNameIn(other)
                || other.hasNameIn(this)
                || streamSpans().anyMatch(span -> other.streamSpans().anyMatch(span::overlaps));
    }

    /** The result has no prefixes. */
    public TagSet intersect(TagSet other) {
        return new TagSet(
                Stream.concat(
                                names.stream().filter(other::contains),
                                other.names.stream().filter(this::contains))
                        .toList(),
                List.of(),
                streamSpans()
                        .flatMap(span -> other.streamSpans().map(part -> span.findPart(part.fromName(), part.toName())))
                        .filter(Objects::nonNull)
                        .toList());
    }

    /** Returns one interval for each name, prefix and interval. They may overlap. */
    public Stream<TagInterval> streamIntervals() {
        return Stream.concat(names.stream().map(TagInterval::ofName), streamSpans());
    }

    /** Returns the names, the prefixes and the bounds of the intervals. */
    public Stream<String> streamStrings() {
        return Stream.concat(
                Stream.concat(names.stream(), prefixes.stream()),
                intervals.stream().flatMap(interval -> Stream.of(interval.fromName(), interval.toName())));
    }

    /** Each assignment compares its prefix with the many names of an open replace, so a prefix takes a binary search. */
    private boolean hasNameIn(TagSet other) {
        if (!other.names.isEmpty() || !other.intervals.isEmpty()) {
            return names.stream().anyMatch(other::contains);
        }
        return other.prefixes.stream().anyMatch(prefix -> {
            int position = Collections.binarySearch(names, prefix);
            return position >= 0
                    || (~position < names.size() && names.get(~position).startsWith(prefix));
        });
    }

    /** Returns the prefixes and the intervals. */
    private Stream<TagInterval> streamSpans() {
        return Stream.concat(prefixes.stream().map(TagInterval::ofPrefix), intervals.stream());
    }
}
