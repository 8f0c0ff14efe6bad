package io.orthant.bitmap.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.memory.NativeHeap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EditStreamTest {
    private record Edit(int tagId, EditKind kind, int row) {}

    @AutoClose
    private final NativeHeap heap = new NativeHeap(Long.MAX_VALUE);

    private final EditStream stream = new EditStream(heap);
    private final List<Edit> history = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void returnsTheEditsOfTheSelectedTagsInOrder(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<EditPosition> positions = new ArrayList<>(List.of(stream.getPosition()));
        int maxEditCount = 5_000;
        for (int step = 0; step < 1_000; step++) {
            appendEdits(random, random.nextInt(random.nextInt(10) == 0 ? 2_000 : 20), 0, maxEditCount);
            positions.add(stream.getPosition());
            int toIndex = Math.max(0, positions.size() - 1 - random.nextInt(3));
            EditPosition to = positions.get(toIndex);
            EditPosition from = positions.get(Math.max(0, toIndex - random.nextInt(60)));
            int[] tagIds = random.ints(random.nextInt(40))
                    .map(_ -> createTagId(random))
                    .toArray();

            EditCursor cursor = stream.readEdits(from, to, tagIds, Integer.MAX_VALUE, false);

            if (cursor == null) {
                assertThat(history.size() - from.editCount()).isGreaterThan(maxEditCount);
            } else {
                assertThat(sortByTag(listEdits(cursor)))
                        .isEqualTo(sortByTag(history.subList((int) from.editCount(), (int) to.editCount()).stream()
                                .filter(edit -> Arrays.stream(tagIds).anyMatch(id -> id == edit.tagId()))
                                .toList()));
            }
        }
        assertThat(heap.getUsedBytes()).isLessThan(16L * maxEditCount);
        stream.close();
        assertThat(heap.getUsedBytes()).isZero();
    }

    @Test
    void forgetsEditsAfterTheRetention() {
        EditPosition start = stream.getPosition();
        appendEdits(new SplittableRandom(4), 2_000, 100, Long.MAX_VALUE);
        appendEdits(new SplittableRandom(5), 1, 100 + EditStream.RETENTION_SECONDS, Long.MAX_VALUE);
        assertThat(stream.readEdits(start, stream.getPosition(), new int[] {1}, 2_000, false))
                .isNotNull();

        appendEdits(new SplittableRandom(6), 1, 101 + EditStream.RETENTION_SECONDS, Long.MAX_VALUE);

        assertThat(stream.readEdits(start, stream.getPosition(), new int[] {1}, 2_000, false))
                .isNull();
    }

    @Test
    void refusesTooManyMatchesAnotherEpochAndReversedPositions() {
        EditPosition start = stream.getPosition();
        stream.appendEdits(row -> EditCursor.encodeEdit(7, EditKind.ADD, row), 10, 0, Long.MAX_VALUE);
        EditPosition end = stream.getPosition();
        int[] tagIds = {7};

        assertThat(stream.readEdits(start, end, tagIds, 10, false)).isNotNull();
        assertThat(stream.readEdits(start, end, tagIds, 9, false)).isNull();
        assertThat(stream.readEdits(end, start, tagIds, 10, false)).isNull();
        assertThat(stream.readEdits(new EditStream(heap).getPosition(), end, tagIds, 10, false))
                .isNull();
    }

    private void appendEdits(SplittableRandom random, int count, int clockSeconds, long maxEditCount) {
        long[] edits = new long[count];
        for (int index = 0; index < count; index++) {
            Edit edit = new Edit(
                    createTagId(random),
                    EditKind.values()[random.nextInt(EditKind.values().length)],
                    random.nextInt(Integer.MAX_VALUE));
            history.add(edit);
            edits[index] = EditCursor.encodeEdit(edit.tagId(), edit.kind(), edit.row());
        }
        stream.appendEdits(index -> edits[index], count, clockSeconds, maxEditCount);
    }

    /** Several of these IDs share each bucket. */
    private static int createTagId(SplittableRandom random) {
        return random.nextInt(20) + (random.nextInt(4) << 20);
    }

    private static List<Edit> listEdits(EditCursor cursor) {
        List<Edit> edits = new ArrayList<>();
        while (cursor.next()) {
            edits.add(new Edit(cursor.getTagId(), cursor.getKind(), cursor.getRow()));
        }
        return edits;
    }

    private static List<Edit> sortByTag(List<Edit> edits) {
        return edits.stream().sorted(Comparator.comparingInt(Edit::tagId)).toList();
    }
}
