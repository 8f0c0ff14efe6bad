package io.orthant.server.coordinator.read.breakdown;

import io.orthant.client.api.TagCount;
import io.orthant.client.api.TagSelection;
import io.orthant.server.coordinator.read.context.ReadScope;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses and orders the rows of a breakdown. It treats a withheld count as 0, so neither the order nor {@code min_count} reveals one. */
final class TagRanking {
    /** The size of an audience or a base, and its users in each tag, by name. */
    record Counts(long total, List<TagCount> tags) {}

    private static final Comparator<TagCount> COUNT_ORDER =
            Comparator.comparingLong(TagRanking::getCountOrZero).reversed();

    /** The index is proportional to this ratio, which is not rounded. A tag without an index comes last. */
    private static final Comparator<TagCount> INDEX_ORDER =
            Comparator.comparingDouble(TagRanking::computeRatio).reversed().thenComparing(COUNT_ORDER);

    private TagRanking() {}

    /** @param earlierRows the result for the tags that precede those of {@code audience} */
    static List<TagCount> rankTags(
            TagSelection selection,
            List<TagCount> earlierRows,
            Counts audience,
            @Nullable Counts base,
            ReadScope scope) {
        Stream<TagCount> rows = audience.tags.stream().filter(row -> getCountOrZero(row) >= selection.minCount());
        if (base != null) {
            Map<String, Long> baseCounts =
                    base.tags.stream().collect(Collectors.toMap(TagCount::tag, TagRanking::getCountOrZero));
            rows = rows.map(row -> addIndex(
                    row, audience.total, scope.discloseCount(baseCounts.getOrDefault(row.tag(), 0L)), base.total));
        }
        // The sort is stable, so ties stay in the order of their names.
        return Stream.concat(earlierRows.stream(), rows)
                .sorted(selection.sort() == TagSelection.Sort.INDEX ? INDEX_ORDER : COUNT_ORDER)
                .limit(selection.top() == null ? Long.MAX_VALUE : selection.top())
                .toList();
    }

    private static TagCount addIndex(TagCount row, long audienceTotal, @Nullable Long baseCount, long baseTotal) {
        Double index = audienceTotal == 0 || row.disclosedCount() == null || baseCount == null || baseCount == 0
                ? null
                : Math.round(1000.0 * row.count() * baseTotal / audienceTotal / baseCount) / 10.0;
        return new TagCount(row.tag(), row.disclosedCount(), baseCount, index);
    }

    private static double computeRatio(TagCount row) {
        Long baseCount = row.baseCount();
        return row.disclosedCount() == null || baseCount == null || baseCount == 0
                ? -1
                : (double) row.count() / baseCount;
    }

    private static long getCountOrZero(TagCount row) {
        return Objects.requireNonNullElse(row.disclosedCount(), 0L);
    }
}
