package io.orthant.testkit.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.replica.ReplicaHost;
import io.orthant.server.replica.protocol.ReplicaMessages;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.simulated.ReplicaData;
import io.orthant.server.simulated.SimulatedMachine;
import io.orthant.server.simulated.SimulatedProcess;
import io.orthant.server.simulated.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;

/** Cuts the power before each write of the first start on a data directory of release 0.1.0. */
class MigrationCrashTest {
    private static final Duration START_TIME = Duration.ofSeconds(5);

    @Test
    void keepsAllDataWhereverTheMigrationStops() throws IOException {
        int crashCount = 0;
        while (migrateWithPowerLoss(crashCount + 1)) {
            crashCount++;
        }
        assertThat(crashCount).isGreaterThan(10);
    }

    /** Returns whether the start reached the operation at which the power fails. */
    private static boolean migrateWithPowerLoss(int operationNumber) throws IOException {
        Simulation simulation = new Simulation(operationNumber, RecordCodec.createExtensible(ReplicaMessages.TYPES));
        SimulatedMachine machine = simulation.addMachine("n1");
        extractArchive(machine, "src/test/resources/data-directories/release-0.1.0.zip");
        List<String> oldNames = machine.getDisk().listFiles().stream()
                .filter(name -> name.startsWith("segment-"))
                .toList();
        machine.getDisk().cutPowerAfter(operationNumber);
        startNode(machine);
        simulation.runFor(START_TIME);
        boolean hasCrashed = machine.findProcess() == null;
        machine.cutPower();

        LocalReplicas replicas = startNode(machine);
        simulation.runFor(START_TIME);
        assertThat(Stream.of("ALL", "run", "dense", "saved", "dropped")
                        .map(expression -> countUsers(replicas, expression)))
                .as("counts after a power loss at operation %d", operationNumber)
                .containsExactly(75_005L, 69_999L, 4_999L, 4_999L, 0L);
        assertThat(machine.getDisk().listFiles())
                .doesNotContainAnyElementsOf(oldNames)
                .noneMatch(name -> name.startsWith("quarantine-"));
        machine.cutPower();
        return hasCrashed;
    }

    static void extractArchive(SimulatedMachine machine, String path) throws IOException {
        SimulatedProcess process = startProcess(machine);
        try (ZipFile archive = new ZipFile(path)) {
            for (ZipEntry entry : Collections.list(archive.entries())) {
                process.getEnvironment()
                        .disk()
                        .replaceFile(
                                entry.getName(), archive.getInputStream(entry).readAllBytes());
            }
        }
        machine.cutPower();
    }

    private static SimulatedProcess startProcess(SimulatedMachine machine) {
        return machine.startProcess(64 << 20, new SimpleMeterRegistry());
    }

    static LocalReplicas startNode(SimulatedMachine machine) {
        SimulatedProcess process = startProcess(machine);
        ReplicaHost host = new ReplicaHost(process.getEnvironment(), process.getTransport());
        host.start();
        return host;
    }

    static long countUsers(LocalReplicas replicas, String expression) {
        Plan plan = Plan.compile(ExpressionParser.parse(expression));
        return replicas.getReplicas().stream()
                .mapToLong(replica ->
                        Evaluator.getForCurrentThread().count(plan, ReplicaData.getData(replica), IdInterval.ALL))
                .sum();
    }
}
