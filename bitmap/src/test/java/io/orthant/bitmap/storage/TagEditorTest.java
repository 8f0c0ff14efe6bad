package io.orthant.bitmap.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.rows.RowSet;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.roaringbitmap.RoaringBitmap;

class TagEditorTest {
    /** The bound of a tile, or of a part of a {@link RowSet}. */
    private int center;

    /** Long sequences of small edits fill tails, grow blocks and change encodings. */
    @Property(tries = 200, shrinking = ShrinkingMode.OFF)
    void matchesBitmapAndLeavesForksUnchanged(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        try (NativeHeap heap = new NativeHeap(Long.MAX_VALUE)) {
            TagKey key = TagKey.of("edited");
            TagDirectory directory = new TagDirectory(heap);
            TagEditor editor = new TagEditor(heap);
            RoaringBitmap expected = new RoaringBitmap();
            center = Blocks.TILE_ROWS * (random.nextInt(3) == 0 ? RowSet.PART_TILES : 1);
            int spread = 1 << random.nextInt(5, 22);
            int runLength = random.nextBoolean() ? 1 : 1 << random.nextInt(15);
            for (int count = (1 << random.nextInt(15)) / runLength; count > 0; count--) {
                long first = generateRow(random, spread);
                expected.add(first, first + runLength);
            }
            editor.replaceRows(directory.provideEntry(key), RowSet.of(toIdSet(expected)));
            for (int round = 0; round < 8; round++, spread += spread / 2) {
                TagDirectory fork = directory.fork();
                IdSet forkedRows = toIdSet(expected);
                for (int step = 0; step < 60; step++) {
                    editRandomly(editor, directory.provideEntry(key), expected, random, spread);
                }
                assertThat(Entries.readRows(directory.findEntry(key)).collectRows())
                        .isEqualTo(toIdSet(expected));
                assertThat(Entries.readRows(fork.findEntry(key)).collectRows()).isEqualTo(forkedRows);
                fork.release();
            }
            directory.release();
            assertThat(heap.getUsedBytes()).isZero();
        }
    }

    private void editRandomly(
            TagEditor editor, long entry, RoaringBitmap expected, SplittableRandom random, int spread) {
        RoaringBitmap edited = new RoaringBitmap();
        for (int count = random.nextInt(10) == 0 ? random.nextInt(1, 200) : 2; count > 0; count--) {
            boolean isNearMember = !expected.isEmpty() && random.nextBoolean();
            edited.add(
                    isNearMember
                            ? Math.max(
                                    0,
                                    expected.select(random.nextInt(expected.getCardinality())) + random.nextInt(-1, 2))
                            : generateRow(random, spread));
        }
        boolean isAdd = random.nextInt(3) > 0;
        IdSet rows = toIdSet(edited);
        editor.editRows(
                entry, rows::openCursor, rows.getCardinality(), BlockCodec.countTiles(rows.openCursor()), isAdd);
        if (isAdd) {
            expected.or(edited);
        } else {
            expected.andNot(edited);
        }
    }

    /** Even the smallest spread crosses a tile bound. */
    private int generateRow(SplittableRandom random, int spread) {
        return Math.max(0, center - spread / 2) + random.nextInt(spread);
    }

    private static IdSet toIdSet(RoaringBitmap rows) {
        return IdSet.of(rows.stream().asLongStream().toArray());
    }
}
