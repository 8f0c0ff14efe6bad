package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.store.SegmentFiles;
import io.orthant.server.runtime.Environment;
import io.orthant.server.simulated.CostModel;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DegradedNodeTest extends AdmissionFixture {
    private static final long FULL_DISK_BYTES = LARGER_HEAP_BYTES / 3;

    @ParameterizedTest
    @CsvSource({"10, 100", "60, 600"})
    void slowLeaderHandsOver(int runMillis, int periodMillis) {
        addUsers(0, 1);

        throttleNodes(runMillis, periodMillis, 2400 / periodMillis, "n1");

        assertThat(getLeaderNodeId()).isEqualTo("n2");
    }

    @Test
    void slowLeaderSpreadsItsRangesIfTheGroupHasSeveralLeaders() {
        for (int chunkIndex = 7; chunkIndex > 0; chunkIndex--) {
            split(chunkIndex);
        }
        simulation.runFor(Duration.ofSeconds(2));
        hosts.get("n1").findReplica(1).transferLeadership("n2");
        hosts.get("n1").findReplica(2).transferLeadership("n3");
        simulation.runFor(Duration.ofSeconds(1));

        throttleNodes(10, 100, 24, "n1");

        assertThat(IntStream.range(0, 8)
                        .mapToObj(
                                rangeId -> hosts.get("n3").findReplica(rangeId).getLeaderNodeId()))
                .containsOnly("n2", "n3")
                .filteredOn("n2"::equals)
                .hasSize(4);
    }

    @Test
    void busyLeaderStays() {
        addUsers(0, 1);
        simulation.setCostModel(new CostModel(0, 0, 0, 0, 10_000_000, 1, 0, 0));
        Environment environment = processes.get("n1").getEnvironment();

        for (int index = 0; index < 25; index++) {
            environment.loop().execute(() -> environment.workers().simulatePass(12));
            simulation.runFor(Duration.ofMillis(125));
        }

        assertThat(getLeaderNodeId()).isEqualTo("n1");
    }

    @Test
    void leaderStaysAfterOnePauseAndIfAllNodesAreSlow() {
        addUsers(0, 1);

        throttleNodes(100, 600, 1, "n1");
        simulation.runFor(Duration.ofSeconds(5));
        throttleNodes(10, 100, 5, "n2", "n3");
        throttleNodes(10, 100, 50, "n1", "n2", "n3");

        assertThat(getLeaderNodeId()).isEqualTo("n1");
    }

    @Test
    void controllerOfALargeClusterKeepsItsRoleWhileItIsSlow() {
        List<String> nodeIds = IntStream.rangeClosed(1, 1000)
                .mapToObj(index -> "n" + index)
                .sorted()
                .toList();
        hosts.values().forEach(host -> host.setClusterNodeIds(() -> nodeIds));
        changeMembers(RangeDescriptor.SYSTEM_RANGE_ID, "n1", "n2", "n3");
        simulation.runFor(Duration.ofSeconds(2));

        throttleNodes(400, 2000, 3, "n1");

        assertThat(hosts.get("n3").findReplica(RangeDescriptor.SYSTEM_RANGE_ID).getLeaderNodeId())
                .isEqualTo("n1");
    }

    @Test
    void largeFileLeavesTheLogsReserve() {
        SegmentFiles files = hosts.get("n1").getStore().getSegmentFiles();
        getDisk("n1").setFreeBytes(3 << 20);

        assertThatThrownBy(() -> files.writeFile("large", output -> {
                    for (int index = 0; index < 5; index++) {
                        output.write(ByteBuffer.allocate(1 << 20));
                    }
                }))
                .hasMessageContaining("that the log needs");
    }

    @Test
    void nodeVotesDuringItsWarmUpButNeitherLeadsNorEvaluates() {
        addUsers(0, 1);
        hosts.get("n1").setWarmingUp(true);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(getLeaderNodeId()).isEqualTo("n2");

        stopNode("n3");
        assertThat(addUser(0, 5)).isEqualTo(Outcome.DONE);
        List<@Nullable ReadView> views = new ArrayList<>();
        hosts.get("n1").findReplica(0).awaitView(0, views::add);
        assertThat(views).containsOnlyNulls();
    }

    @Test
    void rangeWithoutAQuorumOfFreeDisksAcceptsOnlyDeletions() {
        addUsers(0, 2);
        fillDisk("n2");
        assertThat(proposeOnce(createUpdate(UpdateBatch.Kind.ADD))).isEqualTo(Outcome.DONE);

        fillDisk("n3");
        assertThat(proposeOnce(createUpdate(UpdateBatch.Kind.ADD))).isEqualTo(Outcome.READ_ONLY);
        assertThat(proposeOnce(createUpdate(UpdateBatch.Kind.DELETE_USERS))).isEqualTo(Outcome.DONE);

        getDisk("n3").clearFaults();
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(proposeOnce(createUpdate(UpdateBatch.Kind.ADD))).isEqualTo(Outcome.DONE);
    }

    @Test
    void lowDiskPurgesDeletedDataAtOnce() {
        addUsers(0, 2);
        assertThat(proposeOnce(createUpdate(UpdateBatch.Kind.DELETE_USERS))).isEqualTo(Outcome.DONE);
        long deletionIndex = hosts.get("n2").findReplica(0).getRaft().getLog().getLastIndex();

        fillDisk("n2");

        assertThat(hosts.get("n2").findReplica(0).getPersistence().getImageIndex())
                .isGreaterThanOrEqualTo(deletionIndex);
        assertThat(hosts.get("n3").findReplica(0).getPersistence().getImageIndex())
                .isLessThan(deletionIndex);
    }

    private void fillDisk(String nodeId) {
        getDisk(nodeId).setFreeBytes(FULL_DISK_BYTES);
        simulation.runFor(Duration.ofSeconds(2));
    }

    private static Operation createUpdate(UpdateBatch.Kind kind) {
        String tag = kind == UpdateBatch.Kind.ADD ? "a" : UpdateBatch.NO_TAG;
        return new Operation.Update(new UpdateBatch.Builder()
                .append(kind, tag, new long[] {1}, 1)
                .build()
                .getBytes());
    }

    private void throttleNodes(int runMillis, int periodMillis, int periodCount, String... nodeIds) {
        for (int period = 0; period < periodCount; period++) {
            List.of(nodeIds).forEach(nodeId -> processes.get(nodeId).pause());
            simulation.runFor(Duration.ofMillis(periodMillis - runMillis));
            List.of(nodeIds).forEach(nodeId -> processes.get(nodeId).resume());
            simulation.runFor(Duration.ofMillis(runMillis));
        }
    }

    private String getLeaderNodeId() {
        return hosts.get("n3").findReplica(0).getLeaderNodeId();
    }
}
