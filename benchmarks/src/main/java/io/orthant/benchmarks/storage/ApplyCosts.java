package io.orthant.benchmarks.storage;

import io.orthant.benchmarks.workload.UpdatePairs;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.RangeVersion;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Times the updates of one range by the length of their runs, and assignments against adds. The variants alternate. */
final class ApplyCosts {
    private static final int WARM_UP_ROUND_COUNT = 2;
    private static final int PAIRS_PER_SAMPLE = 1 << 17;
    private static final int PAIRS_PER_ASSIGNING_BATCH = 2_048;

    private final RangeStore store;
    private final Supplier<UpdatePairs> requests;
    private final IntFunction<String> names;
    private final long userCount;
    private final Map<String, List<Long>> nanosByVariant = new LinkedHashMap<>();

    ApplyCosts(RangeStore store, Supplier<UpdatePairs> requests, IntFunction<String> names, long userCount) {
        this.store = store;
        this.requests = requests;
        this.names = names;
        this.userCount = userCount;
    }

    static void appendPair(UpdateBatch.Builder batch, UpdatePairs pairs, int index, IntFunction<String> names) {
        long[] userIds = {pairs.userIds()[index]};
        if (pairs.ranks()[index] == UpdatePairs.ALL_TAGS) {
            batch.append(Kind.DELETE_USERS, UpdateBatch.NO_TAG, userIds, 1);
        } else {
            Kind kind = pairs.isRemove()[index] ? Kind.REMOVE : Kind.ADD;
            batch.append(kind, names.apply(pairs.ranks()[index]), userIds, 1);
        }
    }

    void printCosts(int roundCount) {
        for (int round = 0; round < WARM_UP_ROUND_COUNT + roundCount; round++) {
            for (int runPairCount : new int[] {64, 1_024, 16_384, 65_536}) {
                timeRuns("runs of %,d pairs".formatted(runPairCount), createBatches(runPairCount), false);
            }
            timeRuns("runs of 1,024 pairs on a copy", createBatches(1_024), true);
        }
        for (int round = 0; round < WARM_UP_ROUND_COUNT + roundCount; round++) {
            for (String prefix : List.of("country:", "postal:")) {
                List<String> tags = store.getVersion().listTags(prefix, null, Integer.MAX_VALUE);
                if (!tags.isEmpty()) {
                    timeRuns(
                            "assign among %,d tags".formatted(tags.size()),
                            createChanges(Kind.ASSIGN, prefix, tags, round),
                            false);
                    timeRuns(
                            "add to one of those %,d".formatted(tags.size()),
                            createChanges(Kind.ADD, prefix, tags, ~round),
                            false);
                    // Otherwise the next assignments would remove their users from two tags.
                    createChanges(Kind.REMOVE, prefix, tags, ~round).forEach(store::apply);
                }
            }
        }
        nanosByVariant.forEach((variant, nanos) -> {
            List<Long> sorted =
                    nanos.stream().skip(WARM_UP_ROUND_COUNT).sorted().toList();
            System.out.printf(
                    "%-32s %5d ns per pair (%d to %d); the first round %d%n",
                    variant, sorted.get(sorted.size() / 2), sorted.getFirst(), sorted.getLast(), nanos.getFirst());
        });
    }

    private List<UpdateBatch> createBatches(int batchPairCount) {
        List<UpdateBatch> batches = new ArrayList<>();
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        while (batches.size() * batchPairCount < PAIRS_PER_SAMPLE) {
            UpdatePairs pairs = requests.get();
            for (int index = 0; index < pairs.getPairCount(); index++) {
                appendPair(batch, pairs, index, names);
                if (batch.getPairCount() == batchPairCount) {
                    batches.add(batch.build());
                }
            }
        }
        return batches;
    }

    private List<UpdateBatch> createChanges(Kind kind, String prefix, List<String> tags, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<UpdateBatch> batches = new ArrayList<>();
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        for (int count = 1; count <= PAIRS_PER_SAMPLE; count++) {
            String tag = tags.get(random.nextInt(tags.size()));
            IdSet user = IdSet.of(random.nextLong(userCount));
            if (kind == Kind.ASSIGN) {
                batch.appendAssignment(prefix, tag, user);
            } else {
                batch.append(kind, tag, user);
            }
            if (count % PAIRS_PER_ASSIGNING_BATCH == 0) {
                batches.add(batch.build());
            }
        }
        return batches;
    }

    /** @param isCopied whether a reader holds the version before each run */
    private void timeRuns(String variant, List<UpdateBatch> runs, boolean isCopied) {
        long startNanos = StorageBenchmark.getCpuNanos();
        for (UpdateBatch run : runs) {
            RangeVersion held = isCopied ? store.getVersion().retain() : null;
            store.apply(run);
            if (held != null) {
                held.release();
            }
        }
        long pairCount = runs.stream().mapToLong(UpdateBatch::getPairCount).sum();
        nanosByVariant
                .computeIfAbsent(variant, _ -> new ArrayList<>())
                .add((StorageBenchmark.getCpuNanos() - startNanos) / pairCount);
    }
}
