package io.orthant.bitmap.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.rows.RowDictionary;
import io.orthant.bitmap.rows.RowSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.roaringbitmap.RoaringBitmap;

/** Compares long sequences of edits with a model. They fill pages and gaps, grow blocks and change encodings. */
class PageWriterTest {
    private SplittableRandom random;
    private RangeContent content;
    private TreeMap<Integer, RoaringBitmap> model;
    private int[] tagIds;

    /** The bound of a tile, or of a part of a {@link RowSet}. */
    private int center;

    private int spread;

    @Property(tries = 150, shrinking = ShrinkingMode.OFF)
    void matchesAModelLogsEachChangeAndLeavesForksUnchanged(@ForAll long seed) {
        random = new SplittableRandom(seed);
        model = new TreeMap<>();
        try (NativeHeap heap = new NativeHeap(Long.MAX_VALUE);
                TagDictionary.Pin pin = heap.getTagDictionary().pinIds()) {
            long emptyBytes = heap.getTagDictionary().getReferencedBytes();
            content = new RangeContent(heap, IdInterval.ALL, RowDictionary.create(heap, IdInterval.ALL));
            tagIds = IntStream.range(0, 1 << random.nextInt(9))
                    .map(index -> pin.provideId(("t" + index).getBytes(UTF_8)))
                    .toArray();
            center = Blocks.TILE_ROWS * (random.nextInt(3) == 0 ? RowSet.PART_TILES : 1);
            spread = 1 << random.nextInt(5, 22);
            replaceTag(tagIds[0], 16);
            for (int round = 0; round < 6; round++, spread += spread / 2) {
                content.appendEdits();
                content.log = EditLog.EMPTY;
                RangeContent fork = content.fork();
                TreeMap<Integer, RoaringBitmap> forkModel = new TreeMap<>(model);
                forkModel.replaceAll((_, rows) -> rows.clone());
                for (int step = 0; step < 40; step++) {
                    changeRandomly();
                }
                content.appendEdits();
                checkContent(content, model);
                checkContent(fork, forkModel);
                checkLog(forkModel);
                fork.release();
            }
            content.release();
            assertThat(heap.getUsedBytes()).isZero();
            assertThat(heap.getTagDictionary().getReferencedBytes()).isEqualTo(emptyBytes);
        }
    }

    private void changeRandomly() {
        int tagId = pickTag();
        switch (random.nextInt(40)) {
            case 0 -> {
                content.getWriter().dropTag(tagId);
                model.remove(tagId);
            }
            case 1 -> replaceTag(tagId, 9);
            case 2 -> {
                content.heap.evacuateRegions(Long.MAX_VALUE);
                content.directory.moveEvacuatedBlocks(0, Long.MAX_VALUE);
            }
            default -> {
                if (random.nextBoolean()) {
                    editTag(tagId);
                } else {
                    applyEditsInParallel();
                }
            }
        }
    }

    private void replaceTag(int tagId, int sizeBits) {
        RoaringBitmap rows = new RoaringBitmap();
        int runLength = random.nextInt(3) > 0 ? 1 : 1 << random.nextInt(sizeBits);
        for (int count = (1 << random.nextInt(sizeBits)) / runLength; count > 0; count--) {
            long first = generateRow(rows);
            rows.add(first, first + runLength);
        }
        content.getWriter().replaceTag(tagId, RowSet.of(toIdSet(rows)));
        model.put(tagId, rows);
    }

    private void editTag(int tagId) {
        RoaringBitmap members = model.getOrDefault(tagId, new RoaringBitmap());
        RoaringBitmap edited = new RoaringBitmap();
        for (int count = random.nextInt(random.nextInt(5) == 0 ? 400 : 4); count > 0; count--) {
            edited.add(generateRow(members));
        }
        boolean isAdd = random.nextInt(3) > 0;
        content.getWriter().editTag(tagId, toIdSet(edited), isAdd);
        if (isAdd) {
            members.or(edited);
            model.put(tagId, members);
        } else {
            members.andNot(edited);
        }
    }

