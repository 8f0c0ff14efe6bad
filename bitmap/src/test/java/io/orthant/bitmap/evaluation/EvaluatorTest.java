package io.orthant.bitmap.evaluation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagKey;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EvaluatorTest {
    private final NativeHeap heap = new NativeHeap(Long.MAX_VALUE);

    @AfterEach
    void closeHeap() {
        heap.close();
    }

    /** The last range has more tiles than a window. */
    @ParameterizedTest
    @CsvSource({
        "1, 3000, 1, 300",
        "2, 70000, 3, 150",
        "3, 330000, 1, 100",
        "4, 140000, 1000000000, 100",
        "5, 4400000, 1, 12"
    })
    void agreesWithTheModel(long seed, int userCount, long maxIdGap, int planCount) {
        SplittableRandom random = new SplittableRandom(seed + Long.getLong("seed", 0));
        RandomRange range = new RandomRange(heap, random, userCount, maxIdGap);
        for (int round = 0; round < 4; round++) {
            List<Expression> expressions = Stream.generate(() -> range.drawExpression(random.nextInt(1, 4)))
                    .limit(planCount)
                    .toList();
            checkCounts(range, expressions, range.drawInterval());
            checkOverlaps(range, expressions.subList(0, 6), range.drawInterval());
            for (Expression expression : expressions.subList(0, planCount / 12)) {
                checkBreakdown(range, expression, range.drawInterval(), random.nextBoolean() ? 0 : 50);
                checkSelection(
                        range, expression, range.drawInterval(), 1L << random.nextInt(20), 1 << random.nextInt(20));
            }
            if (round == 1) {
                range.deleteUsers();
            }
            range.applySmallUpdates();
        }
    }

    @Test
    void evaluatesAWidePatternInShortSlicesOnAnyThread() {
        RangeVersion version = createManyTags();
        try (SlicedEvaluation<long[]> evaluation = startCount("AT_LEAST(50, t*)", version)) {
            int sliceCount = 0;
            for (boolean isFinished = false; !isFinished; sliceCount++) {
                long earlierCost = evaluation.getCostNanos();
                isFinished = CompletableFuture.supplyAsync(evaluation::runSlice, Thread.ofPlatform()::start)
                        .join();
                assertThat(evaluation.getCostNanos() - earlierCost).isLessThan(2 * Costs.SLICE);
            }

            assertThat(sliceCount).isGreaterThan(5);
            assertThat(evaluation.getResult()).containsExactly(60_000 - 49 * 1_210);
        }
    }

    @Test
    void countsWidePatternsAndLongExpressionsOverScatteredIds() {
        SplittableRandom random = new SplittableRandom(3);
        Map<Long, Integer> tagCountsByUser = new HashMap<>();
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        for (int index = 0; index < 8_692; index++) {
            IdSet users = IdSet.of(random.longs(3, 0, 20_000)
                    .map(id -> id % 2 == 0 ? id * 70 : Long.MAX_VALUE - id)
                    .toArray());
            users.forEach(user -> tagCountsByUser.merge(user, 1, Integer::sum));
            batch.append(UpdateBatch.Kind.ADD, "t" + index, users);
        }
        RangeStore store = RangeStore.create(heap, IdInterval.ALL);
        store.apply(batch.append(UpdateBatch.Kind.ADD, "other", IdSet.of(1)).build());
        IntToLongFunction countUsersWithTags = minTagCount -> tagCountsByUser.values().stream()
                .filter(count -> count >= minTagCount)
                .count();
        long userCount = tagCountsByUser.size();
        Map<String, Long> expectedCounts = Map.of(
                "ANY(t*)",
                userCount,
                "NOT ANY(t*)",
                1L,
                "AT_LEAST(3, t*)",
                countUsersWithTags.applyAsLong(3),
                "AT_LEAST(3, t*, t*, other)",
                countUsersWithTags.applyAsLong(2),
                "AT_LEAST(2, ANY(t*), other)",
                0L,
                joinOperands(10, " AND ", "ANY(t*, unknown%d)"),
                userCount,
                joinOperands(500, " AND ", "ANY(t*, t%d)"),
                userCount,
                "AT_LEAST(2, " + joinOperands(1_000, ", ", "t*") + ")",
                userCount,
                joinOperands(500, " AND ", "(other OR t%d)"),
                1L);

        expectedCounts.forEach((expression, expected) -> assertThat(
                        startCount(expression, store.getVersion()).finish())
                .as("%.60s", expression)
                .containsExactly(expected));
    }

    /** User {@code n} has {@code n} tags, so some byte counters wrap around twice. */
    @ParameterizedTest
    @ValueSource(ints = {2, 5, 128, 129, 256, 257, 600})
    void countsManySparseTagsPerUser(int threshold) {
        int tagCount = 700;
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        batch.append(
                UpdateBatch.Kind.ADD,
                "dense",
                IdSet.of(LongStream.range(0, 1 << 21).toArray()));
        for (int index = 0; index < tagCount; index++) {
            long[] ids = LongStream.rangeClosed(index + 1, tagCount)
                    .map(user -> user * 2_991)
                    .toArray();
            batch.append(UpdateBatch.Kind.ADD, "t" + index, IdSet.of(ids));
        }
        RangeStore store = RangeStore.create(heap, IdInterval.ALL);
        store.apply(batch.build());

        assertThat(startCount("AT_LEAST(" + threshold + ", t*)", store.getVersion())
                        .finish())
                .containsExactly(tagCount - threshold + 1);
        assertThat(startCount(joinOperands(threshold, " XOR ", "t%d"), store.getVersion())
                        .finish())
                .containsExactly(IntStream.rangeClosed(1, tagCount)
                        .map(user -> Math.min(user, threshold) % 2)
                        .sum());
    }

    @Test
    void distinguishesSparseRowsWithTheSameOffsetInDifferentTiles() {
        RangeStore store = RangeStore.create(heap, IdInterval.ALL);
        store.apply(new UpdateBatch.Builder()
                .append(
                        UpdateBatch.Kind.ADD,
                        "dense",
                        IdSet.of(LongStream.range(0, 4 << 16).toArray()))
                .append(
                        UpdateBatch.Kind.ADD,
                        "a",
                        IdSet.of(LongStream.range(0, 60)
                                .map(offset -> (offset % 3 << 16) + offset)
                                .toArray()))
                .append(
                        UpdateBatch.Kind.ADD,
                        "b",
                        IdSet.of(LongStream.range(0, 60)
                                .map(offset -> (offset % 4 << 16) + offset)
                                .toArray()))
                .build());

        assertThat(startCount("a AND b", store.getVersion()).finish()).containsExactly(15);
    }

    @Test
    void leavesNoStateBehindWhenClosedHalfWay() {
        RangeVersion version = createManyTags();
        SlicedEvaluation<long[]> evaluation = startCount("AT_LEAST(50, t*)", version);
        assertThat(evaluation.runSlice()).isFalse();

        evaluation.close();

        assertThatThrownBy(evaluation::runSlice).hasMessageContaining("closed");
        assertThatThrownBy(evaluation::getResult).hasMessageContaining("not finished");
        assertThat(startCount("ANY(t*) AND NOT t0", version).finish()).containsExactly(1_209);
    }

    @Test
    void evaluatesTheDeepestExpressionWithTheHighestThreshold() {
        String nested = "AT_LEAST(9999999999, t1, ".repeat(ExpressionParser.MAX_DEPTH) + "t2"
                + ")".repeat(ExpressionParser.MAX_DEPTH);

        assertThat(startCount("t3 OR " + nested, createManyTags()).finish()).containsExactly(1);
    }

    /** The bounds are five standard deviations. */
    @ParameterizedTest
    @ValueSource(longs = {1, 1 << 22, 1L << 32})
    void samplesOfDifferentSaltsAreIndependent(long idStep) {
        RangeStore store = RangeStore.create(heap, IdInterval.ALL);
        IdSet ids = IdSet.of(
                LongStream.range(0, 100_000).map(index -> index * idStep).toArray());
        store.apply(
                new UpdateBatch.Builder().append(UpdateBatch.Kind.ADD, "a", ids).build());
        for (int salt = 1; salt <= 50; salt++) {
            String sample = "SAMPLE(0, 10, " + salt + ")";

            assertThat(startCount(sample, store.getVersion()).finish()[0]).isBetween(9_525L, 10_475L);
            assertThat(startCount(sample + " AND SAMPLE(0, 10, 0)", store.getVersion())
                            .finish()[0])
                    .isBetween(843L, 1_157L);
        }
    }

    /** Assigns 60,000 tags to 1,210 users in turn, so that each has 49 or 50. */
    private RangeVersion createManyTags() {
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        for (int index = 0; index < 60_000; index++) {
            batch.append(UpdateBatch.Kind.ADD, "t" + index, IdSet.of(index % 1_210));
        }
        RangeStore store = RangeStore.create(heap, IdInterval.ALL);
        store.apply(batch.build());
        return store.getVersion();
    }

    private static String joinOperands(int operandCount, String separator, String format) {
        return IntStream.range(0, operandCount).mapToObj(format::formatted).collect(Collectors.joining(separator));
    }

    private static SlicedEvaluation<long[]> startCount(String expression, RangeVersion version) {
        return Evaluator.startCounts(
                List.of(Plan.compile(ExpressionParser.parse(expression))), version, IdInterval.ALL);
    }

    private static void checkCounts(RandomRange range, List<Expression> expressions, IdInterval interval) {
        RangeVersion version = range.store.getVersion();
        List<Plan> plans = expressions.stream().map(Plan::compile).toList();
        long[] expected = new long[plans.size()];
        // Single counts run between the slices of the shared passes.
        SlicedEvaluation<long[]> shared = Evaluator.startCounts(plans, version, interval);
        boolean isFinished = false;
        for (int index = 0; index < expected.length; index++) {
            isFinished = isFinished || shared.runSlice(1);
            expected[index] = range.evaluate(expressions.get(index), interval).cardinality();
            assertThat(Evaluator.startCounts(List.of(plans.get(index)), version, interval)
                            .finish())
                    .as("%s in %s", expressions.get(index), interval)
                    .containsExactly(expected[index]);
        }
        assertThat(shared.finish()).isEqualTo(expected);
    }

    private static void checkOverlaps(RandomRange range, List<Expression> expressions, IdInterval interval) {
        List<BitSet> results = expressions.stream()
                .map(expression -> range.evaluate(expression, interval))
                .toList();
        long[][] expected = results.stream()
                .map(left -> results.stream()
                        .mapToLong(right -> countIntersection(left, right))
                        .toArray())
                .toArray(long[][]::new);
        List<Plan> plans = expressions.stream().map(Plan::compile).toList();

        assertThat(Evaluator.startOverlaps(plans, range.store.getVersion(), interval)
                        .finish())
                .isDeepEqualTo(expected);
    }

    private static void checkBreakdown(RandomRange range, Expression expression, IdInterval interval, long minCount) {
        BitSet users = range.evaluate(expression, interval);
        Map<String, Long> expected = new TreeMap<>();
        range.tags.forEach((tag, members) -> expected.put(tag, countIntersection(members, users)));

        Audience audience = Evaluator.startAudience(Plan.compile(expression), range.store.getVersion(), interval)
                .finish();

        assertThat(audience.getCardinality()).isEqualTo(users.cardinality());
        assertThat(Evaluator.startTagCounts(audience, List.copyOf(expected.keySet()))
                        .finish())
                .containsExactly(expected.values().toArray(new Long[0]));
        int[] tagIds = expected.keySet().stream()
                .mapToInt(tag -> range.store.getVersion().findId(TagKey.of(tag)))
                .toArray();
        for (int limit : new int[] {3, Integer.MAX_VALUE}) {
            long[] counts =
                    Evaluator.startTagCounts(audience, tagIds, limit, minCount).finish();
            int index = 0;
            int countedCount = 0;
            for (long expectedCount : expected.values()) {
                long count = counts[index++];
                if (countedCount == limit || !range.store.getVersion().hasTag(tagIds[index - 1])) {
                    assertThat(count).isLessThan(minCount);
                } else if (expectedCount >= minCount || count >= minCount) {
                    assertThat(count).isEqualTo(expectedCount);
                    countedCount++;
                } else {
                    assertThat(count).isBetween(expectedCount, minCount - 1);
                }
            }
        }
    }

    private static void checkSelection(
            RandomRange range, Expression expression, IdInterval interval, long maxIds, int maxBytes) {
        long[] expected = range.evaluate(expression, interval).stream()
                .mapToLong(user -> range.ids[user])
                .toArray();
        Plan plan = Plan.compile(expression);

        Selection page = Evaluator.startSelection(plan, range.store.getVersion(), interval, maxIds, maxBytes)
                .finish();

        int count = (int) page.ids().getCardinality();
        assertThat(page.ids()).isEqualTo(IdSet.of(Arrays.copyOf(expected, count)));
        assertThat(page.nextId()).isEqualTo(count < expected.length ? expected[count] : null);
        long maxCount = Math.min(maxIds, expected.length);
        assertThat((long) count).isBetween(page.ids().getByteCount() < maxBytes ? maxCount : 1, maxCount);
        assertThat(Evaluator.startAudience(plan, range.store.getVersion(), interval)
                        .finish()
                        .getCardinality())
                .isEqualTo(expected.length);
        assertThat(Evaluator.startRowBytes(plan, range.store.getVersion(), interval)
                        .finish())
                .isEqualTo(range.store
                        .getVersion()
                        .getDictionary()
                        .findRows(IdSet.of(expected))
                        .getByteCount());
    }

    private static long countIntersection(BitSet left, BitSet right) {
        BitSet intersection = (BitSet) left.clone();
        intersection.and(right);
        return intersection.cardinality();
    }
}
