package io.orthant.cli.importing.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.api.TableColumns;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** These tests check the limit itself, because whether too many readers exhaust a heap depends on timing. */
class ReaderBudgetTest {
    private static final Path PARQUET_FILE = Path.of("../testkit/src/test/resources/tables/large.parquet");

    @Test
    void limitsTheReadersOfAParquetFile() throws IOException {
        assertThat(computeMaxReaderCount(PARQUET_FILE, PARQUET_FILE))
                .isLessThan((int) (Runtime.getRuntime().maxMemory() >> 20));
    }

    @Test
    void limitsTheReadersOfParquetInAnArchive() throws IOException {
        assertThat(computeMaxReaderCount(PARQUET_FILE, null))
                .isLessThanOrEqualTo(computeMaxReaderCount(PARQUET_FILE, PARQUET_FILE));
    }

    @Test
    void limitsTheReadersOfParquetInGzip(@TempDir Path directory) throws IOException {
        Path gzipFile = directory.resolve("large.parquet.gz");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(gzipFile))) {
            Files.copy(PARQUET_FILE, output);
        }

        assertThat(computeMaxReaderCount(gzipFile, gzipFile))
                .isLessThanOrEqualTo(computeMaxReaderCount(PARQUET_FILE, PARQUET_FILE));
    }

    /** The source has the bytes of {@code content}, and is a zip entry if {@code file} is null. */
    private static int computeMaxReaderCount(Path content, @Nullable Path file) throws IOException {
        Source source = new Source(
                content.toString(),
                content.getFileName().toString(),
                Files.size(content),
                file == null,
                false,
                true,
                file,
                null,
                () -> Files.newInputStream(content));
        return ReaderBudget.computeMaxReaderCount(List.of(source), TableColumns.DEFAULT);
    }
}
