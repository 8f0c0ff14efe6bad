package io.orthant.bitmap.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.memory.NativeHeap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A version and the edits since it give each later version of the same row epoch. */
class VersionEditsTest {
    @AutoClose
    private final NativeHeap heap = new NativeHeap(Long.MAX_VALUE);

    private final RangeStore store = RangeStore.create(heap, IdInterval.ALL);

    @Test
    void editsLeadFromAnyRecentVersionToTheCurrentOne() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        Stores.apply(store, Kind.ADD, "a", 1);
        List<RangeVersion> versions = new ArrayList<>();
        for (int step = 0; step < 300; step++) {
            if (random.nextInt(10) == 0) {
                versions.add(store.getVersion().retain());
            }
            if (random.nextInt(50) == 0) {
                Stores.finishCheckpoint(store, store.beginCheckpoint(false), 0);
            }
            Stores.apply(
                    store,
                    random.nextInt(3) == 0 ? Kind.REMOVE : Kind.ADD,
                    random.nextBoolean() ? "a" : "b",
                    random.longs(1 + random.nextInt(20), 0, 500).toArray());
        }

        for (RangeVersion old : versions) {
            Set<Long> rows = readRows(old);
            EditCursor edits = readEditsSince(old.getEditPosition());
            while (edits.next()) {
                long row = edits.getRow();
                assertThat(edits.getKind() == EditKind.ADD ? rows.add(row) : rows.remove(row))
                        .isTrue();
            }
            assertThat(rows).isEqualTo(readRows(store.getVersion()));
            old.release();
        }
        store.close();
        assertThat(heap.getUsedBytes()).isZero();
    }

    @Test
    void aSplitAndARenumberingEndTheRowEpoch() throws IOException {
        Stores.apply(store, Kind.ADD, "a", 1, 1 << 20);
        EditPosition beforeSplit = store.getVersion().getEditPosition();

        try (RangeStore right = store.splitOff(1 << 20)) {
            assertThat(readEditsSince(beforeSplit)).isNull();
            assertThat(right.getVersion().readEditsSince(beforeSplit, new int[0], 0))
                    .isNull();
        }
        EditPosition beforeRenumbering = store.getVersion().getEditPosition();
        Stores.finishCheckpoint(store, store.beginCheckpoint(true), 0);

        assertThat(readEditsSince(beforeRenumbering)).isNull();
    }

    private EditCursor readEditsSince(EditPosition position) {
        int[] tagIds = {TagKey.of("a").findId(heap.getTagDictionary())};
        return store.getVersion().readEditsSince(position, tagIds, Integer.MAX_VALUE);
    }

    private static Set<Long> readRows(RangeVersion version) {
        Set<Long> rows = new TreeSet<>();
        version.readRows(TagKey.of("a")).collectRows().forEach(rows::add);
        return rows;
    }
}
