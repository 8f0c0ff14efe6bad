package io.orthant.server.placement.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.placement.policy.NodeFacts.Condition;
import io.orthant.server.placement.policy.RangeFacts.Mobility;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BalancingTest {
    private static final long RANGE_BYTES = 50_000_000;

    @Test
    void firstLoadIsBalancedWithFewPeersAndNeedsFewMovesAfterwards() {
        ModelCluster cluster = new ModelCluster().addNodes(200, 3).loadRanges(800, 500_000, 1);

        assertThat(cluster.getByteImbalance())
                .as("the node that is in two groups")
                .isLessThan(1.4);
        assertThat(cluster.getMeanPeerCount()).isLessThan(2.1);
        assertThat(cluster.ranges)
                .allSatisfy(range ->
                        assertThat(range.voters.stream().map(cluster::getZone)).doesNotHaveDuplicates());
        cluster.runUntilStable(ModelCluster::planAll);
        assertThat(cluster.copiedReplicaCount).isLessThan(50);
    }

    @Test
    void addedNodesTakeTheirShare() {
        ModelCluster cluster =
                new ModelCluster().addNodes(6, 0).loadRanges(72, 500_000, 2).addNodes(6, 0);

        cluster.runUntilStable(ModelCluster::planAll);

        assertThat(cluster.getByteImbalance()).isLessThan(1.25);
        assertThat(cluster.getWriteImbalance()).isLessThan(1.4);
        assertThat(cluster.getLeadersByVoters().values())
                .hasSizeBetween(4, 12)
                .allMatch(leaders -> leaders.size() == 1);
        assertThat(cluster.copiedReplicaCount).as("the minimum is 108").isLessThan(135);
    }

    @Test
    void noisyMeasurementsSplitAndMoveNothing() {
        ModelCluster cluster = new ModelCluster().addNodes(9, 0).loadRanges(68, 500_000, 3);
        cluster.runUntilStable(ModelCluster::planAll);
        SplittableRandom random = new SplittableRandom(3);

        for (int round = 0; round < 100; round++) {
            cluster.ranges.forEach(range -> range.evaluationCores = range.bytes / 2e8 * random.nextDouble(0.5, 4));
            assertThat(new SplitPolicy(160 << 20).planSplits(cluster.createModel(), false))
                    .isEmpty();
            assertThat(cluster.runRound(ModelCluster::planAll)).isEmpty();
        }
    }

    @Test
    void rangesOnWhichQueriesConcentrateSpreadOverGroups() {
        ModelCluster cluster = new ModelCluster().addNodes(9, 3).loadRanges(36, 0, 5);
        List<String> voters = cluster.ranges.getFirst().voters;
        List<ModelCluster.Range> hotRanges = cluster.ranges.stream()
                .filter(range -> range.voters.equals(voters))
                .limit(3)
                .toList();
        cluster.ranges.forEach(range -> range.evaluationCores = hotRanges.contains(range) ? 1 : 0.01);

        cluster.runUntilStable(ModelCluster::planAll);

        assertThat(hotRanges).extracting(range -> range.voters).doesNotHaveDuplicates();
    }

    @Test
    void leadershipGathersOnOneMemberAfterAFailureAndStaysThere() {
        ModelCluster cluster = new ModelCluster().addNodes(3, 3).loadRanges(12, 0, 4);
        cluster.setCondition("n0", Condition.DOWN);
        cluster.ranges.forEach(range -> range.leader = range.rangeId < 5 ? "n1" : "n2");
        cluster.runUntilStable(ModelCluster::planAll);
        cluster.setCondition("n0", Condition.ACTIVE);
        cluster.runUntilStable(ModelCluster::planAll);

        assertThat(cluster.ranges).allMatch(range -> range.leader.equals("n2"));
        assertThat(cluster.transferCount).isEqualTo(5);
    }

    @Test
    void pinnedAndLaggingRangesDoNotMove() {
        ModelCluster cluster = new ModelCluster().addNodes(6, 0);
        for (int i = 0; i < 4; i++) {
            cluster.addRange(RANGE_BYTES, "n0", "n1", "n2").mobility = Mobility.PINNED;
            cluster.addRange(RANGE_BYTES, "n0", "n1", "n2").laggingNodeIds = Set.of("n2");
        }

        assertThat(cluster.runRound(GroupBalancer::planMoves)).isEmpty();
    }
}
