package io.orthant.testkit.formats;

import static io.orthant.testkit.formats.MigrationCrashTest.countUsers;
import static io.orthant.testkit.formats.MigrationCrashTest.startNode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.orthant.server.codec.RecordCodec;
import io.orthant.server.replica.protocol.ReplicaMessages;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.simulated.SimulatedDisk;
import io.orthant.server.simulated.SimulatedMachine;
import io.orthant.server.simulated.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Data directories that release 0.1.0 wrote, and that are too large for the disk or for one range after their conversion. */
class MigrationLimitsTest {
    private static final Duration START_TIME = Duration.ofSeconds(5);

    private Simulation simulation;
    private SimulatedMachine machine;
    private SimulatedDisk disk;

    /** Each of 60 tags has one run of 10,000 users in each of 16 chunks. Their file has 10 kB. The last value is exhausted inside the new file. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1 << 20, 8_925_392 + (2 << 20) + 5_000})
    void refusalStatesTheFreeSpaceThatTheConversionNeeds(long freeBytes) throws IOException {
        extractArchive("interval-tags");
        disk.setFreeBytes(freeBytes);
        Matcher message = Pattern.compile("needs ([0-9]+) bytes").matcher(awaitRefusal());
        assertThat(message.find()).isTrue();

        extractArchive("interval-tags");
        disk.setFreeBytes(Long.parseLong(message.group(1)));
        LocalReplicas replicas = startNode(machine);
        simulation.runFor(START_TIME);

        assertThat(machine.findProcess()).as("the node's process").isNotNull();
        assertThat(countUsers(replicas, "cohort-7")).isEqualTo(160_000);
    }

    @Test
    void tagsOfRunsKeepTheirSize() throws IOException {
        extractArchive("interval-tags");
        long oldBytes = countSegmentBytes();

        LocalReplicas replicas = startNode(machine);
        simulation.waitUntil(replicas::isStarted, START_TIME);
        simulation.runFor(START_TIME);

        assertThat(countUsers(replicas, "cohort-7")).isEqualTo(160_000);
        assertThat(countSegmentBytes()).isLessThan(2 * oldBytes);
    }

    /** The users fill 34,000 chunks. In the second archive, the first chunk is split off. */
    @ParameterizedTest
    @CsvSource({"oversized-range-in-log,34000", "oversized-range-in-file,33999"})
    void oversizedRangeIsRefusedBeforeTheLogIsRewritten(String archiveName, int chunkCount) throws IOException {
        extractArchive(archiveName);

        assertThat(awaitRefusal()).contains(chunkCount + " dense chunks", "split the range");
    }

    /** Returns the message, and checks that the start has changed no file. */
    private String awaitRefusal() {
        Map<String, ByteBuffer> oldFiles = readFiles();
        startNode(machine);
        Throwable refusal = catchThrowable(() -> simulation.waitUntil(
                () -> machine.findProcess() == null || !oldFiles.keySet().containsAll(listLogFiles()), START_TIME));
        assertThat(refusal).hasMessageContaining("cannot open the data directory");
        assertThat(readFiles()).isEqualTo(oldFiles);
        return refusal.getMessage();
    }

    private long countSegmentBytes() {
        return disk.listFiles().stream()
                .filter(name -> name.startsWith("segment-"))
                .mapToLong(name -> disk.getContent(name).length)
                .sum();
    }

    private List<String> listLogFiles() {
        return disk.listFiles().stream().filter(name -> name.startsWith("wal-")).toList();
    }

    private Map<String, ByteBuffer> readFiles() {
        return disk.listFiles().stream()
                .collect(Collectors.toMap(name -> name, name -> ByteBuffer.wrap(disk.getContent(name))));
    }

    private void extractArchive(String name) throws IOException {
        simulation = new Simulation(1, RecordCodec.createExtensible(ReplicaMessages.TYPES));
        machine = simulation.addMachine("n1");
        disk = machine.getDisk();
        MigrationCrashTest.extractArchive(machine, "src/test/resources/release-0.1.0/" + name + ".zip");
    }
}
