package io.orthant.testkit.simulator;

import static io.orthant.testkit.simulator.Scenario.RIGHT_HALF;
import static io.orthant.testkit.simulator.Scenario.RIGHT_RANGE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.server.coordinator.read.context.ReadOptions;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Counts windows of days and bands of ages between updates, while the replicas that have stored them fail, split and move. */
class StoredSetsScenarioTest {
    private static final int DAY_COUNT = 24;
    private static final int USER_COUNT = 40;

    /** Enough users have an age for a column. */
    private static final int AGE_COUNT = 20;

    private static final int AGED_USER_COUNT = 6_000;

    private final Scenario scenario = new Scenario();
    private final ScenarioOperator operator = new ScenarioOperator(scenario.cluster);
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Long, BitSet> daysByUser = new HashMap<>();
    private final Map<Long, BitSet> agesByUser = new HashMap<>();

    @Test
    void windowsStayExactOnEveryReplicaThatTakesOver() {
        loadAges();
        updateAndCount();
        assertThat(readStoredBytes("n1")).isPositive();

        operator.killNodes("n1");
        updateAndCount();
        assertThat(readStoredBytes("n2") + readStoredBytes("n3")).isPositive();

        operator.startNodes("n1");
        operator.runForSeconds(5);
        scenario.splitRange(RIGHT_RANGE_ID);
        updateAndCount();

        scenario.placeRange(RIGHT_RANGE_ID, List.of("n4", "n1", "n2"));
        updateAndCount();
        assertThat(readStoredBytes("n4")).isPositive();

        // The sets of this range on n1 have missed the updates since its last turn as the leader.
        scenario.placeRange(0, List.of("n1", "n2", "n3"));
        updateAndCount();
    }

    private void updateAndCount() {
        for (int round = 0; round < 30; round++) {
            UpdateBatch.Builder batch = new UpdateBatch.Builder();
            for (int index = 0; index < 80; index++) {
                appendUpdate(batch);
            }
            applyBatch(batch);
            // The first two repeat, and the others are mostly new.
            checkWindow(0, DAY_COUNT - 1, 1);
            checkWindow(0, DAY_COUNT - 1, 4);
            checkWindow(random.nextInt(8), random.nextInt(16, DAY_COUNT), 1);
            checkWindow(random.nextInt(8), random.nextInt(16, DAY_COUNT), random.nextInt(2, 6));
            checkBand(4, 14, 6);
            checkBandsInOnePass();
        }
    }

    private void loadAges() {
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        for (int age = 0; age < AGE_COUNT; age++) {
            long[] userIds = LongStream.iterate(age, id -> id < AGED_USER_COUNT, id -> id + AGE_COUNT)
                    .flatMap(id -> LongStream.of(id, id + RIGHT_HALF.firstId()))
                    .toArray();
            batch.append(Kind.ADD, "age:" + age, IdSet.of(userIds));
            for (long userId : userIds) {
                agesByUser.computeIfAbsent(userId, _ -> new BitSet()).set(age);
            }
        }
        applyBatch(batch);
    }

    private void applyBatch(UpdateBatch.Builder batch) {
        scenario.simulation.awaitResult(
                operator.getCore("n5").getWrites().update(batch.build(), ScenarioOperator.WRITE_OPTIONS));
    }

    private void appendUpdate(UpdateBatch.Builder batch) {
        long userId = random.nextInt(USER_COUNT) + (random.nextBoolean() ? RIGHT_HALF.firstId() : 0);
        BitSet days = daysByUser.computeIfAbsent(userId, _ -> new BitSet());
        BitSet ages = agesByUser.computeIfAbsent(userId, _ -> new BitSet());
        int day = random.nextInt(DAY_COUNT);
        if (random.nextInt(20) == 0) {
            days.clear();
            ages.clear();
            batch.append(Kind.DELETE_USERS, UpdateBatch.NO_TAG, IdSet.of(userId));
        } else if (random.nextInt(8) == 0) {
            // A user may have no age or several.
            int age = random.nextBoolean() || ages.isEmpty() ? random.nextInt(AGE_COUNT) : ages.nextSetBit(0);
            ages.flip(age);
            batch.append(ages.get(age) ? Kind.ADD : Kind.REMOVE, "age:" + age, IdSet.of(userId));
        } else {
            days.flip(day);
            batch.append(days.get(day) ? Kind.ADD : Kind.REMOVE, "day:" + day, IdSet.of(userId));
        }
    }

    private void checkWindow(int firstDay, int lastDay, int threshold) {
        String expression = "AT_LEAST(" + threshold + ", day:" + firstDay + " TO day:" + lastDay + ")";
        long expected = daysByUser.values().stream()
                .filter(days -> days.get(firstDay, lastDay + 1).cardinality() >= threshold)
                .count();
        checkCount(expression, expected);
    }

    /** @param minDayCount 0 for no condition on the days */
    private void checkBand(int firstAge, int lastAge, int minDayCount) {
        String window = minDayCount == 0 ? "" : " AND AT_LEAST(" + minDayCount + ", day:*)";
        long expected = agesByUser.entrySet().stream()
                .filter(entry -> !entry.getValue().get(firstAge, lastAge + 1).isEmpty())
                .filter(entry ->
                        daysByUser.getOrDefault(entry.getKey(), new BitSet()).cardinality() >= minDayCount)
                .count();
        checkCount("ANY(age:" + firstAge + " TO age:" + lastAge + ")" + window, expected);
    }

    /** Only a pass of several counts scans a column. */
    private void checkBandsInOnePass() {
        int lastAge = random.nextInt(12, AGE_COUNT);
        List<String> expressions = IntStream.range(0, 8)
                .mapToObj(firstAge ->
                        "ANY(age:" + firstAge + " TO age:" + lastAge + ") AND NOT new" + random.nextInt(1 << 30))
                .toList();
        long[] expected = IntStream.range(0, expressions.size())
                .mapToLong(firstAge -> agesByUser.values().stream()
                        .filter(ages -> !ages.get(firstAge, lastAge + 1).isEmpty())
                        .count())
                .toArray();
        ReadOptions options = new ReadOptions(IdInterval.ALL, true, ScenarioOperator.TIMEOUT.toMillis());

        assertThat(scenario.simulation
                        .awaitResult(operator.getCore("n6").getQueries().countAll(expressions, options))
                        .counts())
                .isEqualTo(expected);
    }

    private void checkCount(String expression, long expected) {
        ReadOptions options = new ReadOptions(IdInterval.ALL, true, ScenarioOperator.TIMEOUT.toMillis());

        assertThat(scenario.simulation
                        .awaitResult(operator.getCore("n6").getQueries().count(expression, options))
                        .count())
                .as(expression)
                .isEqualTo(expected);
    }

    private double readStoredBytes(String nodeId) {
        SimpleMeterRegistry registry = new SimpleMeterRegistry();
        ((CompositeMeterRegistry) scenario.getNode(nodeId)
                        .getMachine()
                        .findProcess()
                        .getEnvironment()
                        .metrics())
                .add(registry);
        return registry.get("orthant.read.stored.sets.bytes").gauge().value();
    }
}
