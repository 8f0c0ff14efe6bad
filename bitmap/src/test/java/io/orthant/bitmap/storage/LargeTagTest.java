package io.orthant.bitmap.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.rows.RowSet;
import io.orthant.bitmap.segment.SegmentSource;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Tags of every encoding that span several parts of a {@link RowSet}. */
class LargeTagTest {
    private static final long ID_COUNT = (2L * RowSet.PART_TILES + 22) * IdSet.CHUNK_SIZE;

    @AutoClose
    private final NativeHeap heap = new NativeHeap(0);

    private final RangeStore store = RangeStore.create(heap, IdInterval.ALL);
    private final Map<String, IdSet> expected = new TreeMap<>();

    @Test
    void membersSurviveCheckpointsEvictionSplitAndRenumbering() throws IOException {
        // The upper half comes first, so that rows are not in the order of IDs.
        addUsers("bitset", id -> id >= ID_COUNT / 2 && id % 2 == 0);
        addUsers("bitset", id -> id < ID_COUNT / 2 && id % 14 == 0);
        addUsers("list", id -> id % 301 == 0);
        addUsers("rows", id -> id % 100_003 == 0);
        addUsers("runs", id -> (id + 500) % (1 << 18) < 1000);
        Stores.finishCheckpoint(store, store.beginCheckpoint(false), 0);
        store.saveTag("saved", compilePlan("bitset OR list"));
        expected.put("saved", IdSets.unite(expected.get("bitset"), expected.get("list")));
        Stores.finishCheckpoint(store, store.beginCheckpoint(false), 1);
        evictAndCheckTags(store);

        addUsers("saved", id -> id % 50_001 == 0);
        IdSet deletedUsers = generateIds(id -> id % 30_100 == 0);
        Stores.apply(store, Kind.DELETE_USERS, UpdateBatch.NO_TAG, deletedUsers.toArray());
        expected.replaceAll((_, members) -> IdSets.subtract(members, deletedUsers));
        Stores.finishCheckpoint(store, store.beginCheckpoint(false), 1);
        evictAndCheckTags(store);

        long splitId = ID_COUNT - 2 * IdSet.CHUNK_SIZE;
        store.splitOff(splitId).close();
        IdSet movedUsers = generateIds(id -> id >= splitId);
        expected.replaceAll((_, members) -> IdSets.subtract(members, movedUsers));
        SegmentSource source = Stores.finishCheckpoint(store, store.beginCheckpoint(true), 0);
        evictAndCheckTags(store);
        heap.setBudgetBytes(Long.MAX_VALUE);
        try (RangeStore reopened = source.loadStore(heap, store.getVersion().getInterval())) {
            checkTags(reopened);
        }
        store.close();
        assertThat(heap.getUsedBytes()).isZero();
    }

    private void addUsers(String tag, LongPredicate filter) {
        IdSet ids = generateIds(filter);
        store.apply(new UpdateBatch.Builder().append(Kind.ADD, tag, ids).build());
        expected.merge(tag, ids, IdSets::unite);
    }

    private void evictAndCheckTags(RangeStore checked) {
        // The first sweep only clears the marks of the tags that were read.
        checked.evictTags(Long.MAX_VALUE);
        checked.evictTags(Long.MAX_VALUE);
        checkTags(checked);
    }

    private void checkTags(RangeStore checked) {
        expected.forEach((tag, members) -> assertThat(Evaluator.startSelection(
                                compilePlan(tag),
                                checked.getVersion(),
                                IdInterval.ALL,
                                Long.MAX_VALUE,
                                Integer.MAX_VALUE)
                        .finish()
                        .ids())
                .as(tag)
                .isEqualTo(members));
    }

    private static Plan compilePlan(String expression) {
        return Plan.compile(ExpressionParser.parse(expression));
    }

    private static IdSet generateIds(LongPredicate filter) {
        IdSet.Builder ids = new IdSet.Builder();
        LongStream.range(0, ID_COUNT).filter(filter).forEach(ids::add);
        return ids.build();
    }
}
