package io.orthant.bitmap.names;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.TagBounds;
import io.orthant.bitmap.expression.TagNames;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Resolves patterns and tag ranges in one {@link NameTable}, and keeps the results for the other ranges and later queries. Thread-safe. */
final class SelectionCache {
    /** Testing this many new names takes about as long as sorting them in. */
    private static final int MAX_TESTED_COUNT = 2048;

    private static final long MAX_CACHED_BYTES = 8 << 20;

    /** A matcher with its bounds, and its map entry. */
    private static final int ENTRY_BYTES = 1024;

    /** @param nameCount the names of the table that {@code selection} reflects, in creation order */
    private record Entry(TagSelection selection, int nameCount) {}

    /** A matcher selects the names of {@code order} that are neither before nor after it, and that have its form. */
    private record Interval(
            NameOrder order, Predicate<byte[]> isBefore, Predicate<byte[]> isAfter, Predicate<byte[]> hasForm) {}

    private final NameTable table;
    private final Map<Expression.TagMatcher, Entry> entries = new ConcurrentHashMap<>();
    private final AtomicLong cachedBytes = new AtomicLong();

    SelectionCache(NameTable table) {
        this.table = table;
    }

    /** Returns whether {@code name} is past all names with {@code prefix}, which include internal ones only if it is internal. */
    static boolean isAfterPrefix(byte[] name, byte[] prefix) {
        return Arrays.compareUnsigned(name, 0, Math.min(name.length, prefix.length), prefix, 0, prefix.length) > 0
                || (prefix.length == 0 && TagDictionary.isInternal(name));
    }

    TagSelection selectTags(Expression.TagMatcher matcher) {
        int nameCount = table.getNameCount();
        Entry cached = entries.get(matcher);
        if (cached != null && cached.nameCount >= nameCount) {
            return cached.selection;
        }
        Interval interval = createInterval(matcher);
        TagSelection selection = cached != null
                        && nameCount - cached.nameCount <= MAX_TESTED_COUNT
                        && streamNewMatches(interval, cached.nameCount, nameCount)
                                .findAny()
                                .isEmpty()
                ? cached.selection
                : resolveInterval(interval, nameCount);
        if (cached != null && cached.selection.getTagCount() == selection.getTagCount()) {
            selection = cached.selection;
        } else if (cachedBytes.addAndGet(ENTRY_BYTES + (long) selection.getPageCount() * (Integer.BYTES + Long.BYTES))
                > MAX_CACHED_BYTES) {
            entries.clear();
            cachedBytes.set(0);
        }
        entries.put(matcher, new Entry(selection, nameCount));
        return selection;
    }

    private TagSelection resolveInterval(Interval interval, int nameCount) {
        int[] sortedIds = interval.order.getSortedIds(MAX_TESTED_COUNT);
        int fromIndex = interval.order.findBound(sortedIds, 0, interval.isBefore);
        int toIndex = interval.order.findBound(sortedIds, fromIndex, interval.isAfter.negate());
        IntStream sortedMatches = Arrays.stream(sortedIds, fromIndex, toIndex)
                .filter(tagId -> interval.hasForm.test(table.getName(tagId)));
        return TagSelection.ofIds(
                IntStream.concat(sortedMatches, streamNewMatches(interval, sortedIds.length, nameCount))
                        .toArray());
    }

    private IntStream streamNewMatches(Interval interval, int fromIndex, int toIndex) {
        return IntStream.range(fromIndex, toIndex).map(table::getCreatedId).filter(tagId -> {
            byte[] name = table.getName(tagId);
            return !interval.isBefore.test(name) && !interval.isAfter.test(name) && interval.hasForm.test(name);
        });
    }

    private Interval createInterval(Expression.TagMatcher matcher) {
        if (matcher instanceof Expression.TagRange range) {
            TagBounds bounds = range.bounds();
            return new Interval(
                    table.naturalOrder,
                    name -> TagNames.compareNaturally(name, bounds.getLowest()) < 0,
                    name -> TagNames.compareNaturally(name, bounds.getHighest()) > 0,
                    bounds::hasForm);
        }
        byte[] prefix = matcher.prefix().getBytes(UTF_8);
        return new Interval(
                table.byteOrder,
                name -> Arrays.compareUnsigned(name, prefix) < 0,
                name -> isAfterPrefix(name, prefix),
                _ -> true);
    }
}
