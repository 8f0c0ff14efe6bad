package io.orthant.testkit.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.node.NodeCore;
import io.orthant.server.node.WireFormat;
import io.orthant.server.placement.cluster.PlacementOptions;
import io.orthant.server.recovery.RecoveryOptions;
import io.orthant.server.recovery.RecoveryPlan;
import io.orthant.server.replica.recovery.RangePlan;
import io.orthant.server.simulated.SimulatedDisk;
import io.orthant.server.simulated.SimulatedMachine;
import io.orthant.server.simulated.SimulatedProcess;
import io.orthant.server.simulated.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Release 0.1.0 wrote the directories. The system range is on n1 to n3, and both data ranges are on n3 to n5. */
class ClusterMigrationTest {
    private static final Duration START_TIME = Duration.ofSeconds(20);

    private final Simulation simulation = new Simulation(1, WireFormat.CODEC);
    private final Map<String, SimulatedMachine> machines = new TreeMap<>();
    private final Map<String, NodeCore> cores = new TreeMap<>();

    @BeforeEach
    void extractArchives() throws IOException {
        for (String nodeId : List.of("n1", "n2", "n3", "n4", "n5")) {
            machines.put(nodeId, simulation.addMachine(nodeId));
            MigrationCrashTest.extractArchive(
                    machines.get(nodeId), "src/test/resources/release-0.1.0/cluster-" + nodeId + ".zip");
        }
    }

    /** To its peers, a node that has refused the conversion is one that does not run. */
    @Test
    void noNodeLeavesTheReleaseWhileARangeLacksAConvertedMajority() {
        Map<String, ByteBuffer> oldFiles = readFiles();

        startNodes("n1", "n2", "n3");

        assertThat(readFiles()).containsAllEntriesOf(oldFiles);
        assertThat(readFiles().keySet())
                .filteredOn(name -> name.contains("wal-"))
                .hasSize(machines.size());
    }

    /** The first start counts as a reboot, after which a majority of a range does not serve without the other replica. */
    @Test
    void majoritiesWaitForTheOtherNodesBeforeTheyLeaveTheRelease() {
        Map<String, ByteBuffer> oldFiles = readFiles();

        startNodes("n2", "n3");
        startNodes("n4");
        assertThat(cores.values()).noneMatch(core -> core.getReplicas().isStarted());
        assertThat(readFiles()).containsAllEntriesOf(oldFiles);

        startNodes("n1", "n5");
        assertThat(cores.values()).allMatch(core -> core.getReplicas().isStarted());
        assertThat(MigrationCrashTest.countUsers(cores.get("n5").getReplicas(), "registered"))
                .isEqualTo(40_000);
    }

    @Test
    void previewOfARecoveryLeavesTheFilesOfTheRelease() {
        Map<String, ByteBuffer> oldFiles = readFiles();
        startNodes("n2", "n3", "n4");

        assertThat(recoverWithoutFirstAndLastNode(false).ranges()).hasSize(3).allMatch(RangePlan::isComplete);
        assertThat(readFiles()).containsAllEntriesOf(oldFiles);
    }

    @Test
    void recoveryEndsTheWaitForLostNodes() {
        startNodes("n2", "n3", "n4");
        RecoveryPlan plan = recoverWithoutFirstAndLastNode(true);
        for (String nodeId : List.of("n2", "n3", "n4")) {
            simulation.awaitResult(cores.get(nodeId).getRecovery().getRestartRequest());
            machines.get(nodeId).killProcess();
            startNodes(nodeId);
        }

        for (NodeCore core : cores.values()) {
            assertThat(core.getView().getClusterId()).isEqualTo(plan.clusterId());
            assertThat(MigrationCrashTest.countUsers(core.getReplicas(), "registered"))
                    .isEqualTo(40_000);
        }
    }

    private RecoveryPlan recoverWithoutFirstAndLastNode(boolean isConfirmed) {
        RecoveryOptions options = new RecoveryOptions(Set.of("n1", "n5"), Set.of(), isConfirmed, START_TIME);
        return simulation.awaitResult(cores.get("n2").getRecovery().recover(options));
    }

    /** In these directories, both ranges are on n1 to n3, and n4 is a learner of range 0 that has no replica yet. */
    @Test
    void restartedNodesDoNotWaitForALearnerThatHasSeenAllOfThem() throws IOException {
        for (String nodeId : List.of("n1", "n2", "n3", "n4")) {
            machines.get(nodeId).getDisk().deleteAllFiles();
            MigrationCrashTest.extractArchive(
                    machines.get(nodeId), "src/test/resources/release-0.1.0/learner-" + nodeId + ".zip");
        }
        startNodes("n4");
        for (String nodeId : List.of("n1", "n2", "n3")) {
            startNodes(nodeId);
            machines.get(nodeId).killProcess();
        }
        machines.get("n4").killProcess();

        startNodes("n1", "n2", "n3", "n4");

        assertThat(cores.values()).allMatch(core -> core.getReplicas().isStarted());
    }

    private void startNodes(String... nodeIds) {
        for (String nodeId : nodeIds) {
            SimulatedMachine machine = machines.get(nodeId);
            SimulatedProcess process = machine.startProcess();
            PlacementOptions placement = new PlacementOptions(
                    machine.getAddress(),
                    "http://" + nodeId,
                    "",
                    List.of(),
                    PlacementOptions.DEFAULT_RANGE_BYTES,
                    false);
            NodeCore core = new NodeCore(
                    process.getEnvironment(), process.getTransport(), new NodeCore.Options(placement, false, null));
            process.getEnvironment().loop().execute(core::start);
            cores.put(nodeId, core);
        }
        simulation.runFor(START_TIME);
    }

    /** Returns the directory, log and segment files of all nodes. */
    private Map<String, ByteBuffer> readFiles() {
        Map<String, ByteBuffer> files = new TreeMap<>();
        machines.forEach((nodeId, machine) -> {
            SimulatedDisk disk = machine.getDisk();
            files.putAll(disk.listFiles().stream()
                    .filter(name ->
                            name.startsWith("cluster-") || name.startsWith("wal-") || name.startsWith("segment-"))
                    .collect(Collectors.toMap(
                            name -> nodeId + "/" + name, name -> ByteBuffer.wrap(disk.getContent(name)))));
        });
        return files;
    }
}