    private void applyEditsInParallel() {
        int[] editedIds = IntStream.generate(this::pickTag)
                .limit(1 << random.nextInt(9))
                .sorted()
                .toArray();
        SortedEdits edits = new SortedEdits(editedIds, new int[editedIds.length], new byte[editedIds.length], null);
        List<Integer> taskBounds = new ArrayList<>();
        int removeShare = random.nextInt(1, 4);
        for (int index = 0; index < editedIds.length; index++) {
            RoaringBitmap members = model.getOrDefault(editedIds[index], new RoaringBitmap());
            edits.rows()[index] = generateRow(members);
            if (random.nextInt(5) < removeShare) {
                edits.kinds()[index] = SortedEdits.REMOVE;
                members.remove(edits.rows()[index]);
            } else {
                members.add(edits.rows()[index]);
                model.put(editedIds[index], members);
            }
            int pageNumber = editedIds[index] >>> TagDictionary.PAGE_BITS;
            if (index == 0 || pageNumber != editedIds[index - 1] >>> TagDictionary.PAGE_BITS) {
                content.directory.preparePage(pageNumber);
                taskBounds.add(index);
            }
        }
        taskBounds.add(editedIds.length);
        IntStream.range(0, taskBounds.size() - 1)
                .parallel()
                .mapToObj(task -> {
                    PageWriter writer = new PageWriter(content);
                    writer.applyEdits(edits, taskBounds.get(task), taskBounds.get(task + 1));
                    return writer;
                })
                .toList()
                .forEach(content::appendEdits);
    }

    private void checkContent(RangeContent checked, Map<Integer, RoaringBitmap> expected) {
        for (int tagId : tagIds) {
            assertThat(checked.hasTag(tagId)).isEqualTo(expected.containsKey(tagId));
            assertThat(checked.readRows(tagId).collectRows())
                    .isEqualTo(toIdSet(expected.getOrDefault(tagId, new RoaringBitmap())));
        }
    }

    /** Every logged edit must be effective, and together they must turn {@code replayed} into the model. */
    private void checkLog(Map<Integer, RoaringBitmap> replayed) {
        RoaringBitmap replacedIds = new RoaringBitmap();
        for (EditBatch batch : content.log.listBatches()) {
            for (int index = 0; index < batch.getEditCount(); index++) {
                int tagId = batch.getTagId(index);
                int row = batch.getRow(index);
                switch (replacedIds.contains(tagId) ? EditKind.REPLACED : batch.getKind(index)) {
                    case ADD -> assertThat(replayed.get(tagId).checkedAdd(row)).isTrue();
                    case REMOVE ->
                        assertThat(replayed.get(tagId).checkedRemove(row)).isTrue();
                    case CREATED ->
                        assertThat(replayed.put(tagId, new RoaringBitmap())).isNull();
                    case DROPPED -> assertThat(replayed.remove(tagId)).isNotNull();
                    case REPLACED -> replacedIds.add(tagId);
                    default -> assertThat(batch.getKind(index)).isEqualTo(EditKind.TOUCHED);
                }
            }
        }
        for (int tagId : tagIds) {
            if (!replacedIds.contains(tagId)) {
                assertThat(replayed.get(tagId)).isEqualTo(model.get(tagId));
            }
        }
    }

    /** The first tag, which is the largest, gets a large share. */
    private int pickTag() {
        return tagIds[random.nextInt(3) == 0 ? 0 : random.nextInt(tagIds.length)];
    }

    /** Even the smallest spread crosses a tile bound. */
    private int generateRow(RoaringBitmap members) {
        return !members.isEmpty() && random.nextBoolean()
                ? Math.max(0, members.select(random.nextInt(members.getCardinality())) + random.nextInt(-1, 2))
                : Math.max(0, center - spread / 2) + random.nextInt(spread);
    }

    private static IdSet toIdSet(RoaringBitmap rows) {
        return IdSet.of(rows.stream().asLongStream().toArray());
    }
}
