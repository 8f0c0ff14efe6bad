package io.orthant.server.coordinator.read.breakdown;

import io.orthant.server.coordinator.read.protocol.Request.TagQuery;
import io.orthant.server.coordinator.read.protocol.Response.TagTotals;
import io.orthant.server.coordinator.read.service.TagCountService;
import io.orthant.server.coordinator.read.service.TagTotalsBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the largest tags of a breakdown exactly, without reading most of the others. In a first pass each range omits the
 * tags that hold a small share of its audience. A second pass over the same versions counts the tags that can still be among
 * the largest. See journal/breakdown-and-export.md.
 */
final class TopTagPruning {
    /** If the largest tags partition the audience, each holds 1/top of it; the first pass omits those below a quarter of that. */
    private static final int DIVISOR_PER_TAG = 4;

    /** With more, the threshold is below the size of most tags, and the first pass saves nothing. */
    private static final int MAX_TOP = 256;

    private TopTagPruning() {}

    /** Returns the {@link TagQuery#pruningDivisor} of the first pass, or 0 if pruning does not pay. */
    static int chooseDivisor(int top) {
        return top <= MAX_TOP ? DIVISOR_PER_TAG * top : 0;
    }

    /** Even exact totals lack the tags without a user of the audience, which follow the others if those are too few. A full page may lack any tag. */
    static boolean needsSecondPass(TagQuery pass, TagTotals totals) {
        return totals.maxError() > 0
                || totals.counts().length < pass.pruningDivisor() / DIVISOR_PER_TAG
                || totals.counts().length == pass.limit();
    }

    /** Returns an exact query that covers the {@code top} largest tags, given the inexact totals of {@code firstPass}. */
    static TagQuery createSecondPass(TagQuery firstPass, TagTotals totals) {
        int top = firstPass.pruningDivisor() / DIVISOR_PER_TAG;
        long[] counts = totals.counts();
        if (counts.length >= top && counts.length < firstPass.limit()) {
            long[] sortedCounts = Arrays.stream(counts).sorted().toArray();
            // A tag below this has fewer users than each of top others, even if it lacks the whole error.
            long minCount = sortedCounts[counts.length - top] - totals.maxError();
            List<String> names = TagTotalsBuilder.decodeNames(totals);
            List<String> candidates = IntStream.range(0, counts.length)
                    .filter(index -> counts[index] >= minCount)
                    .mapToObj(names::get)
                    .toList();
            // A tag that every range has omitted counts as 0.
            if (minCount > 0 && candidates.size() <= TagCountService.MAX_NARROW_TAG_COUNT) {
                return new TagQuery(firstPass.expression(), List.of(), null, candidates.size(), candidates, 0);
            }
        }
        // All tags of an empty audience tie, so the first names suffice.
        int limit = totals.audienceCount() == 0 ? top : firstPass.limit();
        return new TagQuery(firstPass.expression(), firstPass.prefixes(), null, limit, null, 0);
    }
}
