package io.orthant.server.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.server.codec.RecordCodec;
import io.orthant.server.runtime.Environment;
import io.orthant.server.simulated.SimulatedMachine;
import io.orthant.server.simulated.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WriteAheadLogTest {
    public record Item(int number, byte[] padding) {}

    private static final RecordCodec CODEC = new RecordCodec(List.of(Item.class));
    private static final int BATCH_BYTES = 168;

    private final Simulation simulation = new Simulation(1, CODEC);
    private final SimulatedMachine machine = simulation.addMachine("n1");
    private Environment environment = machine.startProcess().getEnvironment();
    private long oldestNeededFile = 1;

    @Test
    void readsRecordsAcrossFiles() throws IOException {
        writeItems(10, 3 * BATCH_BYTES);
        assertThat(LogReader.listFiles(environment.disk())).hasSize(4);
        assertThat(readNumbers()).containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 8, 9);
        assertThat(LogReader.readLog(environment.disk()).isCopy()).isFalse();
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
    void ignoresALastBatchThatIsTornAtAnyByte() throws IOException {
        writeItems(3, Long.MAX_VALUE);
        String name = LogFormat.toFileName(1);
        byte[] content = environment.disk().readFile(name);
        assertThat(content).hasSize(3 * BATCH_BYTES);
        for (int length = 2 * BATCH_BYTES; length < content.length - LogFormat.ALIGNMENT; length++) {
            environment.disk().replaceFile(name, Arrays.copyOf(content, length));
            assertThat(readNumbers()).containsExactly(0, 1);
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
            environment.disk().replaceFile(name, damaged);
            assertThatThrownBy(this::readNumbers).isInstanceOf(CorruptLogException.class);
        }
    }

    @Test
    void tellsAFlippedBitInTheLastBatchFromAnUnwrittenByte() throws IOException {
        writeItems(2, Long.MAX_VALUE);
        String name = LogFormat.toFileName(1);
        byte[] content = environment.disk().readFile(name);
        int bodyLength = LogFormat.readHeader(environment.disk().mapFile(name), BATCH_BYTES)
                .bodyLength();
        for (int offset = BATCH_BYTES; offset < BATCH_BYTES + LogFormat.HEADER_BYTES + bodyLength; offset++) {
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                byte[] damaged = content.clone();
                damaged[offset] ^= (byte) (1 << bit);
                environment.disk().replaceFile(name, damaged);
                if (damaged[offset] == 0) {
                    assertThat(readNumbers()).containsExactly(0);
                } else {
                    assertThatThrownBy(this::readNumbers).isInstanceOf(CorruptLogException.class);
                }
            }
        }
    }

    @Test
    void reportsAMissingFile() throws IOException {
        writeItems(10, 3 * BATCH_BYTES);
        environment.disk().deleteFile(LogFormat.toFileName(1));
        assertThatThrownBy(this::readNumbers).hasMessageContaining("wal-000000000001 is missing");
    }

    @Test
    void recognizesACopy() throws IOException {
        writeItems(1, Long.MAX_VALUE);
        machine.killProcess();
        machine.getDisk().restoreImage(machine.getDisk().copyImage(), false);
        environment = machine.startProcess().getEnvironment();
        assertThat(LogReader.readLog(environment.disk()).isCopy()).isTrue();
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
                });
        for (int number = 0; number < count; number++) {
            Item item = new Item(number, new byte[100]);
            CompletableFuture<Boolean> durable = new CompletableFuture<>();
            environment.loop().execute(() -> log.append(item, () -> durable.complete(true)));
            simulation.awaitResult(durable);
        }
    }

    private List<Integer> readNumbers() throws IOException {
        return LogReader.readLog(environment.disk()).records().stream()
                .map(bytes -> ((Item) CODEC.decode(bytes)).number())
                .toList();
    }
}
