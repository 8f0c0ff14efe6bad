package io.orthant.benchmarks.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.benchmarks.workload.Query;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class PeerBenchmarkTest {
    @Test
    void agreesWithRoaringBitmapAfterUpdates(@TempDir Path directory) {
        StringWriter output = new StringWriter();
        int exitCode = new CommandLine(new PeerBenchmark())
                .setOut(new PrintWriter(output))
                .execute(
                        "--work-dir=" + directory,
                        "--profile=SMALL",
                        "--users=262144",
                        "--range-bits=17",
                        "--peers=ROARING",
                        "--update-seconds=2",
                        "--queries=2",
                        "--analyst-queries",
                        "--threads=2",
                        "--pass-sizes=32",
                        "--rounds=1");
        assertThat(exitCode).isZero();
        assertThat(output.toString())
                .contains(
                        "1,000,000 updates",
                        "| Orthant | Only loading | RoaringBitmap ",
                        "| Reference mix |",
                        "| 2 threads |");
    }

    @Test
    void agreesWithRoaringBitmapOnTheAnalystShapes(@TempDir Path directory) {
        StringWriter output = new StringWriter();
        int exitCode = new CommandLine(new PeerBenchmark())
                .setOut(new PrintWriter(output))
                .execute(
                        "--work-dir=" + directory,
                        "--profile=ANALYST_LOCAL",
                        "--users=65536",
                        "--range-bits=17",
                        "--peers=ROARING",
                        "--queries=4",
                        "--warm-up-rounds=0",
                        "--reuse=128",
                        "--rounds=1");
        assertThat(exitCode).isZero();
        assertThat(output.toString())
                .contains("| Threshold of visits |", "| OR of 1,000 |", "| Analyst mix |", "| Repeated after 6.5 s |");
    }

    @Test
    void rejectsUnequalCounts() {
        Comparison comparison = new Comparison(List.of());
        PeerQuery query = PeerQuery.of(Query.ofTag(1));
        comparison.checkCount("first", query, 5);
        assertThatThrownBy(() -> comparison.checkCount("second", query, 6)).hasMessageContaining("6 instead of 5");
    }
}
