package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.memory.MemoryAccount;
import io.orthant.bitmap.storage.EditPosition;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagKey;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates plans on versions of ranges, which the caller keeps retained. Unknown tags read as empty, and each interval is
 * clipped to the version's. Starting an evaluation reads no tag.
 */
public final class Evaluator {
    /** The plans of one shared pass. */
    public static final int MAX_SHARED_PLANS = PassRunner.MAX_GROUP_PLANS;

    /** Stands for a tag that was not counted. */
    public static final long NO_COUNT = -1;

    private static final Evaluator INSTANCE = new Evaluator();

    private Evaluator() {}

    public static Evaluator getForCurrentThread() {
        return INSTANCE;
    }

    /**
     * Evaluates queries on synthetic data for a second or two, so that the JIT has compiled every path before the first
     * real query. Until it has, the Vector API allocates an object for every vector.
     */
    public static void warmUp(BooleanSupplier isCancelled) {
        WarmUp.run(isCancelled);
    }

    /** Counts many plans in shared passes. */
    public static SlicedEvaluation<long[]> startCounts(List<Plan> plans, RangeVersion version, IdInterval interval) {
        return startCounts(plans, version, interval, CountOptions.DEFAULT);
    }

    public static SlicedEvaluation<long[]> startCounts(
            List<Plan> plans, RangeVersion version, IdInterval interval, CountOptions options) {
        Counts counts = new Counts(plans);
        return new SlicedEvaluation<>(
                workspace -> new PassRunner(workspace, counts.distinctPlans, version, interval, options, counts),
                counts::getCounts);
    }

    /**
     * Returns by how much the count of {@code plan} in the whole range has changed between {@code since} and {@code version}. It probes
     * only the edited rows. The result is empty if those are unknown, or so many that a scan is cheaper. It is valid only if the tag dictionary's epoch
     * after this call is one that the caller read while it held the earlier version.
     */
    public static OptionalLong computeCountChange(
            Plan plan,
            RangeVersion version,
            EditPosition since,
            @Nullable StoredSets storedSets,
            MemoryAccount account) {
        return since.equals(version.getEditPosition())
                ? OptionalLong.of(0)
                : ChangeCounter.computeChange(plan, version, since, storedSets, account);
    }

    /** Returns for each of {@code matchers} whether it matches a tag of {@code version}. */
    public static SlicedEvaluation<boolean[]> startMatchSearch(
            List<Expression.TagMatcher> matchers, RangeVersion version) {
        boolean[] hasMatch = new boolean[matchers.size()];
        return new SlicedEvaluation<>(
                workspace -> new MatchSearch(workspace, version, matchers, hasMatch), () -> hasMatch);
    }

    /** Computes the symmetric matrix of the cardinalities of all pairwise intersections. */
    public static SlicedEvaluation<long[][]> startOverlaps(
            List<Plan> plans, RangeVersion version, IdInterval interval) {
        long[][] counts = new long[plans.size()][plans.size()];
        return new SlicedEvaluation<>(
                workspace ->
                        new PassRunner(workspace, plans, version, interval, CountOptions.DEFAULT, new Overlaps(counts)),
                () -> counts);
    }

    /** Evaluates a plan once, for any number of later breakdowns. */
    public static SlicedEvaluation<Audience> startAudience(Plan plan, RangeVersion version, IdInterval interval) {
        return startAudience(plan, new Audience(version, MemoryAccount.UNLIMITED), interval);
    }

    /** Fills an empty {@code audience}. */
    public static SlicedEvaluation<Audience> startAudience(Plan plan, Audience audience, IdInterval interval) {
        return new SlicedEvaluation<>(
                workspace -> plan.startPass(workspace, audience.version, interval, audience::addTile), () -> audience);
    }

    /** Computes the encoded size of the rows that a plan selects, and keeps none of them. */
    public static SlicedEvaluation<Long> startRowBytes(Plan plan, RangeVersion version, IdInterval interval) {
        IdSet.Builder rows = new IdSet.Builder();
        long[] byteCount = {0};
        return new SlicedEvaluation<>(
                workspace -> plan.startPass(
                        workspace,
                        version,
                        interval,
                        (words, tile) -> byteCount[0] +=
                                rows.addChunk(tile, words).build().getByteCount()),
                () -> byteCount[0]);
    }

    /** Selects the first IDs: at most {@code maxIds}, and no further chunk once they take {@code maxBytes}. */
    public static SlicedEvaluation<Selection> startSelection(
            Plan plan, RangeVersion version, IdInterval interval, long maxIds, int maxBytes) {
        IdSelector selector = new IdSelector(plan, version, interval, maxIds, maxBytes);
        return new SlicedEvaluation<>(selector::start, selector::buildSelection);
    }

    /** Counts for each of {@code tags} how many of its members are in the audience. */
    public static SlicedEvaluation<long[]> startTagCounts(Audience audience, List<String> tags) {
        long[] counts = new long[tags.size()];
        return new SlicedEvaluation<>(
                workspace -> {
                    int[] tagIds = audience.version
                            .getTagDictionary()
                            .findIds(tags.stream()
                                    .map(tag -> TagKey.of(tag).getName())
                                    .toList());
                    return new Breakdown(audience, workspace, tagIds, Integer.MAX_VALUE, 0, counts);
                },
                () -> Arrays.stream(counts).map(count -> Math.max(0, count)).toArray());
    }

    /**
     * Like the other, but a result below {@code minCount} is only an upper bound, so most tags need not be read. The result is {@link #NO_COUNT}
     * for a tag that the version lacks, and may be that for the tags after the first {@code limit} with at least {@code minCount}.
     */
    public static SlicedEvaluation<long[]> startTagCounts(Audience audience, int[] tagIds, int limit, long minCount) {
        long[] counts = new long[tagIds.length];
        return new SlicedEvaluation<>(
                workspace -> new Breakdown(audience, workspace, tagIds, limit, minCount, counts), () -> counts);
    }

    public long count(Plan plan, RangeVersion version, IdInterval interval) {
        return countAll(List.of(plan), version, interval)[0];
    }

    public long[] countAll(List<Plan> plans, RangeVersion version, IdInterval interval) {
        return startCounts(plans, version, interval).finish();
    }

    public long[][] countOverlaps(List<Plan> plans, RangeVersion version, IdInterval interval) {
        return startOverlaps(plans, version, interval).finish();
    }

    public Audience materialize(Plan plan, RangeVersion version, IdInterval interval) {
        return startAudience(plan, version, interval).finish();
    }

    public Selection select(Plan plan, RangeVersion version, IdInterval interval, long maxIds, int maxBytes) {
        return startSelection(plan, version, interval, maxIds, maxBytes).finish();
    }

    public long[] countTags(Audience audience, List<String> tags) {
        return startTagCounts(audience, tags).finish();
    }
}
