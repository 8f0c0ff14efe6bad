package io.orthant.bitmap.storage;

import static io.orthant.bitmap.storage.BoundedApplyTest.SETS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.segment.SegmentSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.ObjIntConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replicas with and without memory choose other ways to apply the same history, and must reach the same states. */
class BudgetIndependenceTest {
    private static final long EXHAUSTED_BUDGET = -(1L << 40);
    private static final List<String> PREFIXES = List.of("a", "a:", "a:1", "b:");
    private static final TagSet TARGETS = TagSet.ofPrefix("a:");

    static LongStream listSeeds() {
        return LongStream.range(0, 8);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void stateDoesNotDependOnTheBudget(long seed) throws IOException {
        assertThat(runHistory(seed, true)).isEqualTo(runHistory(seed, false));
    }

    /** Returns the overflows after each step, and the digest after every third. */
    static List<String> runHistory(long seed, boolean lacksMemory) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        SplittableRandom maintenance = new SplittableRandom(~seed);
        long idStride = seed % 3 == 0 ? 1_000_003 : 1;
        List<String> states = new ArrayList<>();
        try (NativeHeap heap = new NativeHeap(Long.MAX_VALUE)) {
            RangeStore store = RangeStore.create(heap, IdInterval.ALL);
            Checkpoint checkpoint = null;
            List<Runnable> pendingChecks = new ArrayList<>();
            for (int step = 0; step < 50; step++) {
                store.setClockMillis(1000L * step);
                switch (random.nextInt(14)) {
                    case 0 -> store.switchToStaged(new TagSwitch(TARGETS, SETS.getNewUsersTag()));
                    case 1, 2 ->
                        stageKnownUsers(store, generateBatch(random, idStride, List.of(Kind.ADD, Kind.INCREMENT)));
                    case 3 -> store.stageInput(generateBatch(random, idStride, List.of(Kind.ADD, Kind.PUT)), SETS);
                    case 5 -> pendingChecks.add(stageSave(store, "a:" + random.nextInt(3), lacksMemory));
                    case 4 -> store.stageUpdates(generateSets(random, idStride));
                    default ->
                        store.apply(
                                generateBatch(random, idStride, List.of(Kind.values())),
                                random.nextBoolean() ? List.of(TARGETS) : List.of());
                }
                // A digest ends a deferred save, which is to meet later changes too.
                states.add((step % 3 == 0 ? store.getVersion().computeDigest() : 0) + " "
                        + Arrays.hashCode(UserValues.takeOverflows(store).getBytes()));
                if (lacksMemory) {
                    checkpoint = advanceCheckpoint(store, checkpoint, maintenance);
                    heap.setBudgetBytes(new long[] {EXHAUSTED_BUDGET, EXHAUSTED_BUDGET, 0, 2 << 20, 1L << 40}
                            [maintenance.nextInt(5)]);
                    store.evictTags(maintenance.nextInt(4) == 0 ? 0 : Long.MAX_VALUE);
                }
            }
            if (checkpoint != null) {
                store.abortCheckpoint(checkpoint);
            }
            store.close();
            pendingChecks.forEach(Runnable::run);
            assertThat(heap.getUsedBytes()).isZero();
        }
        return states;
    }

    /** Returns the check of the staged count. */
    private static Runnable stageSave(RangeStore store, String tag, boolean isDeferred) {
        String expression = "ANY(b:*) OR (a:1 AND NOT a:2)";
        Plan plan = Plan.compile(ExpressionParser.parse(expression));
        long expectedCount = Stores.count(store.getVersion(), expression);
        store.stageTag(tag, new Selector() {
            @Override
            public long estimateCostNanos(RangeVersion version) {
                return isDeferred ? Long.MAX_VALUE : 0;
            }

            @Override
            public BooleanSupplier startSelection(RangeVersion version, ObjIntConsumer<long[]> consumer) {
                return plan.startSelection(version, consumer);
            }
        });
        DeferredCount count = store.findDeferredCount(tag);
        assertThat(count != null).isEqualTo(isDeferred);
        return () -> {
            while (count != null && !count.runSlice()) {
                // The store has changed and is closed.
            }
            assertThat(count == null || count.getCount().orElseThrow() == expectedCount)
                    .isTrue();
        };
    }

