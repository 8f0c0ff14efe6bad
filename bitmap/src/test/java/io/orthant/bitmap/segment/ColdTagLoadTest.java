package io.orthant.bitmap.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.Checkpoint;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.Stores;
import io.orthant.bitmap.storage.TagKey;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How many bytes a count reads from the file of two evicted tags that do not fit in the memory budget. */
class ColdTagLoadTest implements InputFile {
    private static final int TILE_COUNT = 512;
    private static final int USERS_PER_TILE = 256;

    @AutoClose
    private final NativeHeap heap = new NativeHeap(0);

    private final RangeStore store = RangeStore.create(heap, IdInterval.ALL);
    private byte[] fileContent = {};
    private long readByteCount;

    @BeforeEach
    void addTags() {
        IdSet.Builder ids = new IdSet.Builder();
        LongStream.range(0, TILE_COUNT).forEach(ids::addFullChunk);
        store.apply(
                new UpdateBatch.Builder().append(Kind.ADD, "all", ids.build()).build());
        for (int offset : new int[] {0, 1}) {
            long[] userIds = LongStream.range(0, TILE_COUNT * USERS_PER_TILE)
                    .map(index -> index * (IdSet.CHUNK_SIZE / USERS_PER_TILE) + offset)
                    .toArray();
            Stores.apply(store, Kind.ADD, "t" + offset, userIds);
        }
    }

    private void saveAndEvictTags() throws IOException {
        Checkpoint checkpoint = store.beginCheckpoint(false);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        new CheckpointWriter(checkpoint, new PurgeState(0, false), Channels.newChannel(output)).writeFile(List.of(), 0);
        fileContent = output.toByteArray();
        store.finishCheckpoint(checkpoint, new SegmentSource(List.of(SegmentFile.open("segment", this)), _ -> {}));
        store.evictTags(Long.MAX_VALUE);
        readByteCount = 0;
    }

    @Test
    void unionLoadsEachTagOnce() throws IOException {
        checkTagsAreLoadedOnce("t0 OR t1");
    }

    @Test
    void patternLoadsEachTagOnce() throws IOException {
        checkTagsAreLoadedOnce("ANY(t*)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"t0 XOR t1", "AT_LEAST(2, t0, t1, ALL)", "(t0 AND NOT t1) OR (t1 AND NOT t0)"})
    void stepsOnNamedTagsLoadEachOnce(String expression) throws IOException {
        checkTagsAreLoadedOnce(expression);
    }

    /** Eviction leaves a part of the budget free, which may be less than a tag. */
    @Test
    void patternLoadsEachTagOnceIfTheBudgetIsAlmostUsed() throws IOException {
        saveAndEvictTags();
        heap.setBudgetBytes(heap.getUsedBytes() + 1_000);

        checkCountLoadsTagsOnce("ANY(t*)");
    }

    @Test
    void thresholdOfAPatternLoadsEachTagOnce() throws IOException {
        checkTagsAreLoadedOnce("AT_LEAST(2, t*, ALL)");
    }

    /** The counts of the cold tags saturate, and are added to those of resident tags and of other patterns. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 7, 8, 31, 32, 33, 64, 71})
    void thresholdsOfColdPatternsMatchAModel(int threshold) throws IOException {
        Random random = new Random(threshold);
        long[] userIds = random.longs(0, (long) TILE_COUNT * IdSet.CHUNK_SIZE)
                .distinct()
                .limit(400)
                .sorted()
                .toArray();
        Map<Long, Integer> tagCountsByUser = new HashMap<>();
        IntConsumer addTag = tagIndex -> {
            long[] members = LongStream.of(userIds)
                    .filter(userId -> random.nextInt(100) < userId % 101)
                    .toArray();
            Stores.apply(store, Kind.ADD, "p" + tagIndex % 2 + ":" + tagIndex, members);
            LongStream.of(members).forEach(userId -> tagCountsByUser.merge(userId, 1, Integer::sum));
        };
        IntStream.range(0, 140).forEach(addTag);
        saveAndEvictTags();
        IntStream.range(140, 145).forEach(addTag);
        assertThat(store.getVersion().isCold(TagKey.of("p0:0"))).isTrue();
        assertThat(store.getVersion().isCold(TagKey.of("p0:140"))).isFalse();
        long expectedCount = tagCountsByUser.values().stream()
                .filter(count -> count >= threshold)
                .count();

        for (String template : List.of(
                "AT_LEAST(%d, p*)",
                "AT_LEAST(%d, p0:*, p1:0 TO p1:999)",
                "AT_LEAST(%1$d, p*) AND ANY(p*) AND AT_LEAST(%1$d, p*, absent)")) {
            assertThat(Stores.count(store.getVersion(), template.formatted(threshold)))
                    .as(template)
                    .isEqualTo(expectedCount);
        }
    }

    @Override
    public long getByteCount() {
        return fileContent.length;
    }

    @Override
    public void readBytes(long offset, byte[] target, int length) {
        System.arraycopy(fileContent, (int) offset, target, 0, length);
        readByteCount += length;
    }

    @Override
    public void close() {}

    private void checkTagsAreLoadedOnce(String expression) throws IOException {
        saveAndEvictTags();
        checkCountLoadsTagsOnce(expression);
    }

    private void checkCountLoadsTagsOnce(String expression) {
        assertThat(Stores.count(store.getVersion(), expression)).isEqualTo(2L * TILE_COUNT * USERS_PER_TILE);
        assertThat((double) readByteCount / fileContent.length)
                .as("loads per tag")
                .isBetween(0.5, 2.0);
    }
}
