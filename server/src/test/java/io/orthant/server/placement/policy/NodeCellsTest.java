package io.orthant.server.placement.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.placement.policy.NodeFacts.Condition;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeCellsTest {
    private static NodeCells createCells(ModelCluster cluster) {
        return new NodeCells(
                List.copyOf(cluster.nodes.values()), NodeFacts::nodeId, NodeFacts::zone, NodeCells.DEFAULT_MIN_SIZE);
    }

    private static double getSingleCellShare(ModelCluster cluster) {
        NodeCells cells = createCells(cluster);
        return (double) cluster.ranges.stream()
                        .filter(range -> range.voters.stream()
                                        .map(cells::getCellIndex)
                                        .distinct()
                                        .count()
                                == 1)
                        .count()
                / cluster.ranges.size();
    }

    @ParameterizedTest
    @CsvSource({"1, 3, 1", "23, 3, 1", "24, 0, 2", "200, 3, 14", "200, 40, 14", "1000, 3, 31"})
    void everyNodeIsInOneCellOfAboutEqualSize(int nodeCount, int zoneCount, int expectedCellCount) {
        ModelCluster cluster = new ModelCluster().addNodes(nodeCount, zoneCount);

        List<List<String>> cells = createCells(cluster).getCells();

        assertThat(cells).hasSize(expectedCellCount);
        assertThat(cells.stream().flatMap(List::stream)).containsExactlyInAnyOrderElementsOf(cluster.nodes.keySet());
        assertThat(cells)
                .allSatisfy(cell ->
                        assertThat(cell.size() - nodeCount / expectedCellCount).isBetween(-3, 3));
    }

    @Test
    void removingANodeChangesTheCellOfFewOthers() {
        ModelCluster cluster = new ModelCluster().addNodes(200, 3);
        NodeCells before = createCells(cluster);

        cluster.nodes.remove("n10");
        NodeCells after = createCells(cluster);

        assertThat(cluster.nodes.keySet())
                .filteredOn(nodeId -> before.getCellIndex(nodeId) != after.getCellIndex(nodeId))
                .hasSizeLessThan(20);
    }

    @ParameterizedTest
    @CsvSource({"36, 150", "200, 800", "1000, 1600"})
    void rangesStayInOneCellThroughBalancingAndRepair(int nodeCount, int rangeCount) {
        ModelCluster cluster = new ModelCluster().addNodes(nodeCount, 3).loadRanges(rangeCount, 500_000, 1);
        cluster.runUntilStable(ModelCluster::planAll);
        cluster.setCondition("n7", Condition.DEAD);
        cluster.runUntilStable(ModelCluster::planAll);

        assertThat(getSingleCellShare(cluster)).isGreaterThan(0.9);
        assertThat(cluster.getByteImbalance()).isLessThan(1.35);
    }

    @Test
    void rangesStayInOneCellThroughTheRepairOfAZone() {
        ModelCluster cluster = new ModelCluster().addNodes(200, 3).loadRanges(800, 500_000, 1);
        for (int index = 2; index < 200; index += 3) {
            cluster.setCondition("n" + index, Condition.DEAD);
        }
        cluster.runUntilStable(ModelCluster::planAll);

        assertThat(getSingleCellShare(cluster)).isGreaterThan(0.9);
        assertThat(cluster.getByteImbalance()).isLessThan(1.35);
    }

    @Test
    void rolesOfACellShareTheirZoneButNoCandidate() {
        ModelCluster cluster = new ModelCluster().addNodes(201, 3);
        NodeCells cells = createCells(cluster);
        List<String> allCandidates = new ArrayList<>();
        for (CellRole role : EnumSet.complementOf(EnumSet.of(CellRole.DIRECTORY_SOURCE))) {
            List<String> usualZones = new ArrayList<>();
            for (int cellIndex = 0; cellIndex < cells.getCells().size(); cellIndex++) {
                List<String> candidates =
                        role.listCandidates(cells, cellIndex).subList(0, CellRole.OWN_CANDIDATE_COUNT);
                assertThat(candidates).map(cluster::getZone).doesNotHaveDuplicates();
                allCandidates.addAll(candidates);
                assertThat(candidates.stream().map(cluster::getZone))
                        .isEqualTo(CellRole.AGGREGATOR.listCandidates(cells, cellIndex).stream()
                                .limit(candidates.size())
                                .map(cluster::getZone)
                                .toList());
                usualZones.add(cluster.getZone(candidates.getFirst()));
            }
            assertThat(usualZones.subList(0, 3)).doesNotHaveDuplicates();
        }
        assertThat(allCandidates).doesNotHaveDuplicates();
    }
}
