package io.orthant.server.placement.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.placement.policy.NodeFacts.Condition;
import io.orthant.server.placement.policy.RangeFacts.Mobility;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BalancingTest {
    private static final long RANGE_BYTES = 50_000_000;

    @Test
    void firstLoadIsBalancedWithFewPeersAndNeedsFewMovesAfterwards() {
        ModelCluster cluster = new ModelCluster().addNodes(200, 3).loadRanges(800, 500_000, 1);

        assertThat(cluster.getLeaderImbalance()).isLessThan(1.15);
        assertThat(cluster.getMeanPeerCount()).isBetween(4.0, 9.0);
        assertThat(cluster.ranges)
                .allSatisfy(range ->
                        assertThat(range.voters.stream().map(cluster::getZone)).doesNotHaveDuplicates());
        cluster.runUntilStable(ModelCluster::planAll);
        assertThat(cluster.copiedReplicaCount).isLessThan(50);
    }

    @Test
    void equalRangesDoNotFormDisjointTriples() {
        ModelCluster cluster = new ModelCluster().addNodes(9, 0);
        for (int i = 0; i < 66; i++) {
            cluster.addRange(RANGE_BYTES, "n0", "n1", "n2").mobility = Mobility.UNPLACED;
            cluster.runUntilStable(FirstPlacementPolicy::planPlacements);
        }

        cluster.setCondition("n5", Condition.DOWN);
        cluster.runUntilStable(LeaderBalancer::planTransfers);

        assertThat(cluster.getLeaderImbalance()).isLessThan(1.15);
    }

    @Test
    void addedNodesTakeTheirShare() {
        ModelCluster cluster =
                new ModelCluster().addNodes(6, 0).loadRanges(72, 500_000, 2).addNodes(6, 0);

        cluster.runUntilStable(ModelCluster::planAll);

        assertThat(cluster.getByteImbalance()).isLessThan(1.25);
        assertThat(cluster.getWriteImbalance()).isLessThan(1.4);
        assertThat(cluster.getLeaderImbalance()).isLessThan(1.2);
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
    void leadersFollowMeasuredCostWhereItDiffersFromSize() {
        ModelCluster cluster = new ModelCluster().addNodes(3, 0);
        for (int i = 0; i < 12; i++) {
            ModelCluster.Range range = cluster.addRange(RANGE_BYTES, "n0", "n1", "n2");
            range.leader = "n" + i / 4;
            range.evaluationCores = i < 3 ? 1 : 0.01;
        }

        cluster.runUntilStable(LeaderBalancer::planTransfers);

        assertThat(cluster.ranges.subList(0, 3))
                .extracting(range -> range.leader)
                .doesNotHaveDuplicates();
    }

    @Test
    void leadershipPassesAlongAChainToANodeThatIsNoFollower() {
        ModelCluster cluster = new ModelCluster().addNodes(4, 0);
        cluster.addRange(RANGE_BYTES, "n0", "n1", "n2");
        cluster.addRange(RANGE_BYTES, "n0", "n1", "n2");
        cluster.addRange(RANGE_BYTES, "n1", "n2", "n3");
        cluster.addRange(RANGE_BYTES, "n2", "n0", "n1");

        cluster.runUntilStable(LeaderBalancer::planTransfers);

        assertThat(cluster.ranges).extracting(range -> range.leader).containsExactlyInAnyOrder("n0", "n1", "n2", "n3");
    }

    @Test
    void returningNodeGetsLeadersGraduallyAndOnlyOnceItAcceptsThem() {
        ModelCluster cluster = new ModelCluster().addNodes(9, 0).loadRanges(72, 0, 4);
        cluster.setCondition("n5", Condition.DOWN);
        cluster.runUntilStable(ModelCluster::planAll);
        cluster.nodes.put("n5", new NodeFacts("n5", "", Condition.ACTIVE, false, 0));
        cluster.runUntilStable(ModelCluster::planAll);
        assertThat(cluster.ranges).noneMatch(range -> range.leader.equals("n5"));

        cluster.setCondition("n5", Condition.ACTIVE);
        cluster.runRound(ModelCluster::planAll);
        assertThat(cluster.ranges)
                .filteredOn(range -> range.leader.equals("n5"))
                .hasSize(1);
        cluster.runUntilStable(ModelCluster::planAll);

        assertThat(cluster.getLeaderImbalance()).isLessThan(1.15);
        assertThat(cluster.copiedReplicaCount).isZero();
    }

    @Test
    void pinnedAndLaggingRangesDoNotMove() {
        ModelCluster cluster = new ModelCluster().addNodes(6, 0);
        for (int i = 0; i < 4; i++) {
            cluster.addRange(RANGE_BYTES, "n0", "n1", "n2").mobility = Mobility.PINNED;
            cluster.addRange(RANGE_BYTES, "n0", "n1", "n2").laggingNodeIds = Set.of("n2");
        }

        assertThat(cluster.runRound(ReplicaBalancer::planMoves)).isEmpty();
    }
}
