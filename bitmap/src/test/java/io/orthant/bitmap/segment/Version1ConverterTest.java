package io.orthant.bitmap.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.Stores;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Release 0.1.0 wrote the files. They have every encoding and key size, and every kind of change in the delta file. */
class Version1ConverterTest {
    private static final Path DIRECTORY = Path.of("src/test/resources/segments/version-1");

    @AutoClose
    private final NativeHeap heap = new NativeHeap(Long.MAX_VALUE);

    @Test
    void keepsTheMembersThatTheReleaseReads() throws IOException {
        List<String> lines = new ArrayList<>();
        for (IdInterval interval :
                List.of(IdInterval.ALL, new IdInterval(IdSet.CHUNK_SIZE, 3L * IdSet.CHUNK_SIZE - 1))) {
            try (Version1Converter converter = new Version1Converter(interval)) {
                converter.addFile("base", readFile("base"));
                converter.addFile("delta", readFile("delta"));
                try (RangeStore store = loadConversion(converter, interval)) {
                    RangeVersion version = store.getVersion();
                    version.listTags("", null, 1000)
                            .forEach(tag -> lines.add(describeMembers(version, tag, new Expression.Tag(tag))));
                    lines.add(describeMembers(version, "ALL", new Expression.All()));
                }
            }
        }
        List<String> expectedLines = Files.readAllLines(DIRECTORY.resolve("members.txt"));
        assertThat(lines).isEqualTo(expectedLines.subList(1, expectedLines.size()));
    }

    @Test
    void refusesDamageFromBeforeOrDuringTheConversion() throws IOException {
        ByteArrayFile base = readFile("base");
        try (Version1Converter converter = new Version1Converter(IdInterval.ALL)) {
            converter.addFile("base", base);
            base.bytes[base.bytes.length / 2] ^= 1;
            assertThatThrownBy(() -> loadConversion(converter, IdInterval.ALL))
                    .isInstanceOf(CorruptSegmentException.class);
            assertThatThrownBy(() -> converter.addFile("base", base)).isInstanceOf(CorruptSegmentException.class);
        }
    }

    /** The file has one run in each of 33,999 chunks, in less than one slice of bytes. */
    @Test
    void cutsATagOfRunsIntoSlicesOfFewChunks() throws IOException {
        try (InputStream input = new GZIPInputStream(Files.newInputStream(DIRECTORY.resolve("runs.gz")))) {
            Version1File file = new Version1File("runs", new ByteArrayFile(input.readAllBytes()), IdInterval.ALL);

            assertThat(file.getKeys())
                    .anySatisfy(key -> assertThat(file.listSliceStarts(key)).hasSizeGreaterThanOrEqualTo(33));
        }
    }

    /** A compaction that expanded the runs would need the disk space that the conversion has saved. */
    @Test
    void laterCheckpointsKeepRunsSmall() throws IOException {
        try (Version1Converter converter = new Version1Converter(IdInterval.ALL)) {
            converter.addFile("base", readFile("base"));
            try (RangeStore store = loadConversion(converter, IdInterval.ALL)) {
                long firstId = 1L << 50;
                long[] userIds = LongStream.range(0, 70L * IdSet.CHUNK_SIZE)
                        .filter(offset -> offset % 30_000 < 20_000)
                        .map(offset -> firstId + offset)
                        .toArray();
                long oldBytes = SegmentSource.listFiles(store).getFirst().getByteCount();
                Stores.apply(store, UpdateBatch.Kind.ADD, "intervals", userIds);

                SegmentSource source = Stores.finishCheckpoint(store, store.beginCheckpoint(false), 0);

                SegmentFile file = SegmentSource.listFiles(store).getFirst();
                assertThat(file.getByteCount()).isLessThan(oldBytes + 8_192);
                assertThat(file.getExpandedByteCount()).isGreaterThan(oldBytes + 2 * 69 * 8_192);
                try (RangeStore reopened = source.loadStore(heap, IdInterval.ALL)) {
                    assertThat(describeMembers(reopened.getVersion(), "", new Expression.Tag("intervals")))
                            .endsWith(" " + userIds.length + " " + Arrays.hashCode(userIds));
                }
            }
        }
    }

    @Test
    void rangeWithoutAConversionWritesVersion4WithoutRuns() throws IOException {
        try (RangeStore store = RangeStore.create(heap, IdInterval.ALL)) {
            Stores.apply(
                    store,
                    UpdateBatch.Kind.ADD,
                    "run",
                    LongStream.range(0, 10_000).toArray());
            for (int checkpointCount = 0; checkpointCount < 2; checkpointCount++) {
                Stores.finishCheckpoint(store, store.beginCheckpoint(false), 0);
                assertThat(SegmentSource.listFiles(store).getFirst().readBytes(0, SegmentFile.HEADER_BYTES))
                        .containsExactly('O', 'R', 'S', 'G', 4, 0, 0, 0);
                assertThat(SegmentSource.listFiles(store).getFirst().hasRuns()).isFalse();
            }
        }
    }

    private static ByteArrayFile readFile(String name) throws IOException {
        return new ByteArrayFile(Files.readAllBytes(DIRECTORY.resolve(name)));
    }

    private RangeStore loadConversion(Version1Converter converter, IdInterval interval) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        converter.writeBaseFile(heap, 0, 0, Channels.newChannel(output));
        SegmentFile file = SegmentFile.open("converted", new ByteArrayFile(output.toByteArray()));
        return new SegmentSource(List.of(file), _ -> {}).loadStore(heap, interval);
    }

    private static String describeMembers(RangeVersion version, String name, Expression expression) {
        IdInterval interval = version.getInterval();
        long[] userIds = Evaluator.getForCurrentThread()
                .select(Plan.compile(expression), version, interval, Long.MAX_VALUE, Integer.MAX_VALUE)
                .ids()
                .toArray();
        return name + " " + interval.firstId() + " " + interval.lastId() + " " + userIds.length + " "
                + Arrays.hashCode(userIds);
    }
}
