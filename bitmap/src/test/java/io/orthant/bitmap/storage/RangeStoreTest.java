package io.orthant.bitmap.storage;

import static io.orthant.bitmap.storage.Stores.apply;
import static io.orthant.bitmap.storage.Stores.count;
import static io.orthant.bitmap.storage.Stores.createStore;
import static io.orthant.bitmap.storage.Stores.runCheckpoint;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Audience;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.evaluation.Selection;
import io.orthant.bitmap.evaluation.TagCounts;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RangeStoreTest {
    private final SplittableRandom random = new SplittableRandom(7);
    private final Evaluator evaluator = new Evaluator();

    @Test
    void evaluatesPatternsAndBreakdownsOverThousandsOfTags() throws IOException {
        RangeStore store = createStore();
        ReferenceModel model = new ReferenceModel();
        for (int index = 0; index < 6_000; index++) {
            String tag = "day:" + random.nextInt(4_000);
            long[] ids = random.longs(index < 80 ? 6_000 : 40, 0, 200_000).toArray();
            Kind kind = index % 7 == 6 ? Kind.REMOVE : Kind.ADD;
            apply(store, kind, tag, ids);
            model.apply(kind, tag, ids);
            if (index == 4_000 || index == 4_200) {
                runCheckpoint(store, false);
            }
        }
        for (String text : List.of("ANY(day:*)", "AT_LEAST(3, day:1*)", "ANY(day:2*) AND NOT ANY(day:3*)")) {
            assertThat(count(store.getVersion(), text))
                    .isEqualTo(model.evaluate(ExpressionParser.parse(text)).getLongCardinality());
        }
        Audience everyone =
                evaluator.materialize(Plan.compile(new Expression.All()), store.getVersion(), IdInterval.ALL);
        List<String> tags = new ArrayList<>();
        String fromTag = null;
        do {
            TagCounts page = evaluator.countTags(everyone, "day:", fromTag, 700);
            for (int index = 0; index < page.counts().length; index++) {
                assertThat(page.counts()[index])
                        .isEqualTo(model.getMembers(page.tags().get(index)).getLongCardinality());
            }
            tags.addAll(page.tags());
            fromTag = page.nextTag();
        } while (fromTag != null);
        assertThat(tags).isEqualTo(model.listTags(""));
    }

    @Test
    void handlesHashedIds() throws IOException {
        long[] ids = random.longs(60_000, 0, Long.MAX_VALUE).toArray();
        RangeStore store = createStore();
        apply(store, Kind.ADD, "a", Arrays.copyOfRange(ids, 0, 40_000));
        runCheckpoint(store, true);
        apply(store, Kind.ADD, "b", Arrays.copyOfRange(ids, 30_000, 60_000));
        RangeVersion version = store.getVersion();
        assertThat(count(version, "a AND b")).isEqualTo(10_000);
        assertThat(count(version, "NOT a")).isEqualTo(20_000);
        Plan plan = Plan.compile(new Expression.Tag("b"));
        assertThat(evaluator.countTags(evaluator.materialize(plan, version, IdInterval.ALL), List.of("a", "b", "c")))
                .containsExactly(10_000, 30_000, 0);

        LongStream.Builder pages = LongStream.builder();
        for (Long nextId = 0L; nextId != null; ) {
            Selection page = evaluator.select(plan, version, new IdInterval(nextId, Long.MAX_VALUE), 1 << 20, 50_000);
            assertThat(page.ids().getByteCount()).isLessThan(50_100);
            page.ids().forEach(pages);
            nextId = page.nextId();
        }
        assertThat(pages.build().toArray())
                .isEqualTo(Arrays.stream(ids, 30_000, 60_000).sorted().toArray());
    }

    @Test
    void separatesTagsWithEqualHashes() throws IOException {
        Map<Integer, String> tagsByHash = new HashMap<>();
        String first = null;
        String second = "";
        while (first == null) {
            second = "tag" + random.nextLong();
            first = tagsByHash.put(TagKey.of(second).hash, second);
        }
        RangeStore store = createStore();
        apply(store, Kind.ADD, first, 1);
        assertThat(store.getVersion().hasTag(second)).isFalse();
        apply(store, Kind.ADD, second, 2, 3);
        apply(store, Kind.ADD, second, 4);
        for (int round = 0; round < 2; round++) {
            assertThat(count(store.getVersion(), first)).isEqualTo(1);
            assertThat(count(store.getVersion(), second)).isEqualTo(3);
            runCheckpoint(store, true);
        }
    }

    @Test
    void compactionRemovesDeletedUsersAndDroppedTagsFromFiles() throws IOException {
        RangeStore store = createStore();
        apply(store, Kind.ADD, "a", 1, 2, 1L << 40);
        apply(store, Kind.ADD, "dropped", 1);
        runCheckpoint(store, false);
        assertThat(store.needsCompaction()).isFalse();
        apply(store, Kind.DELETE_USERS, UpdateBatch.NO_TAG, 2, 1L << 40);
        apply(store, Kind.DROP, "dropped");
        runCheckpoint(store, false);
        assertThat(RangeStore.open(IdInterval.ALL, store.getFiles()).needsCompaction())
                .isTrue();

        RangeStore expected = createStore();
        apply(expected, Kind.ADD, "a", 1);
        assertThat(runCheckpoint(store, true)
                        .getContent()
                        .mismatch(runCheckpoint(expected, true).getContent()))
                .isEqualTo(-1);
        assertThat(store.needsCompaction()).isFalse();
    }

    @Test
    void smallCheckpointRetainsBaseFileAndReleasesHeap() throws IOException {
        RangeStore store = createDenseStore();
        SegmentFile base = store.getFiles().getFirst();
        for (int round = 0; round < 3; round++) {
            apply(store, Kind.ADD, "t1", random.longs(100, 0, 1 << 20).toArray());
            assertThat(store.getDeltaBytes()).isPositive();
            SegmentFile delta = runCheckpoint(store, false);
            assertThat(store.getFiles()).containsExactly(base, delta);
            assertThat(delta.getByteCount()).isLessThan(base.getByteCount() / 100);
            assertThat(store.getDeltaBytes()).isZero();
        }
    }

    @Test
    void splitSharesFilesAndDividesStoredBytes() throws IOException {
        RangeStore left = createDenseStore();
        long storedBytes = left.getStoredBytes();

        RangeStore right = left.splitOff(1 << 18);
        assertThat(right.getFiles()).isEqualTo(left.getFiles());
        assertThat(left.getStoredBytes()).isBetween(storedBytes / 5, storedBytes / 3);
        assertThat(left.getStoredBytes() + right.getStoredBytes()).isBetween(storedBytes - 2, storedBytes);
        assertThat(left.needsCompaction()).isTrue();
        assertThat(runCheckpoint(left, true).getByteCount()).isLessThan(storedBytes / 3);
        assertThat(left.needsCompaction()).isFalse();

        assertThatThrownBy(() -> left.splitOff(5)).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void halvesShareHeapDeltasWithoutSeeingEachOthersChanges() throws IOException {
        RangeStore left = createStore();
        apply(left, Kind.ADD, "a", 1, 2, 3, 70_000);
        long storedBytes = left.getStoredBytes();

        RangeStore right = left.splitOff(1 << 16);
        assertThat(left.getStoredBytes()).isCloseTo(storedBytes * 3 / 4, within(1L));
        assertThat(right.getStoredBytes()).isEqualTo(storedBytes - left.getStoredBytes());
        apply(left, Kind.DROP, "a");
        apply(left, Kind.ADD, "b", 4);
        apply(right, Kind.ADD, "a", 70_001);
        right.abortCheckpoint(right.beginCheckpoint(false));
        SegmentFile file = runCheckpoint(right, false);

        assertThat(left.getVersion().listTags("", null, 3)).containsExactly("b");
        assertThat(right.getVersion().listTags("", null, 3)).containsExactly("a");
        assertThat(Plan.compile(new Expression.Tag("a")).selectAll(right.getVersion()))
                .isEqualTo(IdSet.of(70_000, 70_001));
        assertThat(right.getStoredBytes()).isEqualTo(file.getByteCount());
    }

    @Test
    void rejectsEveryDamagedByteAndTruncation() throws IOException {
        RangeStore store = createStore();
        apply(store, Kind.ADD, "a", 1, 70_000, 1L << 50);
        byte[] bytes = Stores.writeBytes(store.beginCheckpoint(true));
        for (int index = 0; index < bytes.length; index++) {
            byte[] damaged = bytes.clone();
            damaged[index] ^= 0x10;
            for (byte[] content : List.of(damaged, Arrays.copyOf(bytes, index))) {
                assertThatThrownBy(() -> SegmentFile.open("a", MemorySegment.ofArray(content)))
                        .isInstanceOf(CorruptSegmentException.class);
            }
        }
    }

    @Test
    void checkpointDoesNotCopyBytesThatWereDamagedAfterOpening() throws IOException {
        RangeStore store = createStore();
        apply(store, Kind.ADD, "a", 1, 70_000, 1L << 50);
        apply(store, Kind.ADD, "b", LongStream.range(0, 100).toArray());
        MemorySegment content = runCheckpoint(store, true).getContent();
        apply(store, Kind.ADD, "a", random.longs(500, 0, 65_536).toArray());
        for (long offset = 0; offset < content.byteSize(); offset++) {
            byte original = content.get(ValueLayout.JAVA_BYTE, offset);
            content.set(ValueLayout.JAVA_BYTE, offset, (byte) ~original);
            for (boolean forceCompaction : List.of(false, true)) {
                Checkpoint checkpoint = store.beginCheckpoint(forceCompaction);
                assertThatThrownBy(() -> Stores.writeBytes(checkpoint)).isInstanceOf(CorruptSegmentException.class);
                store.abortCheckpoint(checkpoint);
            }
            content.set(ValueLayout.JAVA_BYTE, offset, original);
        }
    }

    @Test
    void readersSeeWholeBatchesWhileWriterAppliesAndCheckpoints() throws IOException {
        RangeStore store = createDenseStore();
        store.saveTag("twin", Plan.compile(new Expression.Tag("t1")));
        AtomicReference<RangeVersion> published = new AtomicReference<>(store.getVersion());
        CompletableFuture<Void> reader = CompletableFuture.runAsync(() -> {
            for (RangeVersion version = published.get(); version != null; version = published.get()) {
                assertThat(count(version, "t1 XOR twin")).isZero();
            }
        });
        for (int round = 0; round < 2_000; round++) {
            Kind kind = round % 3 == 0 ? Kind.REMOVE : Kind.ADD;
            IdSet ids = IdSet.of(random.longs(20, 0, 1 << 20).toArray());
            store.apply(new UpdateBatch.Builder()
                    .append(kind, "t1", ids)
                    .append(kind, "twin", ids)
                    .build());
            if (round % 100 == 99) {
                runCheckpoint(store, round % 500 == 499);
            }
            published.set(store.getVersion());
        }
        published.set(null);
        reader.join();
    }

    private RangeStore createDenseStore() throws IOException {
        RangeStore store = createStore();
        for (int index = 0; index < 8; index++) {
            apply(store, Kind.ADD, "t" + index, random.longs(50_000, 0, 1 << 20).toArray());
        }
        runCheckpoint(store, true);
        return store;
    }
}
