package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.memory.MemoryAccount;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.EditPosition;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.RangeVersion;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Runs updates and queries on a small synthetic range. It takes every branch that real traffic takes, since
 * the JIT compiles an untaken one as a trap that sends the method back to the interpreter.
 */
final class WarmUp {
    /** More than a span, and no multiple of it. */
    private static final int CHUNK_COUNT = 5;

    private static final int TAG_COUNT = 64;

    /** Of the tags {@code a:0}, {@code a:1} and so on, of which nearly every user has one. */
    private static final int VALUE_COUNT = 70;

    private static final int PLAN_COUNT = 96;
    private static final int OVERLAP_COUNT = 8;

    /** Of the tags {@code s0}, {@code s1} and so on, which are enough to be folded. */
    private static final int SPARSE_TAG_COUNT = Binder.MAX_OPERANDS + 100;

    /** The methods that run once per plan then reach the 15,000 calls at which the optimizing compiler starts. */
    private static final int ROUND_COUNT = 100;

    /** Too few for all sets, so that some are evicted. */
    private static final int MAX_STORED_BYTES = 2 << 20;

    /** A {@code ?} stands for any tag, a {@code !} for a dense one, a {@code #} for a tag range, and a {@code %} for values of the attribute. */
    private static final List<String> TEMPLATES = List.of(
            "? AND ? AND NOT ?",
            "(? OR ? OR ? OR ?) AND (? OR ? OR ?) AND NOT (? OR ?)",
            "? OR ? OR ? OR ? OR ? OR ? OR ? OR ?",
            "ANY(t:1*) OR ! OR ! OR ?",
            "(! OR ! OR ?) AND (! OR ! OR ?) AND NOT (! OR ? OR ?)",
            "NOT ?",
            "(? AND ?) OR (? XOR ?) OR AT_LEAST(2, ?, ?, ?)",
            "? AND ANY(t:6*, #)",
            "ANY(#) AND ! AND (! OR ?) AND ANY(#) AND NOT ?",
            "! AND ! AND ! AND ! AND ANY(#) AND (! OR ! OR !)",
            "(! OR ?) AND AT_LEAST(3, #)",
            "! AND ! AND AT_LEAST(6, #, !, t:1*)",
            "AT_LEAST(2, #)",
            "! AND AT_LEAST(10, t:4 TO t:23)",
            "! AND t:22 AND ANY(t:4 TO t:21)",
            "! AND ANY(t:25 TO t:60)",
            "ANY(%) AND ? AND NOT ?",
            "ANY(%) AND ANY(#) AND NOT ANY(%)",
            "ANY(%) AND AT_LEAST(2, #)",
            "t:40 AND ANY(%)",
            "(t:49 OR t:50) AND (t:33 OR t:37) AND NOT (t:41 OR t:42)",
            "t:33 AND t:26 AND NOT ?",
            "(t:41 OR t:44) AND t:37",
            "! AND ! AND ANY(s1*, ?, ?)");

    /** Those of the tags {@code v0}, {@code v1} and so on: a bitset of each common width, and a list. */
    private static final long[] VALUE_LIMITS = {100, 10_000, 1_000_000, 100};

    private static final Pattern PLACEHOLDER = Pattern.compile("[?!#%]");

    private final SplittableRandom random = new SplittableRandom(1);
    private final RangeStore store;
    private final StoredSets storedSets;

    private WarmUp(NativeHeap heap, StoredSets storedSets) {
        store = RangeStore.create(heap, IdInterval.ALL);
        this.storedSets = storedSets;
    }

    static void run(BooleanSupplier isCancelled) {
        try (NativeHeap heap = new NativeHeap(Long.MAX_VALUE);
                StoredSets storedSets = new StoredSets(() -> MAX_STORED_BYTES)) {
            new WarmUp(heap, storedSets).runRounds(isCancelled);
        }
    }

    private void runRounds(BooleanSupplier isCancelled) {
        loadTags();
        List<Plan> rarePlans = Stream.of(
                        "(t:1 AND SAMPLE(0, 10, salt)) OR (t:30 AND NOT SAMPLE(0, 10, salt))",
                        "t:2 AND ANY(s*)",
                        "v0 > 50 OR v1 > 50 OR v2 > 50 OR v3 > 50 OR (t:40 AND v0 < 50)",
                        "SUM(v0, v1, v3, t:30) > 500",
                        "AT_LEAST(5, s*, t:4*)",
                        "AT_LEAST(20, s*, t:1*)")
                .map(this::compileTemplate)
                .toList();
        List<Plan> plans = List.of();
        for (int round = 0; round < ROUND_COUNT && !isCancelled.getAsBoolean(); round++) {
            EditPosition earlier = store.getVersion().getEditPosition();
            applyUpdates(round);
            if (round % 10 == 0) {
                plans = random.ints(PLAN_COUNT, 0, TEMPLATES.size())
                        .mapToObj(index -> compileTemplate(TEMPLATES.get(index)))
                        .toList();
            }
            runCounts(plans, earlier, round);
            runOtherQueries(plans, plans.get(round % PLAN_COUNT));
            Evaluator.startCounts(rarePlans, store.getVersion(), IdInterval.ALL).finish();
        }
    }