    private static void stageKnownUsers(RangeStore store, UpdateBatch batch) {
        store.apply(KnownUsers.selectUnknownUsers(store.getVersion(), batch));
        store.stageUpdates(batch);
    }

    private static Checkpoint advanceCheckpoint(RangeStore store, Checkpoint checkpoint, SplittableRandom random)
            throws IOException {
        if (random.nextInt(4) == 0) {
            return checkpoint;
        }
        if (checkpoint == null) {
            return store.beginCheckpoint(random.nextInt(8) == 0);
        }
        if (random.nextInt(8) == 0) {
            store.abortCheckpoint(checkpoint);
            return null;
        }
        long digest = checkpoint.getVersion().computeDigest();
        int retainedCount = Math.max(0, SegmentSource.listFiles(store).size() - random.nextInt(2));
        SegmentSource source =
                Stores.finishCheckpoint(store, checkpoint, checkpoint.isRenumbering() ? 0 : retainedCount);
        try (RangeStore reopened = source.loadStore(store.getHeap(), IdInterval.ALL)) {
            assertThat(reopened.getVersion().computeDigest()).isEqualTo(digest);
        }
        return null;
    }

    private static UpdateBatch generateBatch(SplittableRandom random, long idStride, List<Kind> kinds) {
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        for (int count = random.nextInt(1, random.nextBoolean() ? 8 : 60); count > 0; count--) {
            String tag = (random.nextInt(4) == 0 ? "b:" : "a:") + random.nextInt(random.nextBoolean() ? 3 : 12);
            Kind kind = kinds.get(random.nextInt(kinds.size()));
            if (!kind.addsMembers() && kind != Kind.REMOVE && random.nextInt(4) != 0) {
                kind = random.nextBoolean() ? Kind.ADD : Kind.ASSIGN;
            }
            boolean isLarge = random.nextInt(kind == Kind.ADD ? 4 : 20) == 0 && !kind.deletesUsers();
            LongStream userIds = !isLarge
                    ? random.longs(random.nextInt(6), 0, 60)
                    : switch (random.nextInt(3)) {
                        case 0 -> LongStream.range(0, 20_000);
                        case 1 -> random.longs(100, 0, 20_000);
                        default -> random.longs(14_000, 0, 20_000);
                    };
            IdSet ids = IdSet.of(userIds.map(id -> id * idStride).toArray());
            List<String> prefixes = PREFIXES.stream().filter(tag::startsWith).toList();
            String prefix = prefixes.get(random.nextInt(prefixes.size()));
            switch (kind) {
                case CLEAR, DROP -> batch.append(kind, tag);
                case ADD, REMOVE -> batch.append(kind, tag, ids);
                case PUT, INCREMENT -> batch.appendValues(kind, tag, new IdValues(ids, generateValues(random, ids)));
                case ASSIGN, UNASSIGN -> batch.appendAssignment(prefix, kind == Kind.ASSIGN ? tag : null, ids);
                default -> batch.append(kind, UpdateBatch.NO_TAG, ids);
            }
        }
        return batch.build();
    }

    private static UpdateBatch generateSets(SplittableRandom random, long idStride) {
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        String tag = "a:" + random.nextInt(3);
        for (String set : List.of(
                SETS.getMaskTag(tag),
                SETS.getIncrementsTag(tag),
                SETS.getOwnAssignmentsTag(tag),
                SETS.getAssignmentsTag(PREFIXES.get(random.nextInt(3))))) {
            long[] ids = random.longs(20, 0, 60).map(id -> id * idStride).toArray();
            long[] values = LongStream.of(ids).map(_ -> Decimals.ONE).toArray();
            if (random.nextBoolean()) {
                batch.appendValues(Kind.INCREMENT, set, IdValues.ofIntegers(ids, values, true));
            }
        }
        return batch.build();
    }

    private static long[] generateValues(SplittableRandom random, IdSet ids) {
        long count = ids.getCardinality();
        return (switch (random.nextInt(3)) {
                    case 0 -> LongStream.generate(() -> Decimals.ONE).limit(count);
                    case 1 -> random.longs(count, -3, 4).map(value -> value * Decimals.ONE);
                    default -> random.longs(count, 0, Decimals.MAX_VALUE);
                })
                .toArray();
    }
}
