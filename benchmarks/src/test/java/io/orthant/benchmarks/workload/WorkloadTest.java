package io.orthant.benchmarks.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class WorkloadTest {
    private final Dataset dataset = new Dataset(7, 200L << 16, 1_000, 5);
    private final DataGenerator data = new DataGenerator(dataset);
    private final char[] scratch = new char[Dataset.CHUNK_SIZE];

    @Test
    void tagsHaveTheSpecifiedDensity() {
        int hotChunk = dataset.getFirstHotChunk();
        for (int rank : new int[] {1, 10, 11, 20, 39, 41, 79, 333, 999}) {
            double perChunk = dataset.getDensity(rank) * Dataset.CHUNK_SIZE;
            var tolerance = withinPercentage(Dataset.isClustered(rank) ? 20 : 4);
            RoaringBitmap cold = data.generateBitmap(rank, 0, hotChunk, scratch);
            RoaringBitmap hot = data.generateBitmap(rank, hotChunk, 200, scratch);
            assertThat(cold.validate() && hot.validate()).isTrue();
            assertThat((double) cold.getCardinality()).isCloseTo(perChunk * hotChunk, tolerance);
            assertThat((double) hot.getCardinality()).isCloseTo(2 * perChunk * (200 - hotChunk), tolerance);
        }
    }

    @Test
    void valuesWordsAndBitmapsAgree() {
        long[] words = new long[Dataset.CHUNK_WORDS];
        for (int chunk : new int[] {0, 199, 200}) {
            for (int rank = 1; rank <= 200; rank++) {
                int[] expected = data.generateBitmap(rank, chunk, chunk + 1, scratch).stream()
                        .map(userId -> userId & 0xFFFF)
                        .toArray();
                data.generateWords(rank, chunk, words, scratch);
                assertThat(Arrays.equals(BitSet.valueOf(words).stream().toArray(), expected))
                        .isTrue();
                int count = data.generateValues(rank, chunk, scratch);
                int[] values =
                        IntStream.range(0, count).map(index -> scratch[index]).toArray();
                assertThat(Arrays.equals(values, expected)).isTrue();
            }
        }
    }

    @Test
    void updatesRemovePresentPairsAndCommute() {
        UpdateGenerator updates = new UpdateGenerator(data);
        Map<List<Long>, Boolean> operations = new HashMap<>();
        int removeCount = 0;
        int hotCount = 0;
        for (int request = 0; request < 4; request++) {
            UpdatePairs pairs = updates.generateRequest(request);
            for (int index = 0; index < pairs.getPairCount(); index++) {
                int rank = pairs.ranks()[index];
                long userId = pairs.userIds()[index];
                int chunk = (int) (userId >> 16);
                boolean isRemove = pairs.isRemove()[index];
                assertThat(operations.computeIfAbsent(List.of((long) rank, userId), key -> isRemove))
                        .isEqualTo(isRemove);
                hotCount += chunk >= dataset.getFirstHotChunk() ? 1 : 0;
                if (isRemove) {
                    removeCount++;
                    assertThat(data.generateBitmap(rank, chunk, chunk + 1, scratch)
                                    .contains((int) userId))
                            .isTrue();
                }
            }
        }
        assertThat(removeCount).isCloseTo(4_000, withinPercentage(5));
        assertThat(hotCount).isCloseTo(12_000, withinPercentage(3));
    }

    @Test
    void queriesHaveDistinctTagsInTheFourShapes() {
        QueryGenerator queries = new QueryGenerator(3, 1_000);
        Set<Integer> operandCounts = new HashSet<>();
        for (int index = 0; index < 200; index++) {
            int[] ranks = queries.generateQuery(index).listRanks();
            assertThat(ranks).doesNotHaveDuplicates();
            operandCounts.add(ranks.length);
        }
        assertThat(operandCounts).containsExactlyInAnyOrder(3, 10, 20);
        assertThat(new Query(new int[][] {{1, 2}, {3}}, new int[] {4}).toExpression())
                .isEqualTo("(t1 OR t2) AND t3 AND NOT t4");
    }
}
