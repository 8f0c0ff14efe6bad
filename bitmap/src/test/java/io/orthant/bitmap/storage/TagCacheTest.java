package io.orthant.bitmap.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TagCacheTest {
    private static final int CAPACITY_BYTES = 128 << 10;
    private static final int USER_COUNT = 3 << 16;

    private final RangeStore store = Stores.createStore();

    @Test
    void updatesCachedTagInPlaceAcrossCheckpoints() throws IOException {
        Evaluator evaluator = new Evaluator(new TagCache(CAPACITY_BYTES, 2));
        Stores.apply(store, Kind.ADD, "a", 1, 5);
        RangeVersion first = store.getVersion();
        assertThat(count(evaluator, first, "a")).isEqualTo(2);
        assertThat(first.cachedTags).isEmpty();
        assertThat(count(evaluator, first, "a")).isEqualTo(2);
        CachedTag cached = first.cachedTags.iterator().next();

        Stores.apply(store, Kind.ADD, "a", 0, 3, 9);
        Stores.runCheckpoint(store, false);
        Stores.apply(store, Kind.REMOVE, "a", 5);

        assertThat(count(evaluator, store.getVersion(), "a")).isEqualTo(4);
        assertThat(count(evaluator, first, "a")).isEqualTo(2);
        assertThat(store.getVersion().cachedTags).containsExactly(cached);
    }

    @Test
    void evictsTagsToStayWithinCapacity() {
        TagCache cache = new TagCache(CAPACITY_BYTES, 1);
        Evaluator evaluator = new Evaluator(cache);
        for (int index = 0; index < 200; index++) {
            Stores.apply(
                    store,
                    Kind.ADD,
                    "t" + index,
                    LongStream.rangeClosed(0, index).toArray());
            assertThat(count(evaluator, store.getVersion(), "t" + index)).isEqualTo(index + 1);
        }
        assertThat(cache.getAllocatedBytes()).isEqualTo(CAPACITY_BYTES);
        assertThat(store.getVersion().cachedTags).hasSizeBetween(1, 64);
    }

    @Test
    void keepsAFrequentlyReadTagWhileOthersAreEvicted() {
        Evaluator evaluator = new Evaluator(new TagCache(CAPACITY_BYTES, 1));
        Stores.apply(
                store,
                Kind.ADD,
                "dense",
                LongStream.range(0, USER_COUNT / 2).map(id -> 2 * id).toArray());
        count(evaluator, store.getVersion(), "dense");
        CachedTag dense = store.getVersion().cachedTags.iterator().next();

        for (int index = 0; index < 200; index++) {
            Stores.apply(store, Kind.ADD, "t" + index, 1);
            for (int read = 0; read < 10; read++) {
                assertThat(count(evaluator, store.getVersion(), "dense")).isEqualTo(USER_COUNT / 2);
                assertThat(count(evaluator, store.getVersion(), "t" + index)).isOne();
            }
        }

        assertThat(store.getVersion().cachedTags)
                .contains(dense)
                .extracting(tag -> tag.key.toString())
                .doesNotContain("t10");
    }

    @Test
    void admitsFewTagsOfARarelyEvaluatedRangeUntilItIsEvaluatedOften() {
        Evaluator evaluator = new Evaluator(new TagCache(8 * CAPACITY_BYTES, 1));
        RangeStore rareStore = Stores.createStore();
        int tagCount = 300;
        for (int index = 0; index < tagCount; index++) {
            Stores.apply(store, Kind.ADD, "t" + index, 1);
            Stores.apply(rareStore, Kind.ADD, "t" + index, 1);
        }
        ObjIntConsumer<RangeStore> countTags = (target, readCount) -> IntStream.range(0, readCount)
                .forEach(read -> assertThat(count(evaluator, target.getVersion(), "t" + read % tagCount))
                        .isOne());

        countTags.accept(store, RangeActivity.HALF_LIFE_EVALUATIONS / 2);
        countTags.accept(rareStore, 50);
        assertThat(store.getVersion().cachedTags).hasSizeGreaterThan(tagCount * 3 / 4);
        assertThat(rareStore.getVersion().cachedTags).hasSizeLessThan(5);

        countTags.accept(rareStore, RangeActivity.HALF_LIFE_EVALUATIONS);
        assertThat(rareStore.getVersion().cachedTags).hasSizeGreaterThan(50);
    }

    @Test
    void cachesATagOfManyChunks() {
        Evaluator evaluator = new Evaluator(new TagCache(32 << 20, 1));
        long[] userIds =
                LongStream.iterate(0, id -> id < 1_000L << 16, id -> id + 32).toArray();
        Stores.apply(store, Kind.ADD, "a", userIds);
        assertThat(count(evaluator, store.getVersion(), "a")).isEqualTo(userIds.length);

        Stores.apply(store, Kind.REMOVE, "a", userIds[userIds.length - 1]);

        assertThat(count(evaluator, store.getVersion(), "a")).isEqualTo(userIds.length - 1);
        assertThat(store.getVersion().cachedTags).hasSize(1);
    }

    /** The tags together exceed the capacity, so that evictions run beside the reads and the updates in place. */
    @Test
    void concurrentReadersSeeTheirOwnVersions() throws IOException {
        record Snapshot(RangeVersion version, int[] cardinalities) {}
        TagCache cache = new TagCache(CAPACITY_BYTES, 1);
        List<BitSet> tags = Stream.generate(BitSet::new).limit(12).toList();
        AtomicReference<Snapshot> latest =
                new AtomicReference<>(new Snapshot(store.getVersion(), new int[tags.size()]));
        AtomicBoolean isFinished = new AtomicBoolean();
        Runnable reader = () -> {
            Evaluator evaluator = new Evaluator(cache);
            SplittableRandom random = new SplittableRandom();
            while (!isFinished.get()) {
                Snapshot snapshot = latest.get();
                int index = random.nextInt(1 + random.nextInt(tags.size()));
                assertThat(count(evaluator, snapshot.version(), "t" + index))
                        .isEqualTo(snapshot.cardinalities()[index]);
            }
        };
        List<CompletableFuture<Void>> readers = Stream.generate(
                        () -> CompletableFuture.runAsync(reader, Thread.ofPlatform()::start))
                .limit(3)
                .toList();
        SplittableRandom random = new SplittableRandom(1);
        try {
            for (int step = 1; step <= 20_000; step++) {
                int index = random.nextInt(tags.size());
                boolean isAdd = random.nextInt(3) > 0;
                long[] ids = random.longs(index % 2 == 0 ? 12 : 1, 0, USER_COUNT / 16)
                        .map(id -> id * 16)
                        .toArray();
                Stores.apply(store, isAdd ? Kind.ADD : Kind.REMOVE, "t" + index, ids);
                LongStream.of(ids).forEach(id -> tags.get(index).set((int) id, isAdd));
                if (step % 2_500 == 0) {
                    Stores.runCheckpoint(store, false);
                }
                int[] cardinalities = latest.get().cardinalities().clone();
                cardinalities[index] = tags.get(index).cardinality();
                latest.set(new Snapshot(store.getVersion(), cardinalities));
            }
        } finally {
            isFinished.set(true);
        }
        readers.forEach(CompletableFuture::join);
    }

    private static long count(Evaluator evaluator, RangeVersion version, String expression) {
        return evaluator.count(Plan.compile(ExpressionParser.parse(expression)), version, IdInterval.ALL);
    }
}
