package io.orthant.bitmap.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.rows.RowSet;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GappedListsTest {
    @ParameterizedTest
    @CsvSource({"200, 3000, 200", "8, 6000, 8", "40, 20000, 3", "40, 2000, 60"})
    void followsAModelWithLittleFreeSpace(int tileCount, int memberCount, int editedTileCount) {
        SplittableRandom random = new SplittableRandom(tileCount);
        TreeSet<Long> model = new TreeSet<>();
        random.longs(memberCount, 0, (long) tileCount * Blocks.TILE_ROWS).forEach(model::add);
        try (NativeHeap heap = new NativeHeap(Long.MAX_VALUE)) {
            TagEditor editor = new TagEditor(heap);
            long handle = BlockCodec.encode(heap, RowSet.of(IdSet.of(toArray(model))));
            for (int editIndex = 1; editIndex <= 3000; editIndex++) {
                long row = random.nextLong((long) editedTileCount * Blocks.TILE_ROWS);
                boolean isAdd = random.nextInt(4) > 0;
                row = isAdd ? row : Objects.requireNonNullElse(model.ceiling(row), row);
                long edited = editor.editRow(handle, (int) row, isAdd);
                assertThat(edited != TagEditor.UNCHANGED).isEqualTo(isAdd ? model.add(row) : model.remove(row));
                handle = edited == TagEditor.UNCHANGED ? handle : edited;
                if (editIndex % 100 == 0) {
                    assertThat(BlockCodec.decode(handle).collectRows().toArray())
                            .isEqualTo(toArray(model));
                }
            }
            assertThat(Blocks.getEncoding(handle)).isEqualTo(Blocks.GAPPED_LIST);
            long packedBytes = Blocks.computeBytes(Blocks.LIST, Blocks.getTileCount(handle), model.size());
            assertThat(heap.getUsedBytes()).isLessThan(packedBytes * 108 / 100 + 4L * Blocks.getTileCount(handle));
        }
    }

    private static long[] toArray(Set<Long> rows) {
        return rows.stream().mapToLong(Long::longValue).toArray();
    }
}
