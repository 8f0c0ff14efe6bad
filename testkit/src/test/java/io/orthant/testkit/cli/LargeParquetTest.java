package io.orthant.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Parquet files that are large enough to load in parallel slices. */
class LargeParquetTest {
    private static final Path TABLES = Path.of("src/test/resources/tables").toAbsolutePath();

    @TempDir
    static Path directory;

    @AutoClose
    static LocalCluster cluster;

    static Shell shell;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = LocalCluster.start(
                directory.resolve("cluster"), LocalClusterOptions.ofFreePorts(1).withHeap("512m"));
        shell = new Shell(directory, Shell.CHECKOUT);
        shell.setVariable("ORTHANT_URL", cluster.getUrls().getFirst());
    }

    @Test
    void importsEachRowOnce() throws IOException {
        String output = shell.runOrthant("import", TABLES.resolve("large.parquet"), "--tag-columns", "block");

        assertThat(output).contains("2,100,000 pairs from 1 file ");
        assertThat(shell.runOrthant("tags", "--prefix", "block:").lines().skip(1))
                .hasSize(21)
                .allMatch(line -> line.endsWith(",100000"));
    }

    @Test
    void opensOnlyTheReadersThatFitTheHeap() throws IOException {
        Shell.Result result = importWithHeap("52m");

        assertThat(result.output()).as(result.errors()).contains("2,100,000 pairs from 1 file ");
    }

    @Test
    void exitsAtOnceIfTheHeapIsExhausted() throws IOException {
        Shell.Result result = importWithHeap("12m");

        assertThat(result.exitCode()).as(result.errors()).isEqualTo(3);
        assertThat(result.errors()).contains("Terminating due to java.lang.OutOfMemoryError");
        assertThat(result.output()).isEmpty();
    }

    @Test
    void appliesRemovalsInTheOrderOfTheRows() throws IOException {
        shell.runOrthant("import", TABLES.resolve("large-ordered.parquet"), "--tag", "ordered");

        assertThat(shell.runOrthant("count", "ordered")).isEqualTo("1900000\n");
    }

    @Test
    void namesTheSliceOfAnInvalidRow() throws IOException {
        Shell.Result result = shell.tryOrthant(
                "import", TABLES.resolve("large.parquet"), "--id-column", "sparse_id", "--tag-columns", "BLOCK");

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.errors()).contains("rows 1,500,001 to 1,750,000: line 2: user_id is empty");
        assertThat(shell.runOrthant("tags", "--prefix", "BLOCK:")).doesNotContain("BLOCK:");
    }

    private static Shell.Result importWithHeap(String heap) throws IOException {
        Shell limited = new Shell(directory, Shell.CHECKOUT);
        limited.setVariable("ORTHANT_URL", cluster.getUrls().getFirst());
        limited.setVariable("ORTHANT_JAVA_OPTS", "-Xmx" + heap);
        return limited.tryOrthant("import", TABLES.resolve("large.parquet"), "--tag-columns", "block", "--append");
    }
}
