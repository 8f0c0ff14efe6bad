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
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class CrosstabTest {
    /** More than a span, and no multiple of it. */
    private static final int USER_COUNT = 5 * IdSet.CHUNK_SIZE - 1_000;

    private final SplittableRandom random = new SplittableRandom(1);

    /** The sizes cover partial and whole blocks of an index of labels, a second part, and each position of the indexed dimension. */
    static Stream<Arguments> listCases() {
        return Stream.of(
                        List.of(12, 100),
                        List.of(70, 64),
                        List.of(248, 249),
                        List.of(300, 270),
                        List.of(9, 3, 20),
                        List.of(2, 16, 30),
                        List.of(40, 4, 7))
                .flatMap(sizes -> IntStream.of(0, 1, 2, 4, 7)
                        .filter(mask -> mask != 4 || sizes.size() > 2)
                        .mapToObj(mask -> Arguments.of(sizes, mask)));
    }

    /** The labels are bitsets and lists of all lengths. An overlap in the audience makes the index of labels unusable in its span. */
    @ParameterizedTest
    @MethodSource("listCases")
    void countsEachCombinationOfLabelsInTheAudience(List<Integer> sizes, int overlappingDimensionMask) {
        BitSet audience = new BitSet();
        random.ints(USER_COUNT / 5, 0, USER_COUNT).forEach(audience::set);
        List<List<BitSet>> dimensions = sizes.stream().map(this::drawLabels).toList();
        for (int dimension = 0; dimension < dimensions.size(); dimension++) {
            List<BitSet> labels = dimensions.get(dimension);
            labels.get(1).clear(IdSet.CHUNK_SIZE, USER_COUNT);
            labels.getLast().clear(IdSet.CHUNK_SIZE, USER_COUNT);
            if ((overlappingDimensionMask >> dimension & 1) != 0) {
                labels.getFirst().set(audience.nextClearBit(0));
                labels.getLast().set(audience.nextClearBit(0));
                labels.getFirst().set(3 * IdSet.CHUNK_SIZE, 3 * IdSet.CHUNK_SIZE + 500);
                int row = audience.previousSetBit(USER_COUNT);
                labels.get(random.nextInt(labels.size())).set(row);
            }
        }
        long[] expected = new long[sizes.stream().reduce(1, Math::multiplyExact)];
        audience.stream().forEach(user -> addUser(expected, user, dimensions, 0));
        List<BitSet> tags = new ArrayList<>(List.of(audience));
        dimensions.forEach(tags::addAll);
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

            assertThat(Crosstab.startCells(plans, sizes, null, store.getVersion(), IdInterval.ALL)
                            .finish()
                            .counts())
                    .isEqualTo(expected);
        }
    }

    private static void addUser(long[] counts, int user, List<List<BitSet>> dimensions, int outerCell) {
        if (dimensions.isEmpty()) {
            counts[outerCell]++;
            return;
        }
        List<BitSet> labels = dimensions.getFirst();
        for (int label = 0; label < labels.size(); label++) {
            if (labels.get(label).get(user)) {
                addUser(counts, user, dimensions.subList(1, dimensions.size()), outerCell * labels.size() + label);
            }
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
