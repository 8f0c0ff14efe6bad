package io.orthant.server.placement.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.placement.policy.NodeFacts.Condition;
import io.orthant.server.placement.policy.RangeFacts.Mobility;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RepairPolicyTest {
    @Test
    void replacesADeadNodeInItsZoneButNotOneThatIsOnlyDown() {
        ModelCluster cluster = new ModelCluster().addNodes(6, 3);
        ModelCluster.Range range = cluster.addRange(0, "n0", "n1", "n2");
        cluster.setCondition("n2", Condition.DOWN);
        assertThat(cluster.runRound(RepairPolicy::planRepairs)).isEmpty();

        cluster.setCondition("n2", Condition.DEAD);
        cluster.runUntilStable(RepairPolicy::planRepairs);

        assertThat(range.voters).containsExactlyInAnyOrder("n0", "n1", "n5");
    }

    @Test
    void keepsADeadVoterForWhichNoNodeIsLeft() {
        ModelCluster cluster = new ModelCluster().addNodes(3, 0);
        cluster.addRange(0, "n0", "n1", "n2");
        cluster.setCondition("n2", Condition.DEAD);

        assertThat(cluster.runRound(RepairPolicy::planRepairs)).isEmpty();
    }

    @Test
    void replacesNothingWhileMostNodesSeemDead() {
        ModelCluster cluster = new ModelCluster().addNodes(7, 0);
        cluster.addRange(0, "n0", "n1", "n3");
        List.of("n3", "n4", "n5", "n6").forEach(nodeId -> cluster.setCondition(nodeId, Condition.DEAD));

        assertThat(cluster.runRound(RepairPolicy::planRepairs)).isEmpty();
    }

    @Test
    void survivesTheLossOfAZoneAndUsesItAgainWhenItReturns() {
        ModelCluster cluster = new ModelCluster().addNodes(30, 3).loadRanges(120, 0, 1);
        List<String> lostNodeIds = cluster.nodes.keySet().stream()
                .filter(id -> cluster.getZone(id).equals("z2"))
                .toList();

        lostNodeIds.forEach(nodeId -> cluster.setCondition(nodeId, Condition.DEAD));
        cluster.runUntilStable(ModelCluster::planAll);
        assertThat(cluster.ranges)
                .allSatisfy(range -> assertThat(range.voters).hasSize(3).doesNotContainAnyElementsOf(lostNodeIds));

        lostNodeIds.forEach(nodeId -> cluster.setCondition(nodeId, Condition.ACTIVE));
        cluster.runUntilStable(ModelCluster::planAll);
        assertThat(cluster.ranges)
                .allSatisfy(range -> assertThat(range.voters.stream().map(cluster::getZone))
                        .hasSize(3)
                        .doesNotHaveDuplicates());
    }

    @Test
    void fiveLeadersRepairMoreThanFiveRangesOfALostZoneAtOnce() {
        ModelCluster cluster = new ModelCluster().addNodes(15, 3).loadRanges(60, 0, 1);
        cluster.runUntilStable(ModelCluster::planAll);
        List.copyOf(cluster.nodes.keySet()).stream()
                .filter(nodeId -> cluster.getZone(nodeId).equals("z2"))
                .forEach(nodeId -> cluster.setCondition(nodeId, Condition.DEAD));

        assertThat(cluster.runRound(RepairPolicy::planRepairs)).hasSizeBetween(6, 8);
    }

    @Test
    void finishesInterruptedMoves() {
        ModelCluster cluster = new ModelCluster().addNodes(4, 0);
        cluster.addRange(0, "n0", "n1", "n2", "n3").laggingNodeIds = Set.of("n1");
        cluster.addRange(0, "n0", "n1", "n2").mobility = Mobility.INTERRUPTED;

        assertThat(cluster.runRound(RepairPolicy::planRepairs))
                .extracting(Assignment::voterNodeIds)
                .containsExactly(List.of("n0", "n2", "n3"), List.of("n0", "n1", "n2"));
    }

    @Test
    void boundsTheConcurrentMovesOfANode() {
        ModelCluster cluster = new ModelCluster().addNodes(4, 0);
        for (int i = 0; i < 10; i++) {
            cluster.addRange(100_000_000, "n" + i % 2, "n" + (1 - i % 2), "n2");
        }
        cluster.setCondition("n2", Condition.DRAINING);

        assertThat(cluster.runRound(RepairPolicy::planRepairs)).hasSize(2);
    }
}
