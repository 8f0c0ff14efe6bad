package io.orthant.server.placement.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.placement.policy.SplitPolicy.Split;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SplitTest {
    private static final long CHUNK = 1 << IdInterval.CHUNK_BITS;
    private static final long RANGE_BYTES = 160 << 20;
    private static final SplitPolicy POLICY = new SplitPolicy(RANGE_BYTES);

    private static ModelCluster createCluster(int rangeCount, long bytes) {
        ModelCluster cluster = new ModelCluster().addNodes(3, 0);
        for (int i = 0; i < rangeCount; i++) {
            cluster.addRange(bytes, "n0", "n1", "n2");
        }
        return cluster;
    }

    private static OptionalLong findSplitId(SplitReason reason, LongStream userIds, LongStream writtenIds) {
        long[] users = userIds.toArray();
        return SplitPoints.findSplitId(
                reason,
                IdInterval.ALL,
                interval -> Arrays.stream(users).filter(interval::contains).count(),
                writtenIds.toArray());
    }

    @Test
    void oversizedRangeSplitsAndAFullTailIsCutAhead() {
        ModelCluster cluster = createCluster(100, RANGE_BYTES * 3 / 4);
        cluster.ranges.get(7).bytes = RANGE_BYTES + 1;

        assertThat(POLICY.planSplits(cluster.createModel(), true))
                .containsExactly(new Split(7, SplitReason.SIZE), new Split(99, SplitReason.TAIL));
    }

    @Test
    void nodeGetsOneBalancingSplitPerTurnButEveryRequiredOne() {
        ModelCluster cluster = createCluster(4, 50 << 20);
        cluster.ranges.get(2).bytes = RANGE_BYTES + 1;
        List<Split> splits = List.of(
                new Split(0, SplitReason.SIZE),
                new Split(1, SplitReason.SIZE),
                new Split(2, SplitReason.SIZE),
                new Split(3, SplitReason.WRITES));

        assertThat(POLICY.paceSplits(cluster.createModel(), splits, 0))
                .extracting(Split::rangeId)
                .containsExactly(0L, 2L, 3L);
        assertThat(POLICY.paceSplits(cluster.createModel(), splits, 1))
                .extracting(Split::rangeId)
                .containsExactly(1L, 2L, 3L);
    }

    @Test
    void smallDataSpreadsOverTheNodesOnceItStopsGrowing() {
        assertThat(POLICY.planSplits(createCluster(1, 20 << 20).createModel(), true))
                .isEmpty();
        assertThat(POLICY.planSplits(createCluster(1, 20 << 20).createModel(), false))
                .hasSize(1);
        assertThat(POLICY.planSplits(createCluster(7, 50 << 20).createModel(), false))
                .hasSize(5);
        assertThat(POLICY.planSplits(createCluster(7, 10 << 20).createModel(), false))
                .isEmpty();
        assertThat(POLICY.planSplits(createCluster(1, 100_000).createModel(), false))
                .isEmpty();
    }

    @Test
    void writesSplitARangeOnlyIfTheyAreManyAndMoreThanOneNodesShare() {
        ModelCluster cluster = createCluster(12, 100_000);
        cluster.ranges.get(11).writeRate = 5_000;
        assertThat(POLICY.planSplits(cluster.createModel(), false)).isEmpty();

        cluster.ranges.get(11).writeRate = 30_000;
        assertThat(POLICY.planSplits(cluster.createModel(), false)).containsExactly(new Split(11, SplitReason.WRITES));

        cluster.ranges.forEach(range -> range.writeRate = 30_000);
        assertThat(POLICY.planSplits(cluster.createModel(), false)).isEmpty();
    }

    @Test
    void splitsForLoadEndAtABoundedNumberOfRanges() {
        ModelCluster cluster = createCluster(30, 2 << 20);
        cluster.ranges.get(3).writeRate = 100_000;
        cluster.ranges.get(4).bytes = 50 << 20;

        assertThat(POLICY.planSplits(cluster.createModel(), false)).isEmpty();
    }

    @Test
    void sizeSplitHalvesDenseAndHashedIds() {
        assertThat(findSplitId(SplitReason.SIZE, LongStream.range(0, 8 * CHUNK), LongStream.empty()))
                .hasValue(4 * CHUNK);
        assertThat(findSplitId(SplitReason.SIZE, LongStream.of(5, Long.MAX_VALUE), LongStream.empty()))
                .hasValue(CHUNK);
        assertThat(findSplitId(SplitReason.SIZE, LongStream.range(CHUNK, 2 * CHUNK), LongStream.empty()))
                .isEmpty();
        long[] hashedIds =
                new SplittableRandom(1).longs(1000, 0, Long.MAX_VALUE).sorted().toArray();
        assertThat(findSplitId(SplitReason.SIZE, Arrays.stream(hashedIds), LongStream.empty())
                        .orElseThrow())
                .isBetween(hashedIds[498], hashedIds[501]);
        assertThat(findSplitId(SplitReason.TAIL, Arrays.stream(hashedIds), LongStream.empty()))
                .isEmpty();
    }

    @Test
    void writeSplitHalvesTheWritesButDoesNotFollowSequentialOnes() {
        LongStream scattered = new SplittableRandom(1).longs(128, 2 * CHUNK, 4 * CHUNK);
        assertThat(findSplitId(SplitReason.WRITES, LongStream.range(0, 4 * CHUNK), scattered))
                .hasValue(3 * CHUNK);

        LongStream sequential = LongStream.range(0, 128).map(i -> 2 * CHUNK + i * 1024);
        assertThat(findSplitId(SplitReason.WRITES, LongStream.range(0, 4 * CHUNK), sequential))
                .isEmpty();

        sequential = LongStream.range(0, 128).map(i -> 8 * CHUNK + i * 1024);
        assertThat(findSplitId(SplitReason.WRITES, LongStream.range(0, 10 * CHUNK - 9), sequential))
                .hasValue(10 * CHUNK);
    }

    @Test
    void bundlesOfAnySizeAgreeOnTheImportGrid() {
        long cellBytes = POLICY.getImportRangeBytes(200);
        ImportGrid large = Objects.requireNonNull(
                ImportGrid.create(new IdInterval(16 * CHUNK + 3, 32 * CHUNK - 2), 90_000_000, cellBytes));
        ImportGrid small = Objects.requireNonNull(
                ImportGrid.create(new IdInterval(20 * CHUNK, 24 * CHUNK - 1), 22_500_000, cellBytes));

        assertThat(large.getBoundsInside(IdInterval.ALL)).containsExactly(16 * CHUNK, 24 * CHUNK, 32 * CHUNK);
        assertThat(small.getBoundsInside(IdInterval.ALL)).containsExactly(16 * CHUNK, 24 * CHUNK);
        assertThat(large.getBoundsInside(new IdInterval(20 * CHUNK, 30 * CHUNK - 1)))
                .isEmpty();
        assertThat(small.getPlannedBytes(new IdInterval(16 * CHUNK, 24 * CHUNK - 1)))
                .isEqualTo(45_000_000);
    }

    @Test
    void importGridIsBoundedForSmallSparseAndAbsurdImports() {
        assertThat(ImportGrid.create(new IdInterval(0, CHUNK), 1000, RANGE_BYTES))
                .isNull();
        assertThat(ImportGrid.create(IdInterval.ALL, 50 << 20, RANGE_BYTES)).isNull();
        ImportGrid absurd = Objects.requireNonNull(ImportGrid.create(IdInterval.ALL, Long.MAX_VALUE, RANGE_BYTES));
        assertThat(absurd.getBoundsInside(IdInterval.ALL)).hasSize(4095).allMatch(bound -> bound > 0);
    }
}
