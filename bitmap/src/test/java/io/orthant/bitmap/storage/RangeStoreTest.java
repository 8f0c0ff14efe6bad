package io.orthant.bitmap.storage;

import static io.orthant.bitmap.storage.Stores.apply;
import static io.orthant.bitmap.storage.Stores.count;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.segment.SegmentSource;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Tests who owns memory, and how much. {@link RandomHistoryTest} tests the content. */
class RangeStoreTest {
    private static final int USER_COUNT = 1 << 18;
    private static final int BITSET_BYTES = USER_COUNT / Byte.SIZE;

    private final NativeHeap heap = new NativeHeap(Long.MAX_VALUE);
    private final RangeStore store = RangeStore.create(heap, IdInterval.ALL);

    @AfterEach
    void checkNothingLeaks() {
        store.close();
        assertThat(heap.getUsedBytes()).isZero();
        heap.close();
    }

    @Test
    void refusesToReadVersionThatWasNotRetained() {
        RangeVersion borrowed = store.getVersion();
        apply(store, Kind.ADD, "a", 1);
        assertThat(borrowed.tryRetain()).isFalse();
        assertThatIllegalStateException().isThrownBy(() -> count(borrowed, "a"));
    }

    @Test
    void aRightHalfKeepsNoInheritedTagWithoutMembersAfterItsRenumbering() throws IOException {
        for (int index = 0; index < 5_000; index++) {
            apply(store, Kind.ADD, "left" + index, 1);
        }
        apply(store, Kind.ADD, "both", 1, 1 << 20);
        apply(store, Kind.ADD, "empty");
        long leftBytes = heap.getUsedBytes();
        try (RangeStore right = store.splitOff(1 << 16)) {
            right.disownTags();
            apply(right, Kind.ADD, "left7");
            long digest = right.getVersion().computeDigest();
            Stores.finishCheckpoint(right, right.beginCheckpoint(true), 0);

            assertThat(right.getVersion().listTags("", null, 10)).containsExactly("both", "left7");
            assertThat(right.getVersion().computeDigest()).isEqualTo(digest);
            assertThat(heap.getUsedBytes() - leftBytes).isLessThan(20_000);
        }
        Stores.finishCheckpoint(store, store.beginCheckpoint(true), 0);
        assertThat(store.getVersion().listKeys("")).hasSize(5_002);
    }

    @Test
    void copiesOnlyRetainedTagsAndEachOnce() {
        addDenseTags(10);
        long usedBytes = heap.getUsedBytes();
        RangeVersion pinned = store.getVersion().retainTags(TagSet.ofName("t0"));
        for (int step = 0; step < 100; step++) {
            apply(store, Kind.REMOVE, "t" + step % 10, 2L * step);
        }
        assertThat(heap.getUsedBytes() - usedBytes).isBetween((long) BITSET_BYTES, 2L * BITSET_BYTES);
        assertThat(count(pinned, "t0")).isEqualTo(USER_COUNT / 2);
        assertThat(count(store.getVersion(), "t0")).isEqualTo(USER_COUNT / 2 - 10);
        pinned.release();
    }

    @Test
    void updatesCopyNoTagWhileADeltaFileIsWritten() throws IOException {
        addDenseTags(10);
        Stores.finishCheckpoint(store, store.beginCheckpoint(false), 0);
        apply(store, Kind.REMOVE, "t0", 0);
        long usedBytes = heap.getUsedBytes();
        Checkpoint checkpoint = store.beginCheckpoint(false);

        try (ChangedTags changes = checkpoint.takeChanges()) {
            for (int tag = 0; tag < 10; tag++) {
                apply(store, Kind.REMOVE, "t" + tag, 2);
            }
            assertThat(heap.getUsedBytes() - usedBytes).isLessThan(BITSET_BYTES);
            assertThat(changes.findKey()).isEqualTo(TagKey.of("t0"));
        }
        store.abortCheckpoint(checkpoint);
    }

    @Test
    void evictsUnreadTagsAndUpdatesThemWithoutLoading() throws IOException {
        addDenseTags(10);
        assertThat(store.evictTags(Long.MAX_VALUE)).as("unsaved tags").isZero();
        Stores.finishCheckpoint(store, store.beginCheckpoint(false), 0);
        count(store.getVersion(), "t0");
        assertThat(store.evictTags(Long.MAX_VALUE) / BITSET_BYTES).isEqualTo(9);

        apply(store, Kind.ADD, "t1", 1, 3, 5);
        apply(store, Kind.REMOVE, "t1", 0, 3);
        assertThat(store.getVersion().computeTagBytes("t1")).isLessThan(100);
        assertThat(count(store.getVersion(), "t1 XOR t0")).isEqualTo(3);
        assertThat(store.getVersion().computeTagBytes("t1")).isGreaterThan(BITSET_BYTES);
    }

