package io.orthant.bitmap.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Audience;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.rows.Renumbering;
import io.orthant.bitmap.segment.SegmentSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Data and queries whose decoded form is many times their size. Each scenario runs in a JVM with a heap of 64 MiB. */
class SmallHeapTest {
    enum Scenario {
        MANY_EDITS_OF_ONE_TAG,
        RANDOM_NINE_DIGIT_IDS,
        SPARSE_FIRST_TAG,
        CONSECUTIVE_IDS,
        THRESHOLDS_ON_MANY_THREADS,
        BREAKDOWN_OF_DENSE_RANGE
    }

    @ParameterizedTest
    @EnumSource
    void runsInSmallHeap(Scenario scenario, @TempDir Path directory) throws Exception {
        Path log = directory.resolve("log");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "-XX:+UseSerialGC",
                        "--add-modules=jdk.incubator.vector",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        SmallHeapTest.class.getName(),
                        scenario.name())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        assertThat(process.waitFor()).as(Files.readString(log)).isZero();
    }

    public static void main(String[] arguments) throws Exception {
        RangeStore store = RangeStore.create(new NativeHeap(Long.MAX_VALUE), IdInterval.ALL);
        switch (Scenario.valueOf(arguments[0])) {
            case MANY_EDITS_OF_ONE_TAG -> checkManyEdits(store);
            case RANDOM_NINE_DIGIT_IDS -> checkRandomIds(store);
            case SPARSE_FIRST_TAG -> checkSparseFirstTag(store);
            case CONSECUTIVE_IDS -> checkConsecutiveIds(store);
            case THRESHOLDS_ON_MANY_THREADS -> checkThresholds(store);
            case BREAKDOWN_OF_DENSE_RANGE -> checkBreakdown(store);
        }
    }

    /** Saves 4 million edits in delta files, loads the tag at a start and as a cold tag, and merges the files. */
    private static void checkManyEdits(RangeStore store) throws IOException {
        int userCount = 1 << 25;
        BitSet expected = new BitSet(userCount + 2_000_000);
        for (int firstId = 0; firstId < userCount; firstId += 1 << 20) {
            long[] ids = LongStream.range(firstId, firstId + (1 << 20))
                    .filter(id -> id % 3 == 0)
                    .toArray();
            Stores.apply(store, Kind.ADD, "t", ids);
            LongStream.of(ids).forEach(id -> expected.set((int) id));
        }
        Stores.finishCheckpoint(store, store.beginCheckpoint(false), 0);
        SplittableRandom random = new SplittableRandom(1);
        for (int fileIndex = 1; fileIndex <= 8; fileIndex++) {
            for (int update = 0; update < 10; update++) {
                boolean isAdd = random.nextBoolean();
                long firstId = random.nextInt(userCount);
                long[] ids = random.longs(50_000, firstId, firstId + 2_000_000).toArray();
                Stores.apply(store, isAdd ? Kind.ADD : Kind.REMOVE, "t", ids);
                LongStream.of(ids).forEach(id -> expected.set((int) id, isAdd));
            }
            Stores.finishCheckpoint(store, store.beginCheckpoint(false), fileIndex);
        }
        SegmentSource source = new SegmentSource(SegmentSource.listFiles(store), _ -> {});
        checkMembers(source.loadStore(store.getHeap(), IdInterval.ALL), expected);
        checkMembers(source.loadStore(new NativeHeap(0), IdInterval.ALL), expected);
        SegmentSource merged = Stores.finishCheckpoint(store, store.beginCheckpoint(false), 1);
        checkMembers(merged.loadStore(store.getHeap(), IdInterval.ALL), expected);
    }

    /** About 70 IDs in each of 7,630 chunks give each chunk a direct tile, with a few retired rows. */
    private static void checkRandomIds(RangeStore store) throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        for (int update = 0; update < 12; update++) {
            Stores.apply(
                    store, Kind.ADD, "t", random.longs(50_000, 0, 500_000_000).toArray());
        }
        assertThat(store.getVersion().getTileCount()).isGreaterThan(4_000);
        checkRenumbering(store);
    }

    private static void checkSparseFirstTag(RangeStore store) throws IOException {
        IdSet.Builder ids = new IdSet.Builder();
        for (long id = 0; id < 1_000L * IdSet.CHUNK_SIZE; id += 60) {
            ids.add(id);
        }
        applyUpdate(store, Kind.ADD, ids.build());
        checkRenumbering(store);
    }

    /** More full chunks than may get a tile on a guess. The second update maps to tiles in descending order. */
    private static void checkConsecutiveIds(RangeStore store) {
        int chunkCount = 16_400;
        IdSet.Builder ids = new IdSet.Builder();
        for (int firstChunk : new int[] {chunkCount - 100, 0}) {
            LongStream.range(firstChunk, chunkCount).forEach(ids::addFullChunk);
            applyUpdate(store, Kind.ADD, ids.build());
        }
        assertThat(store.getVersion().getDictionary().getByteCount()).isZero();
        assertThat(Stores.count(store.getVersion(), "t")).isEqualTo((long) chunkCount * IdSet.CHUNK_SIZE);
    }

    /** The threads stay alive, with whatever they pool. */
    private static void checkThresholds(RangeStore store) throws Exception {
        addFullChunks(store, 64);
        try (ExecutorService threads = Executors.newFixedThreadPool(32)) {
            for (int index = 0; index < 32; index++) {
                assertThat(threads.submit(() -> Stores.count(store.getVersion(), "AT_LEAST(2, t, t, u)"))
                                .get())
                        .isEqualTo(64L * IdSet.CHUNK_SIZE);
            }
        }
    }

    private static void checkBreakdown(RangeStore store) {
        addFullChunks(store, 9_000);
        Evaluator evaluator = Evaluator.getForCurrentThread();
        Audience audience =
                evaluator.materialize(Plan.compile(ExpressionParser.parse("ALL")), store.getVersion(), IdInterval.ALL);
        assertThat(evaluator.countTags(audience, List.of("t"))).containsExactly(9_000L * IdSet.CHUNK_SIZE);
    }

    private static void addFullChunks(RangeStore store, int chunkCount) {
        for (int firstChunk = 0; firstChunk < chunkCount; firstChunk += 1_000) {
            IdSet.Builder ids = new IdSet.Builder();
            LongStream.range(firstChunk, Math.min(chunkCount, firstChunk + 1_000))
                    .forEach(ids::addFullChunk);
            applyUpdate(store, Kind.ADD, ids.build());
        }
    }

    private static void checkRenumbering(RangeStore store) throws IOException {
        long userCount = Stores.count(store.getVersion(), "ALL");
        long digest = store.getVersion().computeDigest();
        long usedBytes = store.getHeap().getUsedBytes();
        Checkpoint checkpoint = store.beginCheckpoint(true);
        try (Renumbering _ = store.getVersion().getDictionary().renumber(checkpoint.readUsedRows())) {
            assertThat(store.getHeap().getUsedBytes() - usedBytes).isLessThan(20 * userCount);
        }
        Stores.finishCheckpoint(store, checkpoint, 0);
        assertThat(store.getVersion().computeDigest()).isEqualTo(digest);
        assertThat(Stores.count(store.getVersion(), "t")).isEqualTo(userCount);
    }

    private static void checkMembers(RangeStore store, BitSet expected) {
        BitSet members = new BitSet(expected.size());
        for (IdSet part : store.getVersion().readRows(TagKey.of("t"))) {
            store.getVersion().getDictionary().toIds(part).forEach(id -> members.set((int) id));
        }
        assertThat(members.equals(expected)).isTrue();
    }

    private static void applyUpdate(RangeStore store, Kind kind, IdSet ids) {
        store.apply(new UpdateBatch.Builder().append(kind, "t", ids).build());
    }
}
