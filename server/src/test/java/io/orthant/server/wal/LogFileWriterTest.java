package io.orthant.server.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.codec.RecordCodec;
import io.orthant.server.runtime.Disk;
import io.orthant.server.simulated.Simulation;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LogFileWriterTest {
    public record Item(int number, byte[] padding) {}

    private static final RecordCodec CODEC = new RecordCodec(List.of(Item.class));

    private final Disk disk = new Simulation(1, CODEC)
            .addMachine("n1")
            .startProcess()
            .getEnvironment()
            .disk();
    private final IntSummaryStatistics writeSizes = new IntSummaryStatistics();

    @Test
    void writesALargeBatchThroughABoundedBuffer() throws IOException {
        byte[] padding = new byte[(1 << 20) + 1];
        List<Record> records = IntStream.range(0, 40)
                .<Record>mapToObj(number -> new Item(number, padding))
                .toList();

        int byteCount = new LogFileWriter(recordWrites(Disk.class, disk), CODEC).writeBatch(1, 7, 1, 1, records);

        assertThat(writeSizes.getMax()).isLessThan(20 << 20);
        assertThat(disk.readFile(LogFormat.toFileName(1)).length).isEqualTo(byteCount);
        try (Arena arena = Arena.ofConfined()) {
            assertThat(LogReader.readLog(disk, arena).records().stream()
                            .map(bytes -> ((Item) CODEC.decode(bytes)).number()))
                    .isEqualTo(IntStream.range(0, 40).boxed().toList());
        }
    }

    private <T> T recordWrites(Class<T> type, T target) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    if (method.getName().equals("write")) {
                        writeSizes.accept(((ByteBuffer) arguments[0]).remaining());
                    }
                    Object result = method.invoke(target, arguments);
                    return result instanceof Disk.OutputFile file ? recordWrites(Disk.OutputFile.class, file) : result;
                }));
    }
}
