package io.orthant.server.coordinator.read.protocol;

import io.orthant.server.replica.range.RestoreFence;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What each range computes for a {@link Job}. The result is a fixed number of values, which are summed over the ranges. */
public sealed interface Computation {
    /** Returns the expressions that the ranges compile. The coordinator has validated them. */
    default List<String> expressions() {
        return List.of();
    }

    default int getValueCount() {
        return switch (this) {
            case Count count -> count.expressions().size();
            case Overlap(List<String> expressions) -> expressions.size() * expressions.size();
            case Aggregate aggregate ->
                ReportValues.BOUNDS_INDEX + aggregate.bounds().size();
            case Crosstab crosstab ->
                crosstab.sizes().stream()
                        .reduce(crosstab.hasSums() ? 1 + ReportValues.DECIMAL_LENGTH : 1, Math::multiplyExact);
            case ReadUser user ->
                ReportValues.MATCHES_INDEX + user.expressions().size();
            case MeasureSave _, Explain _ -> 1;
            case ReadFence _ -> RestoreFence.getValueCount();
            case ReadCatalog _ -> 2;
            case ReadIdleTimes _ -> ReadIdleTimes.PAGE_SIZE;
            case CheckTags _, SuggestTags _, ReadStreams _ -> 0;
        };
    }

    /**
     * One value per expression: its number of users.
     *
     * @param reportsResolvedPrefix if true, the {@code completedId} of a digest also covers what its range alone has resolved.
     *     The job must then read all ranges
     */
    record Count(List<String> expressions, boolean reportsResolvedPrefix) implements Computation {
        public Count(List<String> expressions) {
            this(List.copyOf(expressions), false);
        }

        public Count(String expression) {
            this(List.of(expression), false);
        }
    }

    /** One value per pair of expressions, row by row. */
    record Overlap(List<String> expressions) implements Computation {}

    /**
     * The totals and the distribution of a quantity; see {@link ReportValues}.
     *
     * @param expressions the audience, and any comparison of the quantity
     * @param bounds ascending millionths
     */
    record Aggregate(List<String> expressions, List<Long> bounds) implements Computation {}

    /**
     * A count per cell, and with {@code hasSums} a sum.
     *
     * @param expressions the audience, those of each dimension, and with {@code hasSums} any comparison of the quantity
     * @param sizes the number of expressions of each dimension
     */
    record Crosstab(List<String> expressions, List<Integer> sizes, boolean hasSums) implements Computation {}

    /**
     * The tags with {@code prefix} of one user and their values, in place of tag names, and which expressions select the user.
     *
     * @param user an encoded {@code IdSet}
     */
    record ReadUser(byte[] user, String prefix, List<String> expressions) implements Computation {
        /** A range returns one more if there are more. */
        public static final int MAX_TAG_COUNT = 100_000;
    }

    /**
     * No values: only the check for missing tags, and pinning.
     *
     * @param listedPrefix unless null, later requests read all tags with this prefix from the pinned versions
     */
    record CheckTags(List<String> expressions, @Nullable String listedPrefix) implements Computation {}

    /** The names of tags that resemble {@code tag}. */
    record SuggestTags(String tag) implements Computation {}

    /** One value: the heap that saving {@code expression} as a tag would take. */
    record MeasureSave(String expression) implements Computation {
        @Override
        public List<String> expressions() {
            return List.of(expression);
        }
    }

    /** The values of the range's {@link RestoreFence}. */
    record ReadFence() implements Computation {}

    /** A page of the tag names of {@code prefix}, and the idle seconds of each as its value. */
    record ReadIdleTimes(String prefix, String fromTag) implements Computation {
        /** Keeps the replies of 1,000 ranges within some tens of MB. */
        public static final int PAGE_SIZE = 512;
    }

    /**
     * Two values: 1 if the range's catalog of definitions is newer than {@code knownVersion}, and its version.
     *
     * @param includesCatalog whether a newer catalog is returned, encoded, in place of tag names
     */
    record ReadCatalog(long knownVersion, boolean includesCatalog) implements Computation {
        public static final int IS_NEWER_INDEX = 0;
        public static final int VERSION_INDEX = 1;
    }

    /**
     * One value: the estimated nanoseconds of a count. In place of tag names, a range returns up to {@code tagLimit} matches of each pattern
     * and tag range, in the order of {@link Operand#listAll}, each list followed by an empty string.
     */
    record Explain(String expression, int tagLimit) implements Computation {
        @Override
        public List<String> expressions() {
            return List.of(expression);
        }
    }

    /** No values. In place of tag names, a range returns an encoded {@code StreamTable.Page}. It needs feature version 2. */
    record ReadStreams(List<String> prefixes, String fromStream, long maxBytes) implements Computation {}
}
