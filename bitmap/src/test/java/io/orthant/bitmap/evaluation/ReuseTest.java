package io.orthant.bitmap.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.memory.MemoryAccount;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.EditPosition;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.Stores;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares counts through stored sets, and counts that are updated from edits, with those of the evaluator without reuse. */
class ReuseTest {
    private static final int TAG_COUNT = 24;

    /** The tags {@code a:0} and so on have each user once, and a few twice. They are more than a column holds. */
    private static final int VALUE_COUNT = 70;

    /** Likewise {@code b:0} and so on, which need only three digits. */
    private static final int SMALL_VALUE_COUNT = 7;

    private static final int INITIAL_USER_COUNT = 100_000;

    private record EarlierCounts(EditPosition position, int dictionaryEpoch, long[] counts) {}

    private record PausedCounts(RangeVersion version, SlicedEvaluation<long[]> evaluation, long[] expected) {}

    @AutoClose
    private final NativeHeap heap = new NativeHeap(Long.MAX_VALUE);

    private long maxStoredBytes = Long.MAX_VALUE;

    @AutoClose
    private final StoredSets storedSets = new StoredSets(() -> maxStoredBytes);

    private final CountOptions options = new CountOptions(0, 1, storedSets);
    private final List<RangeStore> stores = new ArrayList<>(List.of(RangeStore.create(heap, IdInterval.ALL)));
    private SplittableRandom random = new SplittableRandom(1);
    private long userCount = INITIAL_USER_COUNT;
    private int changeCount;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void agreesWithThePlainEvaluatorThroughARandomHistory(long seed) throws IOException {
        random = new SplittableRandom(seed + Long.getLong("seed", 0));
        loadTags();
        List<Plan> plans = Stream.generate(this::drawPlan).limit(40).toList();
        List<EarlierCounts> history = new ArrayList<>();
        PausedCounts paused = null;
        for (int step = 0; step < 150; step++) {
            RangeStore store = stores.get(random.nextInt(4) > 0 ? 0 : random.nextInt(stores.size()));
            changeStore(store);
            RangeVersion version = store.getVersion();
            long[] expected =
                    Evaluator.startCounts(plans, version, IdInterval.ALL).finish();
            assertThat(Evaluator.startCounts(plans, version, IdInterval.ALL, options)
                            .finish())
                    .as("step %d", step)
                    .isEqualTo(expected);
            for (EarlierCounts earlier : history.subList(Math.max(0, history.size() - 3), history.size())) {
                checkChanges(plans, version, earlier, expected);
            }
            history.add(new EarlierCounts(
                    version.getEditPosition(), heap.getTagDictionary().getEpoch(), expected));
            if (paused != null) {
                checkOldVersion(plans, paused);
            }
            paused = random.nextInt(3) == 0 ? pauseCounts(plans, version.retain(), expected) : null;
        }
        assertThat(storedSets.getUseCount()).isGreaterThan(10 * storedSets.getBuildCount());
        assertThat(changeCount).as("counts that edits have changed").isGreaterThan(500);
    }

