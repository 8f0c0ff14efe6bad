package io.orthant.bitmap.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.RangeStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Unions of many tags behind filters of every selectivity, so that they are probed, scanned at their candidates, or scanned in full. */
class WideGroupTest {
    /** More than a span, and no multiple of a tile. */
    private static final int USER_COUNT = 6 * Bitsets.BITS + 1_000;

    /** The filter {@code f1} has about half of the users, {@code f2} a quarter, and so on. */
    private static final int FILTER_COUNT = 15;

    private final SplittableRandom random = new SplittableRandom(1 + Long.getLong("seed", 0));
    private final UpdateBatch.Builder batch = new UpdateBatch.Builder();

    @ParameterizedTest
    @CsvSource({"30, 0", "9, 3", "0, 100", "16, 60"})
    void agreesWithTheModelBehindEveryFilter(int denseTagCount, int sparseTagCount) {
        BitSet union = new BitSet();
        for (int index = 0; index < denseTagCount + sparseTagCount; index++) {
            // Some tags end inside a span.
            int userCount = index % 11 == 5 ? random.nextInt(1, USER_COUNT) : USER_COUNT;
            int divisor = index < denseTagCount ? random.nextInt(8, 40) : random.nextInt(70, 2_000);
            union.or(addTag("t" + index, userCount / divisor + 1, userCount));
        }
        List<Plan> plans = new ArrayList<>();
        List<Long> expected = new ArrayList<>();
        for (int index = 1; index <= FILTER_COUNT; index++) {
            BitSet members = addTag("f" + index, USER_COUNT >> index, USER_COUNT);
            long filterCount = members.cardinality();
            members.and(union);
            plans.add(Plan.compile(ExpressionParser.parse("f" + index + " AND ANY(t*)")));
            expected.add((long) members.cardinality());
            plans.add(Plan.compile(ExpressionParser.parse("f" + index + " AND NOT ANY(t*)")));
            expected.add(filterCount - members.cardinality());
        }
        try (NativeHeap heap = new NativeHeap(Long.MAX_VALUE)) {
            RangeStore store = RangeStore.create(heap, IdInterval.ALL);
            store.apply(new UpdateBatch.Builder()
                    .append(
                            UpdateBatch.Kind.ADD,
                            "all",
                            IdSet.of(LongStream.range(0, USER_COUNT).toArray()))
                    .build());
            store.apply(batch.build());
            Evaluator evaluator = Evaluator.getForCurrentThread();

            assertThat(plans.stream().map(plan -> evaluator.count(plan, store.getVersion(), IdInterval.ALL)))
                    .isEqualTo(expected);
            assertThat(evaluator.countAll(plans, store.getVersion(), IdInterval.ALL))
                    .containsExactly(expected.toArray(new Long[0]));
        }
    }

    /** Adds up to {@code maxCardinality} of the first {@code userCount} users, and returns them. */
    private BitSet addTag(String tag, int maxCardinality, int userCount) {
        BitSet members = new BitSet();
        random.ints(maxCardinality, 0, userCount).forEach(members::set);
        batch.append(
                UpdateBatch.Kind.ADD,
                tag,
                IdSet.of(members.stream().asLongStream().toArray()));
        return members;
    }
}
