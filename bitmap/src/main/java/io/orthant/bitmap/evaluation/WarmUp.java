package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.RangeVersion;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Runs updates and queries on a small synthetic range. It takes every branch that real traffic takes, since
 * the JIT compiles an untaken one as a trap that sends the method back to the interpreter.
 */
final class WarmUp {
    private static final int CHUNK_COUNT = 4;
    private static final int TAG_COUNT = 64;
    private static final int PLAN_COUNT = 120;
    private static final int OVERLAP_COUNT = 8;

    /** The methods that run once per range then reach the 15,000 calls at which the optimizing compiler starts. */
    private static final int ROUND_COUNT = 120;

    private static final List<String> TEMPLATES = List.of(
            "? AND ? AND NOT ?",
            "(? OR ? OR ? OR ?) AND (? OR ? OR ?) AND NOT (? OR ?)",
            "? OR ? OR ? OR ? OR ? OR ? OR ? OR ?",
            "ANY(t1*) OR t2 OR t3 OR ?",
            "(t1 OR t2 OR ?) AND (t3 OR t4 OR ?) AND NOT (t5 OR ? OR ?)",
            "NOT ?",
            "(? AND ?) OR (? XOR ?) OR AT_LEAST(2, ?, ?, ?)",
            "? AND ANY(t6*, t8 TO t10)");

    private final SplittableRandom random = new SplittableRandom(1);
    private final RangeStore store;

    private WarmUp(NativeHeap heap) {
        store = RangeStore.create(heap, IdInterval.ALL);
    }

    static void run(BooleanSupplier isCancelled) {
        try (NativeHeap heap = new NativeHeap(Long.MAX_VALUE)) {
            new WarmUp(heap).runRounds(isCancelled);
        }
    }

    private void runRounds(BooleanSupplier isCancelled) {
        loadTags();
        List<Plan> plans = Stream.generate(this::generatePlan).limit(PLAN_COUNT).toList();
        Plan sample = Plan.compile(
                ExpressionParser.parse("(t1 AND SAMPLE(0, 10, salt)) OR (t15 AND NOT SAMPLE(0, 10, salt))"));
        // Enough short lists for byte counters, which wrap around.
        Plan wideCounter = Plan.compile(ExpressionParser.parse("AT_LEAST(50, t*" + ", t4*".repeat(400) + ")"));
        Evaluator evaluator = Evaluator.getForCurrentThread();
        for (int round = 0; round < ROUND_COUNT && !isCancelled.getAsBoolean(); round++) {
            applyUpdates();
            RangeVersion version = store.getVersion();
            for (Plan plan : plans) {
                evaluator.count(plan, version, IdInterval.ALL);
            }
            evaluator.countAll(plans, version, new IdInterval(round % 2, Long.MAX_VALUE));
            evaluator.count(sample, version, IdInterval.ALL);
            if (round % 8 == 0) {
                evaluator.count(wideCounter, version, IdInterval.ALL);
            }
            Plan plan = plans.get(round % PLAN_COUNT);
            evaluator.countOverlaps(plans.subList(0, OVERLAP_COUNT), version, IdInterval.ALL);
            try (Audience audience = evaluator.materialize(plan, version, IdInterval.ALL)) {
                evaluator.countTags(audience, "", null, TAG_COUNT);
            }
            evaluator.select(plan, version, IdInterval.ALL, 100_000, Integer.MAX_VALUE);
        }
    }

    /** The tags range from full through dense and clustered to a single member. */
    private void loadTags() {
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        long userCount = (long) CHUNK_COUNT * Bitsets.BITS;
        for (int index = 0; index < TAG_COUNT; index++) {
            long cardinality = Math.max(1, userCount >> (index / 3));
            LongStream ids =
                    index % 8 == 0 ? LongStream.range(0, cardinality) : random.longs(cardinality, 0, userCount);
            batch.append(UpdateBatch.Kind.ADD, "t" + index, IdSet.of(ids.toArray()));
        }
        store.apply(batch.build());
    }

    private void applyUpdates() {
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        batch.append(
                UpdateBatch.Kind.ADD,
                "t1",
                IdSet.of(random.longs(100, 0, Bitsets.BITS).toArray()));
        for (int index = 0; index < 200; index++) {
            batch.append(
                    random.nextInt(4) == 0 ? UpdateBatch.Kind.REMOVE : UpdateBatch.Kind.ADD,
                    "t" + random.nextInt(1 + random.nextInt(TAG_COUNT)),
                    IdSet.of(random.nextLong((long) (CHUNK_COUNT + 1) * Bitsets.BITS)));
        }
        store.apply(batch.build());
    }

    private Plan generatePlan() {
        StringBuilder text = new StringBuilder(TEMPLATES.get(random.nextInt(TEMPLATES.size())));
        for (int index = text.indexOf("?"); index >= 0; index = text.indexOf("?")) {
            text.replace(index, index + 1, "t" + random.nextInt(TAG_COUNT + 1));
        }
        return Plan.compile(ExpressionParser.parse(text.toString()));
    }
}
