package io.orthant.bitmap.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.RangeVersion;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
