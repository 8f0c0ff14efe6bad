package io.orthant.bitmap.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.Stores;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The canonical form, and the planner's choices as the estimated costs show them. */
class PlanTest {
    private static final int USER_COUNT = 8 << 16;

    @AutoClose
    private final NativeHeap heap = new NativeHeap(Long.MAX_VALUE);

    private final RangeStore store = RangeStore.create(heap, IdInterval.ALL);
    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a OR b OR c                  | ANY(c, (b OR a), a)
            a AND (b AND NOT c)          | (b AND a AND a) BUT NOT c
            a AND NOT b AND NOT c        | NOT (c OR b) AND a
            AT_LEAST(1, a, b*) AND c     | c AND (ANY(b*) OR a)
            AT_LEAST(2, a, b, c AND d)   | AT_LEAST(2, d AND c, b, a)
            NOT NOT a                    | a AND ALL
            """)
    void equalsOtherSpellings(String left, String right) {
        assertThat(compile(left)).isEqualTo(compile(right)).hasSameHashCodeAs(compile(right));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a AND NOT b                  | b AND NOT a
            a OR b                       | a XOR b
            AT_LEAST(2, a, b, c)         | AT_LEAST(3, a, b, c)
            AT_LEAST(2, a, b)            | AT_LEAST(2, a, a, b)
            ANY(a*)                      | a
            a AND SAMPLE(0, 10, x)       | a AND SAMPLE(0, 10, y)
            a AND SAMPLE(0, 10, x)       | a AND NOT SAMPLE(0, 10, x)
            """)
    void differsFromOtherExpressions(String left, String right) {
        assertThat(compile(left)).isNotEqualTo(compile(right));
    }

    @Test
    void computesAnEqualSubexpressionOncePerPass() {
        addTags("day", 30, USER_COUNT / 8);
        List<Plan> plans = IntStream.range(0, 10)
                .mapToObj(index -> compile("day" + index + " AND AT_LEAST(3, day*)"))
                .toList();

        assertThat(measureCost(plans)).isLessThan(2 * measureCost(plans.subList(0, 1)));
    }

    @Test
    void probesAWideFactorWithTheRowsOfSelectiveOnes() {
        addTags("day", 30, USER_COUNT / 8);
        addTags("filter", 2, USER_COUNT / 93);
        addTags("rare", 1, 42);
        long unfilteredCost = measureCost(List.of(compile("ANY(day*)")));

        assertThat(measureCost(List.of(compile("ANY(day*) AND rare0")))).isLessThan(unfilteredCost / 3);
        assertThat(measureCost(List.of(compile("ANY(day*) AND filter0 AND filter1"))))
                .isLessThan(unfilteredCost / 2);
    }

    @Test
    void estimatesTheCostOfWidePlansFromASample() {
        addTags("sparse", 2_000, 500);
        addTags("dense", 100, USER_COUNT / 32);
        for (String expression : List.of("ANY(sparse*)", "ANY(dense*)", "dense1 AND AT_LEAST(2, dense*)")) {
            long cost = measureCost(List.of(compile(expression)));

            assertThat(compile(expression).estimateCostNanos(store.getVersion()))
                    .as(expression)
                    .isBetween(cost / 2, cost * 2);
        }
    }

    @Test
    void boundsTheCostOfNamedTagsWithoutAnEstimate() {
        addTags("list", 3, USER_COUNT / 70);
        RangeVersion version = store.getVersion();
        Plan plan = compile("AT_LEAST(2, list0, list1, list2)");

        assertThat(plan.isSurelyCheaperThan(4_000_000, version)).isTrue();
        assertThat(plan.isSurelyCheaperThan(plan.estimateCostNanos(version), version))
                .isFalse();
        assertThat(compile("ANY(list*)").isSurelyCheaperThan(Long.MAX_VALUE, version))
                .isFalse();
    }

    private void addTags(String prefix, int tagCount, int memberCount) {
        for (int index = 0; index < tagCount; index++) {
            Stores.apply(
                    store,
                    Kind.ADD,
                    prefix + index,
                    random.longs(memberCount, 0, USER_COUNT).toArray());
        }
    }

    private long measureCost(List<Plan> plans) {
        SlicedEvaluation<long[]> evaluation = Evaluator.startCounts(plans, store.getVersion(), IdInterval.ALL);
        evaluation.finish();
        return evaluation.getCostNanos();
    }

    private static Plan compile(String expression) {
        return Plan.compile(ExpressionParser.parse(expression));
    }
}
