package io.orthant.benchmarks.values;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Crosstab;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.RangeStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Compares a crosstab of two attributes with the count of its audience, which has three filters and any of five tags. */
final class CrosstabCost {
    private static final List<Integer> SIZES = List.of(50, 70);
    private static final int[] PERCENTS = {50, 60, 5, 20, 10, 5, 2, 1};
    private static final String AUDIENCE = "t0 AND t1 AND NOT t2 AND ANY(t3, t4, t5, t6, t7)";
    private static final int WARM_UP_ROUND_COUNT = 20;

    private CrosstabCost() {}

    static void measureCrosstab(int userCount, int seed, int roundCount) {
        List<Plan> plans = new ArrayList<>(List.of(compilePlan(AUDIENCE)));
        for (int size : SIZES) {
            IntStream.range(0, size).forEach(label -> plans.add(compilePlan("a" + size + ":" + label)));
        }
        List<RangeStore> stores = new ArrayList<>();
        try (NativeHeap heap = new NativeHeap(Long.MAX_VALUE)) {
            for (int firstUser = 0; firstUser < userCount; firstUser += OrthantValues.RANGE_USER_COUNT) {
                stores.add(loadRange(
                        heap, firstUser, Math.min(userCount, firstUser + OrthantValues.RANGE_USER_COUNT), seed));
            }
            Timings counts = new Timings();
            Timings crosstabs = new Timings();
            for (int round = -WARM_UP_ROUND_COUNT; round < roundCount; round++) {
                long expected = sumResults(
                        stores,
                        round < 0 ? new Timings() : counts,
                        store -> Evaluator.startCounts(plans.subList(0, 1), store.getVersion(), IdInterval.ALL)
                                .finish()[0]);
                long cellSum = sumResults(
                        stores,
                        round < 0 ? new Timings() : crosstabs,
                        store -> Arrays.stream(
                                        Crosstab.startCells(plans, SIZES, null, store.getVersion(), IdInterval.ALL)
                                                .finish()
                                                .counts())
                                .sum());
                if (cellSum != expected) {
                    throw new IllegalStateException("the cells add up to " + cellSum + " instead of " + expected);
                }
            }
            System.out.println("A crosstab of " + SIZES + " labels; ms");
            counts.printRow("Count of the audience", counts);
            crosstabs.printRow("Crosstab", counts);
            stores.forEach(RangeStore::close);
        }
    }

    private static long sumResults(List<RangeStore> stores, Timings timings, ToLongFunction<RangeStore> query) {
        long startNanos = System.nanoTime();
        long sum = stores.stream().mapToLong(query).sum();
        timings.addSample((double) (System.nanoTime() - startNanos) / 1e6);
        return sum;
    }

    private static RangeStore loadRange(NativeHeap heap, int firstUser, int endUser, int seed) {
        RangeStore store = RangeStore.create(heap, new IdInterval(firstUser, endUser - 1L));
        SplittableRandom random = new SplittableRandom(seed + firstUser);
        for (int size : SIZES) {
            IdSet.Builder[] members = new IdSet.Builder[size];
            Arrays.setAll(members, _ -> new IdSet.Builder());
            IntStream.range(firstUser, endUser).forEach(user -> members[random.nextInt(size)].add(user));
            UpdateBatch.Builder batch = new UpdateBatch.Builder();
            for (int label = 0; label < size; label++) {
                batch.append(UpdateBatch.Kind.ADD, "a" + size + ":" + label, members[label].build());
            }
            store.apply(batch.build());
        }
        for (int index = 0; index < PERCENTS.length; index++) {
            OrthantValues.loadColumn(
                    store, new Column("t" + index, seed * 100 + index, PERCENTS[index], 1, 1, 0), firstUser, endUser);
        }
        return store;
    }

    private static Plan compilePlan(String expression) {
        return Plan.compile(ExpressionParser.parse(expression));
    }
}
