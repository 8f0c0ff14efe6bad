package io.orthant.server.replica.erasures;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamPosition;
import io.orthant.client.api.StreamSegment;
import io.orthant.server.replica.streams.StreamTable;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ErasureLogTest {
    private static final StreamChange ADVANCE =
            new StreamChange(StreamChange.Op.ADVANCE, "a", new StreamPosition(1, 30, ""), List.of());

    /** A fence has raised the offset of user 8. */
    private static final StreamTable STREAMS = StreamTable.EMPTY.withSegments(List.of(
            new StreamSegment("a", 0, 8L, new StreamPosition(1, 10, "")),
            new StreamSegment("a", 8, 9L, new StreamPosition(1, 20, "")),
            new StreamSegment("a", 9, null, new StreamPosition(1, 10, ""))));

    private final NativeHeap heap = new NativeHeap(0);
    private final RangeStore store = RangeStore.create(heap, IdInterval.ALL);
    private ErasureLog log = ErasureLog.EMPTY.applyStep(ErasureLog.Step.SET_DATA_SET, 1);

    @AfterEach
    void closeStore() {
        store.close();
        heap.close();
    }

    @Test
    void recordsWhatTheFirstFeatureVersionRecordsUntilItsStep() {
        deleteUsers(ADVANCE, 7, 8, 9);

        assertThat(log.listPending()).map(Erasure::changedOffsets).containsExactly(Map.of("a", 20L));
    }

    @Test
    void recordsEachUsersOwnOffsetAndTheSource() {
        log = ErasureLog.parseText(
                log.applyStep(ErasureLog.Step.RECORD_SOURCES, 0).toText());
        deleteUsers(ADVANCE, 7, 8, 9, 1 << 20);
        deleteUsers(null, 7);

        SortedMap<String, Long> offsets = new TreeMap<>();
        assertThat(log.listPending())
                .map(erasure -> {
                    offsets.putAll(erasure.changedOffsets());
                    return List.of(
                            erasure.getIds(), offsets.get("a"), String.valueOf(ErasureSource.findSource(offsets)));
                })
                .containsExactly(
                        List.of(IdSet.of(7), 10L, new ErasureSource("a", 1, 10, 30).toString()),
                        List.of(IdSet.of(8), 20L, new ErasureSource("a", 1, 20, 30).toString()),
                        List.of(IdSet.of(9, 1 << 20), 10L, new ErasureSource("a", 1, 10, 30).toString()),
                        List.of(IdSet.of(7), 10L, "null"));
    }

    private void deleteUsers(@Nullable StreamChange advance, long... userIds) {
        UpdateBatch batch = new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.DELETE_USERS, UpdateBatch.NO_TAG, IdSet.of(userIds))
                .build();
        log = log.withBatch(batch, store, STREAMS, advance);
    }
}
