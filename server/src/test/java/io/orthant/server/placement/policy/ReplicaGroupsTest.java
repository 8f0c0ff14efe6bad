package io.orthant.server.placement.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.placement.policy.NodeFacts.Condition;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicaGroupsTest {
    private static void assertGrouped(ModelCluster cluster, int maxGroupCount, int zoneCount) {
        Set<String> usedNodeIds = new HashSet<>();
        assertThat(cluster.getLeadersByVoters())
                .hasSizeLessThanOrEqualTo(maxGroupCount)
                .allSatisfy((voters, leaders) -> {
                    assertThat(voters).hasSize(3);
                    assertThat(voters.stream().map(cluster::getZone).distinct()).hasSize(Math.clamp(zoneCount, 1, 3));
                    assertThat(leaders).hasSize(1);
                    usedNodeIds.addAll(voters);
                });
        assertThat(usedNodeIds).isEqualTo(cluster.nodes.keySet());
        cluster.groups = new ReplicaGroups();
        int earlierCopyCount = cluster.copiedReplicaCount;
        cluster.runUntilStable(ModelCluster::planAll);
        // Where each node is in several groups, a new controller cannot know those that hold no range.
        boolean isOverlapping = cluster.nodes.size() < 12 && cluster.nodes.size() % 3 != 0 && zoneCount != 3;
        int oneMoveCopyCount = GroupFormation.spreadsPeers(cluster.nodes.size()) ? 3 : 0;
        assertThat(cluster.copiedReplicaCount - earlierCopyCount)
                .as("copies by a new controller on %d nodes in %d zones", cluster.nodes.size(), zoneCount)
                .isLessThanOrEqualTo(isOverlapping ? cluster.ranges.size() / 5 : oneMoveCopyCount);
    }

    @Test
    void clusterThatGrowsNodeByNodeIsGroupedAtEverySize() {
        for (int zoneCount = 0; zoneCount <= 5; zoneCount++) {
            ModelCluster cluster = new ModelCluster().addNodes(3, zoneCount).loadRanges(120, 500_000, 1);
            for (int nodeCount = 4; nodeCount <= 26; nodeCount++) {
                cluster.addNodes(1, zoneCount).runUntilStable(ModelCluster::planAll);
                assertGrouped(
                        cluster, nodeCount < 24 ? nodeCount + (nodeCount < 10 ? 1 : 2) : nodeCount / 3 + 2, zoneCount);
            }
        }
    }

    @Test
    void eachOfTwelveNodesSharesRangesWithMostOthersAndADeathMovesOnlyItsReplicas() {
        ModelCluster cluster = new ModelCluster().addNodes(12, 3).loadRanges(120, 0, 7);
        cluster.runUntilStable(ModelCluster::planAll);
        assertGrouped(cluster, 12, 3);
        assertThat(cluster.nodes.keySet())
                .allSatisfy(nodeId -> assertThat(cluster.ranges.stream()
                                .filter(range -> range.voters.contains(nodeId))
                                .flatMap(range -> range.voters.stream())
                                .distinct())
                        .hasSizeGreaterThanOrEqualTo(6));

        cluster.setCondition("n3", Condition.DEAD);
        cluster.runUntilStable(ModelCluster::planAll);

        assertThat(cluster.copiedReplicaCount).isLessThanOrEqualTo(33);
    }

    @Test
    void unevenZonesUseEveryNode() {
        for (int[] zoneSizes : new int[][] {{10, 10, 5}, {7, 2, 1}, {9, 4, 4, 1}}) {
            ModelCluster cluster = new ModelCluster();
            for (int zoneIndex = 0; zoneIndex < zoneSizes.length; zoneIndex++) {
                for (int index = 0; index < zoneSizes[zoneIndex]; index++) {
                    String nodeId = "n" + cluster.nodes.size();
                    cluster.nodes.put(
                            nodeId, new NodeFacts(nodeId, "z" + zoneIndex, Condition.ACTIVE, true, true, 0, 0));
                }
            }
            cluster.loadRanges(120, 500_000, 2).runUntilStable(ModelCluster::planAll);
            int groupsPerNode = cluster.nodes.size() < 24 ? 3 : 1;
            assertGrouped(
                    cluster, groupsPerNode * Arrays.stream(zoneSizes).max().orElseThrow(), 3);
        }
    }

    @Test
    void firstLoadSeparatesAdjacentRangesAndSpreadsLeadersOverZones() {
        ModelCluster cluster = new ModelCluster().addNodes(18, 3).loadRanges(72, 500_000, 3);

        assertThat(IntStream.range(1, 72))
                .noneMatch(index -> cluster.ranges.get(index).voters.equals(cluster.ranges.get(index - 1).voters));
        assertThat(cluster.ranges.stream()
                        .map(range -> cluster.getZone(range.leader))
                        .distinct())
                .hasSize(3);
    }

    @Test
    void scatteredReplicasRegroup() {
        ModelCluster cluster = new ModelCluster().addNodes(200, 3);
        SplittableRandom random = new SplittableRandom(4);
        for (int index = 0; index < 800; index++) {
            cluster.addRange(
                    45_000_000,
                    IntStream.range(0, 3)
                            .mapToObj(zoneIndex -> "n" + (3 * random.nextInt(66) + zoneIndex))
                            .toArray(String[]::new));
        }

        cluster.runUntilStable(ModelCluster::planAll);

        assertGrouped(cluster, 67, 3);
        assertThat(cluster.copiedReplicaCount).as("copies of 2,400 replicas").isLessThan(1800);
        assertThat(cluster.getByteImbalance()).isLessThan(1.4);
    }

    @Test
    void repairUsesSeveralTargetsAndAReplacementNodeCompletesTheGroup() {
        ModelCluster cluster = new ModelCluster().addNodes(30, 3).loadRanges(120, 0, 5);
        List<ModelCluster.Range> affected = cluster.ranges.stream()
                .filter(range -> range.voters.contains("n3"))
                .toList();

        cluster.setCondition("n3", Condition.DEAD);
        cluster.runUntilStable(ModelCluster::planAll);

        assertThat(affected.stream().map(range -> Set.copyOf(range.voters)).distinct())
                .hasSizeBetween(3, 6);
        assertThat(cluster.copiedReplicaCount).isLessThanOrEqualTo(affected.size() + 1);

        cluster.addNodes(1, 3).runUntilStable(ModelCluster::planAll);
        cluster.nodes.remove("n3");

        assertGrouped(cluster, 10, 3);
        assertThat(affected).allMatch(range -> range.voters.contains("n30"));
    }

    @Test
    void lossAndReturnOfAZoneEachCopyEveryRangeOnceAndFewAtATime() {
        ModelCluster cluster = new ModelCluster().addNodes(198, 3).loadRanges(800, 0, 6);
        List<String> lostNodeIds =
                IntStream.range(0, 66).mapToObj(index -> "n" + 3 * index).toList();

        lostNodeIds.forEach(nodeId -> cluster.setCondition(nodeId, Condition.DEAD));
        assertThat(cluster.runRound(ModelCluster::planAll)).hasSizeBetween(10, 17);
        cluster.runUntilStable(ModelCluster::planAll);
        assertThat(cluster.copiedReplicaCount).isEqualTo(800);

        lostNodeIds.forEach(nodeId -> cluster.setCondition(nodeId, Condition.ACTIVE));
        cluster.runUntilStable(ModelCluster::planAll);
        assertThat(cluster.copiedReplicaCount).isLessThan(1650);
        assertGrouped(cluster, 66, 3);
    }

    @Test
    void everyStepOfAMoveBetweenGroupsSpansThreeZones() {
        Assignment move = new Assignment(0, List.of("a2", "b2", "c2"), "a2", Assignment.Reason.REGROUP);
        List<String> voters = List.of("a1", "c1", "b1");
        for (int step = 0; step < 3; step++) {
            assertThat(voters).contains("a1");
            voters = move.selectNextVoters(voters, "a1", nodeId -> nodeId.substring(0, 1));
            assertThat(voters).extracting(nodeId -> nodeId.charAt(0)).containsExactlyInAnyOrder('a', 'b', 'c');
        }
        assertThat(voters).isEqualTo(move.voterNodeIds());
    }
}
