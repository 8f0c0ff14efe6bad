package io.orthant.testkit.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.expression.TagSet;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.node.NodeCore;
import io.orthant.server.node.WireFormat;
import io.orthant.server.placement.cluster.PlacementOptions;
import io.orthant.server.simulated.SimulatedMachine;
import io.orthant.server.simulated.SimulatedProcess;
import io.orthant.server.simulated.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The last request to release 0.1.0 was a save of the tag {@code saved}, which is only in the log. */
class ConversionRetryTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final String PRODUCER_ID = "c20504f0-4473-40c6-b52f-ef4261bc2479";
    private static final long LAST_SEQUENCE = 10;

    private final Simulation simulation = new Simulation(1, WireFormat.CODEC);
    private final SimulatedMachine machine = simulation.addMachine("n1");

    @Test
    void saveThatTheReleaseHasAppliedIsNotAppliedAgain() throws IOException {
        MigrationCrashTest.extractArchive(machine, "src/test/resources/data-directories/release-0.1.0.zip");
        NodeCore converted = startNode();
        simulation.awaitResult(
                converted.getTagOperations().dropTags(TagSet.ofName("saved"), WriteOptions.withTimeout(TIMEOUT)));
        assertThatThrownBy(() -> saveTag(converted, LAST_SEQUENCE)).hasMessageContaining("release 0.1.0");

        machine.killProcess();
        NodeCore restarted = startNode();
        assertThatThrownBy(() -> saveTag(restarted, LAST_SEQUENCE)).hasMessageContaining("release 0.1.0");
        assertThat(MigrationCrashTest.countUsers(restarted.getReplicas(), "saved"))
                .isZero();

        saveTag(restarted, LAST_SEQUENCE + 1);
        saveTag(restarted, LAST_SEQUENCE + 1);
        assertThat(MigrationCrashTest.countUsers(restarted.getReplicas(), "saved"))
                .isEqualTo(4_999);
    }

    private void saveTag(NodeCore core, long sequence) {
        simulation.awaitResult(core.getTagOperations()
                .saveTag("saved", "dense AND NOT run", false, new WriteOptions(PRODUCER_ID, sequence, TIMEOUT)));
    }

    private NodeCore startNode() {
        SimulatedProcess process = machine.startProcess();
        PlacementOptions placement = new PlacementOptions(
                machine.getAddress(), "http://n1", "", List.of(), PlacementOptions.DEFAULT_RANGE_BYTES, false);
        NodeCore core = new NodeCore(
                process.getEnvironment(), process.getTransport(), new NodeCore.Options(placement, false, null));
        process.getEnvironment().loop().execute(core::start);
        simulation.runFor(TIMEOUT);
        return core;
    }
}