    private void runCounts(List<Plan> plans, EditPosition earlier, int round) {
        RangeVersion version = store.getVersion();
        CountOptions options = new CountOptions(0, 1, round % 4 == 0 ? null : storedSets);
        for (Plan plan : plans) {
            Evaluator.startCounts(List.of(plan), version, IdInterval.ALL, options)
                    .finish();
            Evaluator.computeCountChange(plan, version, earlier, storedSets, MemoryAccount.UNLIMITED);
        }
        CountOptions sharedOptions = round % 8 == 2 ? new CountOptions(1, 2, storedSets) : options;
        Evaluator.startCounts(plans, version, new IdInterval(round % 2, Long.MAX_VALUE), sharedOptions)
                .finish();
    }

    private void runOtherQueries(List<Plan> plans, Plan plan) {
        RangeVersion version = store.getVersion();
        Evaluator evaluator = Evaluator.getForCurrentThread();
        plan.estimateCostNanos(version);
        evaluator.countOverlaps(plans.subList(0, OVERLAP_COUNT), version, IdInterval.ALL);
        try (Audience audience = evaluator.materialize(plan, version, IdInterval.ALL)) {
            Evaluator.startTagCounts(audience, version.streamTagIds("t", null).toArray(), TAG_COUNT, 100)
                    .finish();
        }
        evaluator.select(plan, version, IdInterval.ALL, 100_000, Integer.MAX_VALUE);
    }

    /** The tags {@code t:0}, {@code t:1} and so on range from full through dense and clustered to a single member. */
    private void loadTags() {
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        long userCount = (long) CHUNK_COUNT * Bitsets.BITS;
        for (int index = 0; index < TAG_COUNT; index++) {
            long cardinality = Math.max(1, userCount >> (index / 4));
            LongStream ids =
                    index % 9 == 0 ? LongStream.range(0, cardinality) : random.longs(cardinality, 0, userCount);
            batch.append(UpdateBatch.Kind.ADD, "t:" + index, IdSet.of(ids.toArray()));
        }
        for (int value = 0; value < VALUE_COUNT; value++) {
            long[] ids = LongStream.iterate(value, id -> id < userCount, id -> id + VALUE_COUNT)
                    .toArray();
            batch.append(UpdateBatch.Kind.ADD, "a:" + value, IdSet.of(ids));
        }
        for (int index = 0; index < SPARSE_TAG_COUNT; index++) {
            long[] ids = random.longs(1L << random.nextInt(10), 0, userCount).toArray();
            batch.append(UpdateBatch.Kind.ADD, "s" + index, IdSet.of(ids));
        }
        for (int index = 0; index < VALUE_LIMITS.length; index++) {
            // The values of a full word take several vectors.
            long[] ids = LongStream.concat(
                            LongStream.range(0, Long.SIZE),
                            random.longs(index < VALUE_LIMITS.length - 1 ? userCount / 16 : 500, 0, userCount))
                    .toArray();
            long[] values = random.longs(ids.length, 0, VALUE_LIMITS[index])
                    .map(value -> value * Decimals.ONE)
                    .toArray();
            batch.appendValues(UpdateBatch.Kind.PUT, "v" + index, IdValues.ofIntegers(ids, values, false));
        }
        store.apply(batch.build());
    }

    /** Some users get a further tile, which most tags lack. The later rounds have deleted users. */
    private void applyUpdates(int round) {
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        batch.append(
                UpdateBatch.Kind.ADD,
                "t:1",
                IdSet.of(random.longs(round % 10 == 0 ? 1_000 : 20, 0, Bitsets.BITS)
                        .toArray()));
        for (int index = 0; index < 200; index++) {
            batch.append(
                    random.nextInt(4) == 0 ? UpdateBatch.Kind.REMOVE : UpdateBatch.Kind.ADD,
                    "t:" + random.nextInt(1 + random.nextInt(TAG_COUNT)),
                    IdSet.of(random.nextLong((long) (CHUNK_COUNT + round % 2) * Bitsets.BITS)));
        }
        for (int index = 0; index < 100; index++) {
            long id = random.nextLong((long) CHUNK_COUNT * Bitsets.BITS);
            // Each of the later rounds leaves a user with two values.
            if (index > 0 || round < ROUND_COUNT / 2) {
                batch.append(UpdateBatch.Kind.REMOVE, "a:" + id % VALUE_COUNT, IdSet.of(id));
            }
            batch.append(UpdateBatch.Kind.ADD, "a:" + (id + 1) % VALUE_COUNT, IdSet.of(id));
        }
        if (round >= ROUND_COUNT / 8) {
            batch.append(UpdateBatch.Kind.DELETE_USERS, UpdateBatch.NO_TAG, IdSet.of(random.nextLong(Bitsets.BITS)));
        }
        store.apply(batch.build());
    }

    private String drawValues() {
        int first = random.nextInt(VALUE_COUNT);
        return random.nextBoolean()
                ? "a:" + first + " TO a:" + (first + random.nextInt(2, 30))
                : random.ints(random.nextInt(2, 10), 0, VALUE_COUNT)
                        .mapToObj(value -> "a:" + value)
                        .collect(Collectors.joining(", "));
    }

    private Plan compileTemplate(String template) {
        return Plan.compile(ExpressionParser.parse(PLACEHOLDER
                .matcher(template)
                .replaceAll(match -> switch (match.group()) {
                    case "?" -> "t:" + random.nextInt(TAG_COUNT + 1);
                    case "!" -> "t:" + random.nextInt(TAG_COUNT / 3);
                    case "%" -> drawValues();
                    default -> {
                        int first = random.nextInt(TAG_COUNT * 2 / 3);
                        yield "t:" + first + " TO t:" + (first + random.nextInt(2, 20));
                    }
                })));
    }
}
