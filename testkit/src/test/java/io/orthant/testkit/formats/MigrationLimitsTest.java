package io.orthant.testkit.formats;

import static io.orthant.testkit.formats.MigrationCrashTest.countUsers;
import static io.orthant.testkit.formats.MigrationCrashTest.startNode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.server.codec.RecordCodec;
import io.orthant.server.replica.LocalReplicas;
import io.orthant.server.replica.ReplicaMessages;
import io.orthant.server.simulated.SimulatedDisk;
import io.orthant.server.simulated.SimulatedMachine;
import io.orthant.server.simulated.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Data directories that release 0.1.0 wrote, and that are too large for the disk or for one range after their conversion. */
class MigrationLimitsTest {
    private static final Duration START_TIME = Duration.ofSeconds(5);

    private final Simulation simulation = new Simulation(1, RecordCodec.createExtensible(ReplicaMessages.TYPES));
    private final SimulatedMachine machine = simulation.addMachine("n1");
    private final SimulatedDisk disk = machine.getDisk();

    /** Each of 60 tags has one run of 10,000 users in each of 16 chunks. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void intervalTagsConvertWithTheDocumentedFreeSpace() throws IOException {
        extractArchive("interval-tags");
        disk.setFreeBytes(disk.listFiles().stream()
                        .filter(name -> name.startsWith("segment-"))
                        .mapToLong(disk::getFileSize)
                        .sum()
                + (1 << 20));

        LocalReplicas replicas = startNode(machine);
        simulation.runFor(START_TIME);

        assertThat(machine.findProcess()).as("the node's process").isNotNull();
        assertThat(countUsers(replicas, "cohort-7")).isEqualTo(160_000);
    }

    /** The range has 34,000 full chunks. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void oversizedRangeIsRefusedBeforeTheLogIsRewritten() throws IOException {
        extractArchive("oversized-range-in-log");
        List<String> oldNames = disk.listFiles();

        startNode(machine);

        assertThatThrownBy(() -> simulation.waitUntil(() -> !disk.listFiles().equals(oldNames), START_TIME))
                .hasMessageContaining("split");
        assertThat(disk.listFiles()).isEqualTo(oldNames);
    }

    private void extractArchive(String name) throws IOException {
        MigrationCrashTest.extractArchive(machine, "src/test/resources/release-0.1.0/" + name + ".zip");
    }
}
