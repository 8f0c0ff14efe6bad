package io.orthant.server.placement;

import static io.orthant.server.placement.PlacementCluster.CHUNK;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeRowsTest {
    private static PlacementCluster loadCluster(int nodeCount, int zoneCount) {
        PlacementCluster cluster = PlacementCluster.found(1, nodeCount, zoneCount);
        IdInterval interval = new IdInterval(0, 2L * nodeCount * CHUNK - 1);
        cluster.await(cluster.getAdmin().prepareImport(interval, nodeCount * 200_000_000L));
        cluster.runFor(2);
        return cluster;
    }

    @ParameterizedTest
    @CsvSource({"23, 3, 1", "24, 0, 2", "50, 3, 4", "50, 20, 4"})
    void everyNodeIsInOneRowOfAboutEqualSize(int nodeCount, int zoneCount, int expectedRowCount) {
        PlacementCluster cluster = loadCluster(nodeCount, zoneCount);

        List<List<String>> rows = cluster.getView("n1").getRows().getRows();

        assertThat(rows)
                .hasSize(expectedRowCount)
                .isEqualTo(cluster.getView("n2").getRows().getRows());
        assertThat(rows.stream().flatMap(List::stream))
                .containsExactlyInAnyOrderElementsOf(cluster.getRunningNodeIds());
        assertThat(rows)
                .allSatisfy(row ->
                        assertThat(row.size() - nodeCount / expectedRowCount).isBetween(-3, 3));
    }

    @ParameterizedTest
    @CsvSource({"36", "51"})
    void rangesLieInOneRowAndRolesShareTheirZoneButNoCandidate(int nodeCount) {
        PlacementCluster cluster = loadCluster(nodeCount, 3);
        NodeRows rows = cluster.getView("n1").getRows();

        assertThat(cluster.listRanges())
                .hasSizeGreaterThan(2 * nodeCount)
                .allSatisfy(range -> assertThat(range.getVoterNodeIds().stream()
                                .map(rows::getRowIndex)
                                .distinct())
                        .hasSize(1));
        List<String> allCandidates = new ArrayList<>();
        for (CellRole role : CellRole.values()) {
            List<String> usualZones = new ArrayList<>();
            for (int rowIndex = 0; rowIndex < rows.getRows().size(); rowIndex++) {
                List<String> candidates = role.listCandidates(rows, rowIndex).subList(0, CellRole.OWN_CANDIDATE_COUNT);
                assertThat(candidates).map(cluster::getZone).doesNotHaveDuplicates();
                allCandidates.addAll(candidates);
                usualZones.add(cluster.getZone(candidates.getFirst()));
                assertThat(usualZones.getLast())
                        .isEqualTo(cluster.getZone(CellRole.AGGREGATOR
                                .listCandidates(rows, rowIndex)
                                .getFirst()));
            }
            assertThat(usualZones.subList(0, 3)).doesNotHaveDuplicates();
        }
        assertThat(allCandidates).doesNotHaveDuplicates();
    }
}