    @Test
    void userWhoIsAddedAgainRegainsNoColdOrStagedTag() throws IOException {
        addDenseTags(2);
        store.stageUpdates(new UpdateBatch.Builder()
                .append(Kind.ADD, "staged", IdSet.of(2, 4))
                .build());
        Stores.finishCheckpoint(store, store.beginCheckpoint(false), 0);
        store.evictTags(Long.MAX_VALUE);
        apply(store, Kind.DELETE_USERS, UpdateBatch.NO_TAG, 2);
        apply(store, Kind.ADD, "new", 2);
        store.switchToStaged(new TagSwitch(TagSet.ofName("staged"), "staged"));
        assertThat(count(store.getVersion(), "new")).isEqualTo(1);
        assertThat(count(store.getVersion(), "staged")).isEqualTo(1);
        assertThat(count(store.getVersion(), "new AND ANY(t*, staged)")).isZero();
    }

    @Test
    void renumberingKeepsStagedUsersWhoAreNotKnownYet() throws IOException {
        store.stageUpdates(new UpdateBatch.Builder()
                .append(Kind.ADD, "a", IdSet.of(7, 1L << 40))
                .build());
        Stores.finishCheckpoint(store, store.beginCheckpoint(true), 0);
        RangeVersion switched = store.getVersion().withSwitchedTags(List.of(new TagSwitch(TagSet.ofName("a"), "a")));
        assertThat(count(switched, "a AND ALL")).isEqualTo(2);
        assertThat(count(store.getVersion(), "ALL")).isZero();
        switched.release();
    }

    @Test
    void droppedTagsLeaveNothingToTagsThatReuseTheirIds() throws IOException {
        for (int round = 0; round < 3; round++) {
            for (int tag = 0; tag < 2_000; tag++) {
                apply(store, Kind.ADD, "round" + round + ":" + tag, round);
                apply(store, Kind.DROP, "round" + (round - 1) + ":" + tag);
            }
            heap.getTagDictionary().maintainNames();
            // The next round reuses the IDs before a checkpoint has saved the drops.
            if (round != 1) {
                SegmentSource source = Stores.finishCheckpoint(
                        store,
                        store.beginCheckpoint(false),
                        SegmentSource.listFiles(store).size());
                try (RangeStore loaded = source.loadStore(heap, IdInterval.ALL)) {
                    assertThat(loaded.getVersion().computeDigest())
                            .isEqualTo(store.getVersion().computeDigest());
                }
            }
            assertThat(heap.getTagDictionary().getNameCount()).isEqualTo(2_002);
            assertThat(store.getVersion().listKeys("")).hasSize(2_000);
            assertThat(count(store.getVersion(), "ANY(round*)")).isEqualTo(1);
        }
    }

    @Test
    void readersSeeWholeBatchesWhileWriterEditsCheckpointsAndEvicts() throws Exception {
        AtomicReference<RangeVersion> published = new AtomicReference<>(store.getVersion());
        AtomicBoolean isDone = new AtomicBoolean();
        try (ExecutorService threads = Executors.newFixedThreadPool(3)) {
            List<Future<Integer>> readers = IntStream.range(0, 3)
                    .mapToObj(_ -> threads.submit(() -> compareTwins(published, isDone)))
                    .toList();
            try {
                SplittableRandom random = new SplittableRandom(1);
                for (int step = 1; step <= 4_000; step++) {
                    int pair = random.nextInt(4);
                    IdSet ids =
                            IdSet.of(random.longs(1 << (2 * pair), 0, 100_000).toArray());
                    Kind kind = random.nextInt(3) == 0 ? Kind.REMOVE : Kind.ADD;
                    store.apply(new UpdateBatch.Builder()
                            .append(kind, "a" + pair, ids)
                            .append(kind, "b" + pair, ids)
                            .build());
                    if (step % 100 == 0) {
                        Stores.finishCheckpoint(store, store.beginCheckpoint(step % 500 == 0), 0);
                        store.evictTags(Long.MAX_VALUE);
                        store.evictTags(Long.MAX_VALUE);
                    } else if (step % 10 == 0) {
                        store.getHeap().evacuateRegions(Long.MAX_VALUE);
                        store.moveEvacuatedTags();
                    }
                    published.set(store.getVersion());
                }
            } finally {
                isDone.set(true);
            }
            int comparisonCount = 0;
            for (Future<Integer> reader : readers) {
                comparisonCount += reader.get();
            }
            assertThat(comparisonCount).isPositive();
        }
    }

    private static int compareTwins(AtomicReference<RangeVersion> published, AtomicBoolean isDone)
            throws InterruptedException {
        int comparisonCount = 0;
        while (!isDone.get()) {
            RangeVersion version = published.get();
            if (version.tryRetain()) {
                long expected = count(version, "ANY(a*)");
                assertThat(count(version, "ANY(a0 XOR b0, a1 XOR b1, a2 XOR b2, a3 XOR b3)"))
                        .isZero();
                assertThat(count(version, "ANY(b*)")).isEqualTo(expected);
                version.release();
                // Lets the writer edit in place too.
                Thread.sleep(++comparisonCount % 2);
            }
        }
        return comparisonCount;
    }

    private void addDenseTags(int tagCount) {
        apply(
                store,
                Kind.ADD_KNOWN_USERS,
                UpdateBatch.NO_TAG,
                LongStream.range(0, USER_COUNT).toArray());
        for (int tag = 0; tag < tagCount; tag++) {
            apply(
                    store,
                    Kind.ADD,
                    "t" + tag,
                    LongStream.range(0, USER_COUNT / 2).map(id -> 2 * id).toArray());
        }
    }
}
