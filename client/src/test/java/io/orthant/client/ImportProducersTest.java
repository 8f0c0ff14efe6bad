package io.orthant.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.ImportProducers.Identity;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.ImportParameters;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.LocalDateTime;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImportProducersTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 100_000})
    void recognizesPartsThatAreArchivedAgainLater(int idCount) throws IOException {
        assertThat(identifyParts(createIds(0, idCount), 2001))
                .isEqualTo(identifyParts(createIds(0, idCount), 2002))
                .isNotEqualTo(identifyParts(createIds(1, idCount), 2001));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 100_000})
    void recognizesABodyThatIsCompressedAgainLater(int idCount) throws IOException {
        assertThat(identifyGzip(createIds(0, idCount), 1))
                .isEqualTo(identifyGzip(createIds(0, idCount), 2))
                .isNotEqualTo(identifyGzip(createIds(1, idCount), 1));
    }

    private static byte[] createIds(int startId, int endId) {
        return IntStream.range(startId, endId)
                .mapToObj(id -> id + "\n")
                .collect(Collectors.joining())
                .getBytes(UTF_8);
    }

    private static Identity identifyParts(byte[] content, int year) throws IOException {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try (ZipOutputStream archive = new ZipOutputStream(body)) {
            archive.setLevel(Deflater.NO_COMPRESSION);
            ZipEntry entry = new ZipEntry("part-0.csv");
            entry.setTimeLocal(LocalDateTime.of(year, 1, 1, 0, 0));
            archive.putNextEntry(entry);
            archive.write(content);
        }
        return Identity.of(new ImportParameters(ImportFormat.PARTS, "a", false, false), body.toByteArray());
    }

    private static Identity identifyGzip(byte[] content, int modificationSeconds) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (GZIPOutputStream gzip = new GZIPOutputStream(output)) {
            gzip.write(content);
        }
        byte[] body = output.toByteArray();
        body[4] = (byte) modificationSeconds;
        return Identity.of(new ImportParameters(ImportFormat.IDS, "a", false, false), body);
    }
}
