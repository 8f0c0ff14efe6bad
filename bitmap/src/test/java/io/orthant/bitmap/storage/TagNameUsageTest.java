package io.orthant.bitmap.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.memory.NativeHeap;
import org.junit.jupiter.api.Test;

class TagNameUsageTest {
    @Test
    void dropThatNoCheckpointWouldPurgeFreesItsReferences() {
        try (RangeStore store = RangeStore.create(new NativeHeap(Long.MAX_VALUE), IdInterval.ALL)) {
            updateTags(store, UpdateBatch.Kind.CLEAR, 500);
            long fullBytes = TagNameUsage.getReferenceBytes(store.getVersion());

            updateTags(store, UpdateBatch.Kind.DROP, 300);
            assertThat(TagNameUsage.getReferenceBytes(store.getVersion()))
                    .isEqualTo(fullBytes - 300 * TagNameUsage.REFERENCE_BYTES);

            updateTags(store, UpdateBatch.Kind.CLEAR, 300);
            assertThat(TagNameUsage.getReferenceBytes(store.getVersion())).isEqualTo(fullBytes);
        }
    }

    private static void updateTags(RangeStore store, UpdateBatch.Kind kind, int tagCount) {
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        for (int index = 0; index < tagCount; index++) {
            batch.append(kind, "t" + index, IdSet.of());
        }
        store.apply(batch.build());
    }
}
