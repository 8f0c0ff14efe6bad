package io.orthant.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.backup.DataSetClaims.Entry;
import io.orthant.server.backup.DataSetClaims.Kind;
import io.orthant.server.backup.DataSetClaims.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DataSetClaimsTest {
    private static final long FOUNDER = -1;
    private static final long SECOND = 2;
    private static final long THIRD = 3;
    private static final long NOW_MILLIS = 1000;

    private final List<String> names = new ArrayList<>(List.of("1-unrelated.tmp"));

    @Test
    void namesAreAStoredFormat() {
        runCluster(FOUNDER);
        restoreCluster(SECOND, Kind.CLAIM);
        restoreCluster(THIRD, Kind.TAKEOVER);
        runCluster(FOUNDER);
        runCluster(FOUNDER);

        assertThat(names)
                .containsExactly(
                        "1-unrelated.tmp",
                        "0-ffffffffffffffff-0-ffffffffffffffff.claim",
                        "1-0000000000000002-0-0000000000000002.claim",
                        "2-0000000000000003-0-0000000000000003.takeover",
                        "1-0000000000000002-0-00000000000003e8.objection");
    }

    @Test
    void successorOfASilentClusterErasesButDoesNotPrune() {
        runCluster(FOUNDER);
        restoreCluster(SECOND, Kind.CLAIM);

        assertThat(getRelation(SECOND, FOUNDER, 0)).isEqualTo(Relation.LATER);
        assertThat(selectPrunableIds(SECOND)).containsOnly(SECOND);
    }

    @Test
    void clusterThatRunsAgainContestsTheErasuresOfItsSuccessor() {
        runCluster(FOUNDER);
        restoreCluster(SECOND, Kind.CLAIM);
        runCluster(SECOND, 22L);
        runCluster(FOUNDER);

        assertThat(getRelation(22, FOUNDER, NOW_MILLIS - 1)).isEqualTo(Relation.CONTESTED);
        assertThat(getRelation(22, FOUNDER, NOW_MILLIS)).isEqualTo(Relation.UNRELATED);
        assertThat(getRelation(22, SECOND, 0)).isEqualTo(Relation.LATER);
        assertThat(getRelation(SECOND, 22, 0)).isEqualTo(Relation.UNRELATED);
        assertThat(getRelation(FOUNDER, 22, 0)).isEqualTo(Relation.UNRELATED);
    }

    @Test
    void takeoverSupersedesARunningClusterUntilTheNextOne() {
        runCluster(FOUNDER);
        restoreCluster(SECOND, Kind.TAKEOVER);
        runCluster(FOUNDER);
        assertThat(getRelation(SECOND, FOUNDER, 0)).isEqualTo(Relation.LATER);
        assertThat(getRelation(FOUNDER, SECOND, 0)).isEqualTo(Relation.UNRELATED);
        assertThat(selectPrunableIds(SECOND)).containsOnly(FOUNDER, SECOND);
        assertThat(selectPrunableIds(FOUNDER)).containsOnly(FOUNDER);

        restoreCluster(THIRD, Kind.CLAIM);
        runCluster(SECOND);
        assertThat(selectPrunableIds(SECOND)).containsOnly(FOUNDER, SECOND);

        restoreCluster(THIRD, Kind.TAKEOVER);
        assertThat(selectPrunableIds(SECOND)).containsOnly(SECOND);
        assertThat(selectPrunableIds(THIRD)).containsOnly(FOUNDER, SECOND, THIRD);
    }

    @Test
    void clustersOfTheReleaseWithoutClaimsHaveNoOrder() {
        runCluster(SECOND);
        runCluster(THIRD);
        runCluster(SECOND);

        assertThat(getRelation(SECOND, THIRD, 0)).isEqualTo(Relation.UNORDERED);
        assertThat(getRelation(THIRD, SECOND, 0)).isEqualTo(Relation.UNORDERED);
        assertThat(getRelation(FOUNDER, SECOND, 0)).isEqualTo(Relation.UNORDERED);
    }

    private void runCluster(Long... lineage) {
        DataSetClaims.parseNames(names).listMissingEntries(FOUNDER, List.of(lineage), NOW_MILLIS).stream()
                .map(Entry::formatName)
                .forEach(names::add);
    }

    private void restoreCluster(long clusterId, Kind kind) {
        names.add(DataSetClaims.parseNames(names)
                .createClaim(List.of(clusterId), kind)
                .formatName());
    }

    private Relation getRelation(long clusterId, long writerId, long backupMillis) {
        return DataSetClaims.parseNames(names)
                .getRelation(clusterId, new Manifest.Origin(FOUNDER, writerId, backupMillis));
    }

    private Set<Long> selectPrunableIds(long clusterId) {
        return DataSetClaims.parseNames(names).selectPrunableIds(List.of(clusterId), LongStream.of(FOUNDER, SECOND));
    }
}
