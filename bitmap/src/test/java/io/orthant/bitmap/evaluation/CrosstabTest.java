package io.orthant.bitmap.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.RangeStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CrosstabTest {
    /** More than a span, and no multiple of it. */
    private static final int USER_COUNT = 5 * IdSet.CHUNK_SIZE - 1_000;

    private static final List<Integer> SIZES = List.of(12, 100);

    private final SplittableRandom random = new SplittableRandom(1);

    /** The labels are bitsets and lists of all lengths. An overlap in one tile makes the index of labels unusable there. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsEachPairOfLabelsInTheAudience(boolean hasOverlap) {
        BitSet audience = new BitSet();
        random.ints(USER_COUNT / 5, 0, USER_COUNT).forEach(audience::set);
        List<BitSet> tags = new ArrayList<>(List.of(audience));
        SIZES.forEach(size -> tags.addAll(drawLabels(size)));
        tags.get(2).clear(IdSet.CHUNK_SIZE, USER_COUNT);
        tags.getLast().clear(IdSet.CHUNK_SIZE, USER_COUNT);
        if (hasOverlap) {
            tags.get(1).set(3 * IdSet.CHUNK_SIZE, 3 * IdSet.CHUNK_SIZE + 500);
        }
        long[] expected = new long[SIZES.getFirst() * SIZES.getLast()];
        for (int cell = 0; cell < expected.length; cell++) {
            BitSet users = (BitSet) audience.clone();
            users.and(tags.get(1 + cell / SIZES.getLast()));
            users.and(tags.get(1 + SIZES.getFirst() + cell % SIZES.getLast()));
            expected[cell] = users.cardinality();
        }
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        List<Plan> plans = new ArrayList<>();
        for (BitSet tag : tags) {
            String name = "t" + plans.size();
            batch.append(
                    UpdateBatch.Kind.ADD,
                    name,
                    IdSet.of(tag.stream().asLongStream().toArray()));
            plans.add(Plan.compile(ExpressionParser.parse(name)));
        }

        try (NativeHeap heap = new NativeHeap(Long.MAX_VALUE)) {
            RangeStore store = RangeStore.create(heap, IdInterval.ALL);
            store.apply(batch.build());

            assertThat(Crosstab.startCells(plans, SIZES, null, store.getVersion(), IdInterval.ALL)
                            .finish()
                            .counts())
                    .isEqualTo(expected);
        }
    }

    /** Gives each user one label. The first labels are the largest. */
    private List<BitSet> drawLabels(int size) {
        List<BitSet> labels = Stream.generate(BitSet::new).limit(size).toList();
        IntStream.range(0, USER_COUNT)
                .forEach(user ->
                        labels.get(random.nextInt(1 + random.nextInt(size))).set(user));
        return labels;
    }
}
