package io.orthant.server.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.server.codec.RecordCodec;
import io.orthant.server.runtime.Environment;
import io.orthant.server.simulated.SimulatedMachine;
import io.orthant.server.simulated.Simulation;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteAheadLogTest {
    public record Item(int number, byte[] padding) {}

    private static final RecordCodec CODEC = new RecordCodec(List.of(Item.class));
    private static final int BATCH_BYTES = 168;
    private static final int SECTOR_BYTES = 512;
    private static final String FIRST_FILE = LogFormat.toFileName(1);

    private final Simulation simulation = new Simulation(1, CODEC);
    private final SimulatedMachine machine = simulation.addMachine("n1");
    private Environment environment = machine.startProcess().getEnvironment();
    private long oldestNeededFile = 1;
    private byte[] padding = new byte[100];

    @Test
    void readsRecordsAcrossFiles() throws IOException {
        writeItems(10, 3 * BATCH_BYTES);
        assertThat(LogReader.listFiles(environment.disk())).hasSize(4);
        assertThat(readNumbers()).containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 8, 9);
        assertThat(readCondition()).isEqualTo(LogCondition.INTACT);
    }

    @Test
    void deletesFilesThatAreNoLongerNeeded() throws IOException {
        oldestNeededFile = 3;
        writeItems(10, 3 * BATCH_BYTES);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(LogReader.listFiles(environment.disk())).hasSize(2);
        assertThat(readNumbers()).containsExactly(6, 7, 8, 9);
    }

    @Test
    void freesAFullDiskOfATornFileUnlessTheLogIsDamaged() throws IOException {
        writeItems(3, Long.MAX_VALUE);
        String tornName = LogFormat.toFileName(2);
        machine.getDisk().setContent(tornName, new byte[BATCH_BYTES]);
        new EndMarker(environment.disk()).writeSequence(4);
        machine.getDisk().setFreeBytes(BATCH_BYTES);
        LogReader.freeSpaceForStart(environment.disk());
        assertThat(LogReader.listFiles(environment.disk())).containsExactly(FIRST_FILE, tornName);

        new EndMarker(environment.disk()).writeSequence(3);
        LogReader.freeSpaceForStart(environment.disk());

        assertThat(LogReader.listFiles(environment.disk())).containsExactly(FIRST_FILE);
        assertThat(readNumbers()).containsExactly(0, 1, 2);
    }

    @Test
    void ignoresALastBatchThatIsTornAtAnyByte() throws IOException {
        writeItems(3, Long.MAX_VALUE);
        String name = LogFormat.toFileName(1);
        byte[] content = environment.disk().readFile(name);
        assertThat(content).hasSize(3 * BATCH_BYTES);
        new EndMarker(environment.disk()).writeSequence(2);
        for (int length = 2 * BATCH_BYTES; length < content.length - LogFormat.ALIGNMENT; length++) {
            machine.getDisk().setContent(name, Arrays.copyOf(content, length));
            assertThat(readNumbers()).containsExactly(0, 1);
            assertThat(readCondition()).isEqualTo(LogCondition.INTACT);
        }
    }

    @Test
    void reportsDamageAtAnyByteBeforeTheLastBatch() throws IOException {
        writeItems(2, Long.MAX_VALUE);
        String name = LogFormat.toFileName(1);
        byte[] content = environment.disk().readFile(name);
        for (int offset = 0; offset < BATCH_BYTES - LogFormat.ALIGNMENT; offset++) {
            byte[] damaged = content.clone();
            damaged[offset] ^= 4;
            machine.getDisk().setContent(name, damaged);
            assertThatThrownBy(this::readNumbers).isInstanceOf(CorruptLogException.class);
        }
    }

    @Test
    void ignoresALastBatchWithAnySubsetOfUnwrittenSectors() throws IOException {
        byte[] content = writeLargeBatches();
        new EndMarker(environment.disk()).writeSequence(1);
        int batchStart = content.length / 2;
        int firstSector = batchStart / SECTOR_BYTES;
        int sectorCount = Math.ceilDiv(content.length, SECTOR_BYTES) - firstSector;
        for (int subset = 0; subset < 1 << sectorCount; subset++) {
            byte[] torn = Arrays.copyOf(content, 2 * content.length);
            for (int offset = batchStart; offset < content.length; offset++) {
                if ((subset >> (offset / SECTOR_BYTES - firstSector) & 1) != 0) {
                    torn[offset] = 0;
                }
            }
            machine.getDisk().setContent(FIRST_FILE, torn);
            assertThat(readCondition()).isEqualTo(LogCondition.INTACT);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 9, SECTOR_BYTES})
    void reportsDamageAnywhereInTheLastBatch(int damagedBytes) throws IOException {
        byte[] content = writeLargeBatches();
        for (int start = content.length / 2; start < content.length - LogFormat.ALIGNMENT; start++) {
            byte[] damaged = content.clone();
            for (int offset = start; offset < Math.min(content.length, start + damagedBytes); offset++) {
                damaged[offset] ^= 0x24;
            }
            machine.getDisk().setContent(FIRST_FILE, damaged);
            assertThat(readCondition()).isEqualTo(LogCondition.LOST_END);
        }
    }

    @Test
    void reportsMarkedBatchesThatAreZeroedTruncatedOrDeleted() throws IOException {
        writeItems(6, 3 * BATCH_BYTES);
        String name = LogFormat.toFileName(2);
        byte[] content = environment.disk().readFile(name);
        for (int length = 0; length <= 2 * BATCH_BYTES + LogFormat.HEADER_BYTES; length++) {
            byte[] truncated = Arrays.copyOf(content, length);
            for (byte[] damaged : List.of(truncated, Arrays.copyOf(truncated, content.length))) {
                machine.getDisk().setContent(name, damaged);
                assertThat(readCondition()).isEqualTo(LogCondition.LOST_END);
            }
        }
        environment.disk().deleteFile(name);
        assertThat(readCondition()).isEqualTo(LogCondition.LOST_END);
    }

    @Test
    void reportsADamagedUnreadableOrMissingMarker() throws IOException {
        writeItems(2, Long.MAX_VALUE);
        byte[] marker = environment.disk().readFile(EndMarker.FILE_NAME);
        marker[1]++;
        machine.getDisk().setContent(EndMarker.FILE_NAME, marker);
        assertThat(readCondition()).isEqualTo(LogCondition.UNKNOWN_END);
        machine.getDisk().makeUnreadable(EndMarker.FILE_NAME);
        assertThat(readCondition()).isEqualTo(LogCondition.UNKNOWN_END);
        environment.disk().deleteFile(EndMarker.FILE_NAME);
        assertThat(readCondition()).isEqualTo(LogCondition.UNKNOWN_END);
    }

    @ParameterizedTest
    @ValueSource(longs = {BATCH_BYTES, Long.MAX_VALUE})
    void reportsAFlippedBitInTheLastBatchWithoutAMarker(long maxFileBytes) throws IOException {
        writeItems(2, maxFileBytes);
        environment.disk().deleteFile(EndMarker.FILE_NAME);
        String name = LogReader.listFiles(environment.disk()).getLast();
        byte[] content = environment.disk().readFile(name);
        byte[] preallocated = Arrays.copyOf(content, content.length + SECTOR_BYTES);
        for (int offset = content.length - BATCH_BYTES; offset < content.length - LogFormat.ALIGNMENT; offset++) {
            byte[] damaged = preallocated.clone();
            damaged[offset] ^= 4;
            machine.getDisk().setContent(name, damaged);
            assertThat(readCondition()).isEqualTo(LogCondition.UNKNOWN_END);
        }
    }

    @Test
    void reportsAMissingFile() throws IOException {
        writeItems(10, 3 * BATCH_BYTES);
        environment.disk().deleteFile(LogFormat.toFileName(1));
        assertThatThrownBy(this::readNumbers).hasMessageContaining("wal-000000000001 is missing");
    }

    private void writeItems(int count, long maxFileBytes) {
        WriteAheadLog log =
                new WriteAheadLog(environment, CODEC, LogReader.Content.EMPTY, maxFileBytes, new WriteAheadLog.Owner() {
                    @Override
                    public long getOldestNeededFile() {
                        return oldestNeededFile;
                    }

                    @Override
                    public void prepareBatch() {}

                    @Override
                    public void anchorBatch(long sequence) {}
                });
        for (int number = 0; number < count; number++) {
            Item item = new Item(number, padding);
            CompletableFuture<Boolean> durable = new CompletableFuture<>();
            environment.loop().execute(() -> log.append(item, () -> durable.complete(true)));
            simulation.awaitResult(durable);
        }
    }

    /** Writes two batches of several sectors, some all zeros. */
    private byte[] writeLargeBatches() throws IOException {
        padding = new byte[2000];
        Arrays.fill(padding, (byte) 0x77);
        Arrays.fill(padding, 500, 1600, (byte) 0);
        writeItems(2, Long.MAX_VALUE);
        return environment.disk().readFile(FIRST_FILE);
    }

    private LogCondition readCondition() throws IOException {
        return LogReader.readLog(environment.disk(), Arena.ofAuto()).condition();
    }

    private List<Integer> readNumbers() throws IOException {
        return LogReader.readLog(environment.disk(), Arena.ofAuto()).records().stream()
                .map(bytes -> ((Item) CODEC.decode(bytes)).number())
                .toList();
    }
}
