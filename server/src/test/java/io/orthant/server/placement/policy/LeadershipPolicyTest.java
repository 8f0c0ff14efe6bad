package io.orthant.server.placement.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.placement.policy.NodeFacts.Condition;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeadershipPolicyTest {
    private static final long RANGE_BYTES = 50_000_000;

    @ParameterizedTest
    @ValueSource(ints = {198, 200})
    void firstLoadGivesTheLeadersEqualShares(int nodeCount) {
        ModelCluster cluster = new ModelCluster().addNodes(nodeCount, 3).loadRanges(800, 500_000, 1);

        LongSummaryStatistics ledBytes = cluster.ranges.stream()
                .collect(Collectors.groupingBy(range -> range.leader, Collectors.summingLong(range -> range.bytes)))
                .values()
                .stream()
                .collect(Collectors.summarizingLong(Long::longValue));

        assertThat((double) ledBytes.getMax() / ledBytes.getAverage()).isLessThan(1.15);
    }

    @Test
    void firstLoadGivesTheNodesOfDisjointGroupsEqualShares() {
        assertThat(new ModelCluster()
                        .addNodes(198, 3)
                        .loadRanges(800, 500_000, 1)
                        .getByteImbalance())
                .isLessThan(1.15);
    }

    @Test
    void overlappingGroupsGetDifferentLeaders() {
        ModelCluster cluster = new ModelCluster().addNodes(5, 0);
        cluster.addRange(RANGE_BYTES, "n0", "n1", "n2");
        cluster.addRange(RANGE_BYTES, "n0", "n1", "n4");
        cluster.addRange(RANGE_BYTES, "n0", "n3", "n4");
        cluster.addRange(RANGE_BYTES, "n2", "n1", "n3");
        cluster.addRange(RANGE_BYTES, "n2", "n3", "n4");

        cluster.runUntilStable(LeadershipPolicy::planTransfers);

        assertThat(cluster.ranges.stream().map(range -> range.leader).distinct())
                .hasSizeGreaterThanOrEqualTo(4);
    }

    @Test
    void returningNodeLeadsOnlyOnceItAcceptsLeadershipAndIsInSync() {
        ModelCluster cluster = new ModelCluster().addNodes(5, 0);
        ModelCluster.Range range = cluster.addRange(RANGE_BYTES, "n0", "n1", "n2");
        cluster.addRange(RANGE_BYTES, "n0", "n3", "n4").laggingNodeIds = Set.of("n3", "n4");
        range.laggingNodeIds = Set.of("n2");
        cluster.nodes.put("n1", new NodeFacts("n1", "", Condition.ACTIVE, false, true, 0, 0));
        assertThat(cluster.runRound(LeadershipPolicy::planTransfers)).isEmpty();

        cluster.setCondition("n1", Condition.ACTIVE);
        cluster.runUntilStable(LeadershipPolicy::planTransfers);

        assertThat(range.leader).isEqualTo("n1");
        assertThat(cluster.copiedReplicaCount).isZero();
    }
}
