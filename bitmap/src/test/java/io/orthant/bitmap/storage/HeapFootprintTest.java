package io.orthant.bitmap.storage;

import static io.orthant.bitmap.storage.Stores.apply;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.names.TagDictionary;
import java.io.IOException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Measures old versions beside the current one, in a range whose deleted rows take a bitset in each tile. */
class HeapFootprintTest {
    private static final int TILE_COUNT = 20;
    private static final long USER_COUNT = (long) TILE_COUNT * IdSet.CHUNK_SIZE;
    private static final long TILE_BYTES = IdSet.CHUNK_SIZE / Byte.SIZE;
    private static final long MAX_OVERHEAD_BYTES = 2_000;
    private static final int LONG_TAG_COUNT = 4_000;
    private static final String LONG_SUFFIX = "x".repeat(200);

    private final RangeStore store = RangeStore.create(new NativeHeap(Long.MAX_VALUE), IdInterval.ALL);
    private final HeapFootprint footprint = new HeapFootprint();

    @BeforeEach
    void addUsers() {
        apply(store, Kind.ADD, "audience", LongStream.range(0, USER_COUNT).toArray());
        deleteUsers(0, 50, USER_COUNT);
    }

    @Test
    void chargesEachCopyOfTheDeletedRows() {
        RangeVersion first = retainAudience();
        deleteUsers(1, IdSet.CHUNK_SIZE, USER_COUNT);
        RangeVersion second = retainAudience();
        deleteUsers(3, IdSet.CHUNK_SIZE, USER_COUNT);

        footprint.addVersion(store.getVersion());
        assertChargesTiles(first, TILE_COUNT);
        assertChargesTiles(second, TILE_COUNT);
    }

    @Test
    void chargesSharedTilesOfDeletedRowsOnce() {
        RangeVersion first = retainAudience();
        RangeVersion firstCopy = retainAudience();
        deleteUsers(1, 1, 2);
        RangeVersion second = retainAudience();
        deleteUsers(2, IdSet.CHUNK_SIZE, 5L * IdSet.CHUNK_SIZE);
        RangeVersion currentCopy = retainAudience();

        footprint.addVersion(store.getVersion());
        assertChargesTiles(currentCopy, 0);
        assertChargesTiles(first, 5);
        assertChargesTiles(firstCopy, 0);
        assertChargesTiles(second, 1);
    }

    @Test
    void chargesAllDeletedRowsOfAVersionWithoutASuccessor() {
        assertChargesTiles(retainAudience(), TILE_COUNT);
    }

    @Test
    void chargesTheIndexOfAReplacedFileOnce() throws IOException {
        addLongTags();
        Stores.finishCheckpoint(store, store.beginCheckpoint(false), 0);
        RangeVersion first = retainAudience();
        RangeVersion second = retainAudience();
        Stores.finishCheckpoint(store, store.beginCheckpoint(false), 0);

        footprint.addVersion(store.getVersion());
        assertThat(footprint.addVersion(first)).isBetween(10_000L, 40_000L);
        assertThat(footprint.addVersion(second)).isLessThan(MAX_OVERHEAD_BYTES);
    }

    @Test
    void leavesTheNamesOfDroppedTagsToTheBudgetOfAllNames() throws IOException {
        addLongTags();
        RangeVersion version = store.getVersion().retain();
        for (int index = 0; index < LONG_TAG_COUNT; index++) {
            apply(store, Kind.DROP, index + LONG_SUFFIX);
        }
        Stores.finishCheckpoint(store, store.beginCheckpoint(false), 0);
        TagDictionary names = version.getContent().names;

        assertThat(names.getReferencedBytes()).isGreaterThan((long) LONG_TAG_COUNT * LONG_SUFFIX.length());
        version.release();
        assertThat(names.getReferencedBytes()).isLessThan(MAX_OVERHEAD_BYTES);
    }

    private void addLongTags() {
        for (int index = 0; index < LONG_TAG_COUNT; index++) {
            apply(store, Kind.ADD, index + LONG_SUFFIX, 1);
        }
    }

    private void assertChargesTiles(RangeVersion version, int tileCount) {
        assertThat(footprint.addVersion(version))
                .isBetween(tileCount * TILE_BYTES, tileCount * TILE_BYTES + 2 * MAX_OVERHEAD_BYTES);
    }

    private void deleteUsers(long fromId, long stride, long toId) {
        apply(
                store,
                Kind.DELETE_USERS,
                "",
                LongStream.iterate(fromId, id -> id < toId, id -> id + stride).toArray());
    }

    private RangeVersion retainAudience() {
        return store.getVersion().retainTags(TagSet.ofName("audience"));
    }
}