    /** The threads read different versions, so they build, update, copy and evict the same sets at once. */
    @Test
    void agreesWithThePlainEvaluatorOnConcurrentVersions() {
        loadTags();
        maxStoredBytes = 1 << 20;
        RangeStore store = stores.getFirst();
        List<Plan> plans = Stream.generate(this::drawPlan).limit(30).toList();
        List<CompletableFuture<Void>> checks = new ArrayList<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(3)) {
            for (int step = 0; step < 300; step++) {
                applySmallUpdates(store, IdInterval.ALL);
                RangeVersion version = store.getVersion().retain();
                checks.add(CompletableFuture.runAsync(
                        () -> {
                            assertThat(Evaluator.startCounts(plans, version, IdInterval.ALL, options)
                                            .finish())
                                    .isEqualTo(Evaluator.startCounts(plans, version, IdInterval.ALL)
                                            .finish());
                            version.release();
                        },
                        executor));
                checks.get(Math.max(0, step - 3)).join();
            }
        }
        checks.forEach(CompletableFuture::join);
        assertThat(storedSets.getUseCount()).isGreaterThan(1_000);
    }

    @Test
    void buildsANewWindowFromTheBlocksOfOthers() {
        loadTags();
        for (int round = 0; round < 30; round++) {
            count("ANY(d:0 TO d:17)");
            count("ANY(d:7 TO d:23)");
            count("ANY(d:" + random.nextInt(1, 8) + " TO d:" + random.nextInt(16, 23) + ")");
        }
        long buildCount = storedSets.getBuildCount();
        SlicedEvaluation<long[]> plain = Evaluator.startCounts(
                List.of(compile("ANY(d:8 TO d:16)")), stores.getFirst().getVersion(), IdInterval.ALL);
        plain.finish();

        SlicedEvaluation<long[]> reusing = count("ANY(d:8 TO d:16)");

        assertThat(reusing.getResult()).isEqualTo(plain.getResult());
        assertThat(reusing.getCostNanos()).isLessThan(plain.getCostNanos() * 2 / 3);
        assertThat(storedSets.getBuildCount()).isEqualTo(buildCount);
    }

    @Test
    void storesNothingForOneCountAndFreesItsMemoryAtALowerLimit() {
        loadTags();
        count("ANY(d:*)");
        assertThat(storedSets.getBuildCount()).isZero();
        for (int round = 0; round < 20; round++) {
            count("ANY(d:*)");
        }
        assertThat(storedSets.getByteCount()).isPositive();

        maxStoredBytes = 0;
        count("ANY(d:*)");

        assertThat(storedSets.getByteCount()).isZero();
    }

    @Test
    void keepsTheSetThatSavesMostWhenOnlyFewFit() {
        loadTags();
        maxStoredBytes = 2 * StoredSet.computeBytes(1, 2) + 1_000;
        for (int round = 0; round < 200; round++) {
            count("d:1 OR d:2 OR d:" + (3 + round % 12));
            if (round >= 100) {
                count("d:0 OR d:1 OR d:2 OR d:3 OR d:4 OR d:6 OR d:7");
            }
        }
        long useCount = storedSets.getUseCount();

        count("d:0 OR d:1 OR d:2 OR d:3 OR d:4 OR d:6 OR d:7");

        assertThat(storedSets.getUseCount()).isEqualTo(useCount + 1);
        assertThat(storedSets.getBuildCount()).isLessThan(10);
    }

    /** The edits of the newest tag are too many to probe, but few of them change the window. */
    @ParameterizedTest
    @ValueSource(strings = {"ANY(d:*) AND NOT d:1", "AT_LEAST(9, d:*) AND NOT d:1", "NOT AT_LEAST(2, d:1 TO d:23)"})
    void updatesTheCountOfAWindowFromItsOwnChanges(String expression) {
        loadTags();
        RangeStore store = stores.getFirst();
        Stores.apply(
                store,
                Kind.ADD,
                "d:3",
                random.longs(3 * userCount, 0, userCount).toArray());
        Stores.apply(
                store,
                Kind.ADD,
                "d:4",
                random.longs(3 * userCount, 0, userCount).toArray());
        int updatedCount = 0;
        for (int round = 0; round < 30; round++) {
            long earlierCount = count(expression).getResult()[0];
            if (round % 10 == 9) {
                // No count has used the log at this position.
                LongStream.range(0, 100)
                        .forEach(_ -> Stores.apply(store, Kind.REMOVE, "d:3", random.nextLong(userCount)));
                earlierCount = Stores.count(store.getVersion(), expression);
            }
            EditPosition since = store.getVersion().getEditPosition();
            for (int index = 0; index < 400; index++) {
                Kind kind = index % 10 == 0 ? Kind.REMOVE : Kind.ADD;
                Stores.apply(store, kind, kind == Kind.ADD ? "d:22" : "d:4", random.nextLong(userCount));
                if (index == 150) {
                    count(expression);
                }
            }
            Plan plan = compile(expression);
            assertThat(Evaluator.computeCountChange(plan, store.getVersion(), since, null, MemoryAccount.UNLIMITED))
                    .isEmpty();

            // A log pays only if several audiences read it.
            long expected = Stores.count(store.getVersion(), expression);
            for (int audience = 0; audience < 30; audience++) {
                OptionalLong change = Evaluator.computeCountChange(
                        compile(expression), store.getVersion(), since, storedSets, MemoryAccount.UNLIMITED);
                if (change.isPresent()) {
                    assertThat(earlierCount + change.getAsLong()).isEqualTo(expected);
                    updatedCount++;
                }
            }
        }
        assertThat(updatedCount).isGreaterThan(25 * 30);
    }

    /** The history of a row has three words, and the log wraps around many times. */
    @Test
    void updatesWindowsOfManyDaysThroughARollover() {
        RangeStore store = stores.getFirst();
        for (int day = 0; day < 150; day++) {
            Stores.apply(
                    store, Kind.ADD, "day:" + day, random.longs(40, 0, 2_000).toArray());
        }
        List<Plan> plans = Stream.of("ANY(day:140 TO day:160)", "AT_LEAST(2, day:60 TO day:160)", "AT_LEAST(4, day:*)")
                .map(ReuseTest::compile)
                .toList();
        List<EarlierCounts> history = new ArrayList<>();
        RangeVersion previous = store.getVersion().retain();
        for (int step = 0; step < 200; step++) {
            int today = 149 + step / 50;
            if (step % 50 == 10) {
                Stores.apply(store, Kind.DROP, "day:" + (today - 149));
            }
            Stores.apply(
                    store, Kind.ADD, "day:" + today, random.longs(40, 0, 2_000).toArray());
            Stores.apply(
                    store,
                    Kind.REMOVE,
                    "day:" + random.nextInt(100, today + 1),
                    random.longs(40, 0, 2_000).toArray());
            RangeVersion version = store.getVersion().retain();
            long[] expected =
                    Evaluator.startCounts(plans, version, IdInterval.ALL).finish();
            // The log no longer has the oldest of these positions.
            for (int age : new int[] {1, 1, 2, 2, 3, 5, 8, 13, 20, 30}) {
                if (age <= step) {
                    checkChanges(plans, version, history.get(step - age), expected);
                }
            }
            // The log is ahead of this version.
            if (step > 1) {
                checkChanges(plans, previous, history.get(step - 2), history.getLast().counts);
            }
            previous.release();
            previous = version;
            history.add(new EarlierCounts(
                    version.getEditPosition(), heap.getTagDictionary().getEpoch(), expected));
        }
        assertThat(storedSets.getUseCount()).as("uses of the log").isGreaterThan(500);
    }

    @Test
    void countsAnyBandOfAnAttributeFromOneColumnUntilManyUsersHaveSeveralValues() {
        loadTags();
        for (int round = 0; round < 20; round++) {
            countBands(random.nextInt(20));
        }
        long useCount = storedSets.getUseCount();
        long costNanos = countBands(21);
        assertThat(storedSets.getUseCount()).isEqualTo(useCount + ColumnNode.MIN_PASS_PLANS);

        for (int round = 0; round < 10; round++) {
            Stores.apply(
                    stores.getFirst(),
                    Kind.ADD,
                    "a:" + (2 + round),
                    random.longs(200, 0, userCount).toArray());
            countBands(0);
        }
        assertThat(countBands(22)).isGreaterThan(2 * costNanos);
    }

    /** Checks a pass of bands, and returns its cost. */
    private long countBands(int firstValue) {
        List<Plan> plans = IntStream.range(firstValue, firstValue + ColumnNode.MIN_PASS_PLANS)
                .mapToObj(first -> compile("ANY(a:" + first + " TO a:" + (first + 20) + ")"))
                .toList();
        RangeVersion version = stores.getFirst().getVersion();
        SlicedEvaluation<long[]> evaluation = Evaluator.startCounts(plans, version, IdInterval.ALL, options);
        assertThat(evaluation.finish())
                .isEqualTo(Evaluator.startCounts(plans, version, IdInterval.ALL).finish());
        return evaluation.getCostNanos();
    }

    /** A set with two digits serves the thresholds up to 3, and one with more replaces it. */
    @Test
    void storesOnlyTheDigitsThatItsThresholdsNeed() {
        loadTags();
        for (int threshold : new int[] {3, 4}) {
            String expression = "AT_LEAST(" + threshold + ", d:*)";
            for (int round = 0; round < 30; round++) {
                assertThat(count(expression).getResult())
                        .containsExactly(Stores.count(stores.getFirst().getVersion(), expression));
            }
            long useCount = storedSets.getUseCount();
            count("AT_LEAST(2, d:*)");
            count(expression);
            assertThat(storedSets.getUseCount()).isEqualTo(useCount + 2);
        }
    }

    private SlicedEvaluation<long[]> count(String expression) {
        SlicedEvaluation<long[]> evaluation = Evaluator.startCounts(
                List.of(compile(expression)), stores.getFirst().getVersion(), IdInterval.ALL, options);
        evaluation.finish();
        return evaluation;
    }

    private void checkChanges(List<Plan> plans, RangeVersion version, EarlierCounts earlier, long[] expected) {
        for (int index = 0; index < plans.size(); index++) {
            OptionalLong change = Evaluator.computeCountChange(
                    plans.get(index), version, earlier.position, storedSets, MemoryAccount.UNLIMITED);
            if (change.isPresent() && heap.getTagDictionary().getEpoch() == earlier.dictionaryEpoch) {
                assertThat(earlier.counts[index] + change.getAsLong())
                        .as("%s", plans.get(index).root)
                        .isEqualTo(expected[index]);
                changeCount += change.getAsLong() != 0 ? 1 : 0;
            }
        }
    }

    /** The evaluation then holds stored sets, which a newer version must not change. */
    private PausedCounts pauseCounts(List<Plan> plans, RangeVersion version, long[] expected) {
        SlicedEvaluation<long[]> evaluation = Evaluator.startCounts(plans, version, IdInterval.ALL, options);
        for (int slice = 0; slice < plans.size(); slice++) {
            assertThat(evaluation.runSlice(1)).isFalse();
        }
        return new PausedCounts(version, evaluation, expected);
    }

    private void checkOldVersion(List<Plan> plans, PausedCounts paused) {
        assertThat(paused.evaluation.finish()).isEqualTo(paused.expected);
        long[] sums = new long[plans.size()];
        for (int part = 0; part < 2; part++) {
            long[] counts = Evaluator.startCounts(
                            plans, paused.version, IdInterval.ALL, new CountOptions(part, 2, storedSets))
                    .finish();
            for (int index = 0; index < sums.length; index++) {
                sums[index] += counts[index];
            }
        }
        assertThat(sums).isEqualTo(paused.expected);
        paused.version.release();
    }

    /** Two thirds of the tags are bitsets, and the others lists. */
    private void loadTags() {
        for (int index = 0; index < TAG_COUNT; index++) {
            long[] users =
                    random.longs(index % 3 == 2 ? 600 : 9_000, 0, userCount).toArray();
            Stores.apply(stores.getFirst(), Kind.ADD, "d:" + index, users);
        }
        loadAttribute("a:", VALUE_COUNT);
        loadAttribute("b:", SMALL_VALUE_COUNT);
    }

    private void loadAttribute(String prefix, int valueCount) {
        Map<String, List<Long>> usersByTag = LongStream.concat(
                        LongStream.range(0, userCount), random.longs(100, 0, userCount))
                .boxed()
                .collect(Collectors.groupingBy(
                        _ -> prefix + random.nextInt(1 + random.nextInt(valueCount)),
                        TreeMap::new,
                        Collectors.toList()));
        usersByTag.forEach((tag, users) -> Stores.apply(
                stores.getFirst(),
                Kind.ADD,
                tag,
                users.stream().mapToLong(Long::longValue).toArray()));
    }

    private void changeStore(RangeStore store) throws IOException {
        IdInterval interval = store.getVersion().getInterval();
        switch (random.nextInt(60)) {
            case 0, 1 -> Stores.apply(store, Kind.DROP, drawAnyTag());
            case 2 -> Stores.apply(store, Kind.CLEAR, drawAnyTag());
            case 3 -> store.saveTag(drawTag(), compile(drawTag() + " AND NOT " + drawTag()));
            case 4 -> {
                String tag = drawAnyTag();
                store.saveTag(tag, compile(tag + " AND NOT " + drawTag()));
            }
            case 5, 6, 7, 8 -> Stores.apply(store, Kind.DELETE_USERS, UpdateBatch.NO_TAG, drawUsers(interval, 30));
            case 9, 10 -> Stores.apply(store, Kind.ADD, drawTag(), drawUsers(interval, 8_000));
            case 11 -> {
                long atId = (random.nextLong(userCount) | 0xFFFF) + 1;
                if (interval.firstId() < atId && atId <= interval.lastId() && atId < userCount) {
                    stores.add(store.splitOff(atId));
                }
            }
            case 12 -> Stores.finishCheckpoint(store, store.beginCheckpoint(true), 0);
            case 13 -> {
                Stores.finishCheckpoint(store, store.beginCheckpoint(false), 0);
                // The first call only forgets which tags were read.
                store.evictTags(Long.MAX_VALUE);
                store.evictTags(Long.MAX_VALUE);
                applySmallUpdates(store, interval);
            }
            case 14 -> maxStoredBytes = random.nextBoolean() ? Long.MAX_VALUE : 1 << 20;
            case 15, 16 -> {
                userCount += 40_000;
                applySmallUpdates(store, interval);
            }
            case 17 -> reuseTagIds(store);
            default -> applySmallUpdates(store, interval);
        }
    }

    /** Drops enough tags for a new epoch of the dictionary, in which new names get their IDs. */
    private void reuseTagIds(RangeStore store) {
        String droppedTag = drawAnyTag();
        stores.forEach(each -> Stores.apply(each, Kind.DROP, droppedTag));
        for (Kind kind : List.of(Kind.ADD, Kind.DROP)) {
            UpdateBatch.Builder batch = new UpdateBatch.Builder();
            for (int index = 0; index < 5_000; index++) {
                batch.append(kind, "temporary" + index, IdSet.EMPTY);
            }
            store.apply(batch.build());
        }
        for (RangeStore each : stores) {
            try {
                Stores.finishCheckpoint(each, each.beginCheckpoint(false), 0);
            } catch (IOException e) {
                throw new AssertionError(e);
            }
        }
        while (heap.getTagDictionary().needsMaintenance()) {
            heap.getTagDictionary().maintainNames();
        }
    }

    /** Edits a few users often, so that edits of one row meet in several tags and undo each other. */
    private void applySmallUpdates(RangeStore store, IdInterval interval) {
        int editCount = random.nextInt(5) == 0 ? 300 : 30;
        long[] users = drawUsers(interval, editCount / 5);
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        for (int index = 0; index < editCount && users.length > 0; index++) {
            long user =
                    random.nextBoolean() ? users[random.nextInt(users.length)] : interval.firstId() + random.nextInt(4);
            batch.append(random.nextInt(5) < 2 ? Kind.ADD : Kind.REMOVE, drawAnyTag(), IdSet.of(user));
        }
        for (long user : users) {
            String prefix = random.nextBoolean() ? "a:" : "b:";
            batch.appendAssignment(prefix, random.nextInt(8) == 0 ? null : drawValue(prefix), IdSet.of(user));
        }
        store.apply(batch.build());
    }

    private long[] drawUsers(IdInterval interval, int count) {
        long end = Math.min(userCount - 1, interval.lastId()) + 1;
        return LongStream.generate(() -> random.nextLong(interval.firstId(), end))
                .limit(count)
                .toArray();
    }

    /** The last few tags do not exist at first. */
    private String drawTag() {
        return "d:" + random.nextInt(TAG_COUNT + 3);
    }

    private String drawAnyTag() {
        return random.nextInt(3) > 0 ? drawTag() : drawValue(random.nextBoolean() ? "a:" : "b:");
    }

    /** The last two values do not exist at first. */
    private String drawValue(String prefix) {
        return prefix + random.nextInt(2 + (prefix.equals("a:") ? VALUE_COUNT : SMALL_VALUE_COUNT));
    }

    private String drawValues(String prefix) {
        if (random.nextBoolean()) {
            return Stream.generate(() -> drawValue(prefix))
                    .limit(random.nextInt(2, 14))
                    .collect(Collectors.joining(", "));
        }
        int first = random.nextInt(prefix.equals("a:") ? VALUE_COUNT : SMALL_VALUE_COUNT);
        return prefix + first + " TO " + prefix + (first + random.nextInt(1, 30));
    }

    private Plan drawPlan() {
        List<String> factors =
                Stream.generate(this::drawFactor).limit(random.nextInt(1, 4)).toList();
        return compile(String.join(" AND ", factors));
    }

    private String drawFactor() {
        int first = random.nextInt(TAG_COUNT - 4);
        String window = "d:" + first + " TO d:" + (first + random.nextInt(2, 12));
        return switch (random.nextInt(18)) {
            case 12, 13 -> "ANY(" + drawValues("a:") + ")";
            case 14 -> "ANY(" + drawValues("b:") + ")";
            case 15 -> "NOT ANY(" + drawValues("a:") + ", " + drawValues("a:") + ")";
            case 16 -> "AT_LEAST(" + random.nextInt(1, 3) + ", a:*)";
            case 17 -> "(NOT AT_LEAST(2, b:*) XOR ANY(" + drawValues("b:") + "))";
            case 0, 1, 2 -> "ANY(" + window + ")";
            case 3, 4 -> "AT_LEAST(" + random.nextInt(2, 5) + ", " + window + ")";
            case 5 -> "AT_LEAST(" + random.nextInt(1, 6) + ", d:*)";
            case 6 -> "AT_LEAST(2, " + window + ", " + drawTag() + ", NOT " + drawTag() + ")";
            case 7 -> "NOT ANY(" + window + ")";
            case 8 -> "(" + drawTag() + " OR " + drawTag() + " OR " + drawTag() + ")";
            case 9 -> "((" + drawFactor() + " AND NOT " + drawTag() + ") OR " + drawTag() + ")";
            case 10 -> "(" + drawTag() + " XOR " + drawFactor() + ")";
            default -> random.nextBoolean() ? "SAMPLE(0, 60, salt)" : "NOT " + drawTag();
        };
    }

    private static Plan compile(String expression) {
        return Plan.compile(ExpressionParser.parse(expression));
    }
}
