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
import org.jspecify.annotations.Nullable;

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
            NameOrder order, Predicate<byte[]> isBefore, Predicate<byte[]> isAfter, Predicate<byte[]> hasForm) {
        boolean containsName(byte[] name) {
            return !isBefore.test(name) && !isAfter.test(name) && hasForm.test(name);
        }
    }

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

    SelectionScan startScan(Expression.TagMatcher matcher) {
        int nameCount = table.getNameCount();
        Entry cached = entries.get(matcher);
        if (cached != null && cached.nameCount >= nameCount) {
            return SelectionScan.ofResult(cached.selection);
        }
        Interval interval = createInterval(matcher);
        if (cached != null
                && nameCount - cached.nameCount <= MAX_TESTED_COUNT
                && IntStream.range(cached.nameCount, nameCount)
                        .noneMatch(index -> interval.containsName(table.getName(table.getCreatedId(index))))) {
            return SelectionScan.ofResult(storeSelection(matcher, cached.selection, nameCount, cached));
        }
        int[] sortedIds = interval.order.getSortedIds(MAX_TESTED_COUNT);
        int fromIndex = interval.order.findBound(sortedIds, 0, interval.isBefore);
        int sortedCount = interval.order.findBound(sortedIds, fromIndex, interval.isAfter.negate()) - fromIndex;
        int[] unsortedIds = IntStream.range(sortedIds.length, nameCount)
                .map(table::getCreatedId)
                .filter(tagId -> interval.containsName(table.getName(tagId)))
                .toArray();
        return new SelectionScan(
                sortedCount + unsortedIds.length,
                index -> {
                    if (index >= sortedCount) {
                        return unsortedIds[index - sortedCount];
                    }
                    int tagId = sortedIds[fromIndex + index];
                    return interval.hasForm.test(table.getName(tagId)) ? tagId : TagDictionary.NO_TAG;
                },
                selection -> storeSelection(matcher, selection, nameCount, cached));
    }

    /** Returns the instance of {@code earlier} if it has the same tags. Names are only added, so the same number proves that. */
    private TagSelection storeSelection(
            Expression.TagMatcher matcher, TagSelection selection, int nameCount, @Nullable Entry earlier) {
        boolean isUnchanged = earlier != null && earlier.selection.getTagCount() == selection.getTagCount();
        TagSelection stored = earlier != null && isUnchanged ? earlier.selection : selection;
        if (!isUnchanged
                && cachedBytes.addAndGet(ENTRY_BYTES + (long) selection.getPageCount() * (Integer.BYTES + Long.BYTES))
                        > MAX_CACHED_BYTES) {
            entries.clear();
            cachedBytes.set(0);
        }
        entries.put(matcher, new Entry(stored, nameCount));
        return stored;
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
