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
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    void addColdTags() throws IOException {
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
        Checkpoint checkpoint = store.beginCheckpoint(false);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        new CheckpointWriter(checkpoint, new PurgeState(0, false), Channels.newChannel(output)).writeFile(List.of(), 0);
        fileContent = output.toByteArray();
        store.finishCheckpoint(checkpoint, new SegmentSource(List.of(SegmentFile.open("segment", this)), _ -> {}));
        store.evictTags(Long.MAX_VALUE);
        readByteCount = 0;
    }

    @Test
    void unionLoadsEachTagOnce() {
        checkTagsAreLoadedOnce("t0 OR t1");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void patternLoadsEachTagOnce() {
        checkTagsAreLoadedOnce("ANY(t*)");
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

    private void checkTagsAreLoadedOnce(String expression) {
        assertThat(Stores.count(store.getVersion(), expression)).isEqualTo(2L * TILE_COUNT * USERS_PER_TILE);
        assertThat((double) readByteCount / fileContent.length)
                .as("loads per tag")
                .isBetween(0.5, 2.0);
    }
}
