package io.orthant.benchmarks.values;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.RangeStore;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Applies batches of single pairs with random tags and users to one range. The adds go to tags of the same sizes without values. */
final class UpdateCosts {
    private static final int USER_COUNT = OrthantValues.RANGE_USER_COUNT;
    private static final int BATCH_PAIR_COUNT = 2000;
    private static final int ROUND_BATCH_COUNT = 40;
    private static final int WARM_UP_ROUND_COUNT = 3;
    private static final int DAY_COUNT = 90;

    private final SplittableRandom random;
    private final int roundCount;

    UpdateCosts(int seed, int roundCount) {
        random = new SplittableRandom(seed);
        this.roundCount = roundCount;
    }

    void measureValues(int percent, int span, int scale) {
        try (NativeHeap heap = new NativeHeap(Long.MAX_VALUE);
                RangeStore store = RangeStore.create(heap, IdInterval.ALL)) {
            OrthantValues.loadColumn(store, new Column("all", 0, 100, 1, 1, 0), 0, USER_COUNT);
            for (int day = 0; day < DAY_COUNT; day++) {
                int salt = random.nextInt(1 << 20);
                OrthantValues.loadColumn(store, new Column("plain:" + day, salt, percent, 1, 1, 0), 0, USER_COUNT);
                OrthantValues.loadColumn(
                        store, new Column("valued:" + day, salt, percent, 1, span, scale), 0, USER_COUNT);
            }
            measureKinds(
                    store,
                    DAY_COUNT + " tags of " + percent + "% with " + span + " values",
                    DAY_COUNT,
                    List.of(Kind.PUT, Kind.INCREMENT),
                    scale);
        }
    }

    void measureAssignments(int tagCount) {
        try (NativeHeap heap = new NativeHeap(Long.MAX_VALUE);
                RangeStore store = RangeStore.create(heap, IdInterval.ALL)) {
            IdSet.Builder[] members = new IdSet.Builder[tagCount];
            Arrays.setAll(members, _ -> new IdSet.Builder());
            for (int user = 0; user < USER_COUNT; user++) {
                members[random.nextInt(tagCount)].add(user);
            }
            UpdateBatch.Builder batch = new UpdateBatch.Builder();
            for (int tag = 0; tag < tagCount; tag++) {
                IdSet userIds = members[tag].build();
                batch.append(Kind.ADD, "plain:" + tag, userIds).append(Kind.ADD, "valued:" + tag, userIds);
            }
            OrthantValues.loadColumn(store, new Column("all", 0, 100, 1, 1, 0), 0, USER_COUNT);
            store.apply(batch.build());
            measureKinds(store, "an attribute of " + tagCount + " tags", tagCount, List.of(Kind.ASSIGN), 0);
        }
    }

    private void measureKinds(RangeStore store, String label, int tagCount, List<Kind> kinds, int scale) {
        Map<Kind, Timings> timings = new LinkedHashMap<>();
        timings.put(Kind.ADD, new Timings());
        kinds.forEach(kind -> timings.put(kind, new Timings()));
        for (int round = -WARM_UP_ROUND_COUNT; round < roundCount; round++) {
            for (Kind kind : timings.keySet()) {
                long nanos = 0;
                for (int index = 0; index < ROUND_BATCH_COUNT; index++) {
                    UpdateBatch batch = createBatch(kind, tagCount, scale);
                    long startNanos = System.nanoTime();
                    store.apply(batch);
                    nanos += System.nanoTime() - startNanos;
                }
                if (round >= 0) {
                    timings.get(kind).addSample((double) nanos / (ROUND_BATCH_COUNT * BATCH_PAIR_COUNT));
                }
            }
        }
        System.out.println("Updates of " + label + ", ns per pair");
        timings.forEach((kind, samples) -> samples.printRow(kind.toString(), timings.get(Kind.ADD)));
    }

    private UpdateBatch createBatch(Kind kind, int tagCount, int scale) {
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        for (int index = 0; index < BATCH_PAIR_COUNT; index++) {
            IdSet user = IdSet.of(random.nextInt(USER_COUNT));
            int tag = random.nextInt(tagCount);
            long[] value = {random.nextInt(1, 8) * Decimals.getUnit(scale)};
            switch (kind) {
                case ADD -> batch.append(kind, "plain:" + tag, user);
                case ASSIGN -> batch.appendAssignment("valued:", "valued:" + tag, user);
                default -> batch.appendValues(kind, "valued:" + tag, new IdValues(user, value));
            }
        }
        return batch.build();
    }
}
