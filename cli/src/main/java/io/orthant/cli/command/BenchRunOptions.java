package io.orthant.cli.command;

import io.orthant.benchmarks.load.BenchmarkRun;
import io.orthant.benchmarks.load.ClientGroup;
import io.orthant.benchmarks.load.SaturationSearch;
import io.orthant.benchmarks.result.BenchmarkResult;
import io.orthant.benchmarks.result.LoadSettings;
import io.orthant.benchmarks.result.RequestKind;
import io.orthant.benchmarks.result.TextReport;
import io.orthant.client.OrthantClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe the load, and the run that they cause. */
final class BenchRunOptions {
    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "Of each measurement (default: ${DEFAULT-VALUE}).")
    double durationSeconds = 60;

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            description = "Checked but not measured (default: ${DEFAULT-VALUE}).")
    double warmUpSeconds = 15;

    @Option(names = "--counts-per-second", description = "Over all client machines (default: the profile's, or 1000).")
    @Nullable
    Double countsPerSecond;

    @Option(names = "--updates-per-second", description = "Pairs, in requests of 5,000 (default: ${DEFAULT-VALUE}).")
    double updatesPerSecond = LoadSettings.REFERENCE_UPDATES_PER_SECOND;

    @Option(names = "--connections", description = "The limit of counts in flight (default: ${DEFAULT-VALUE}).")
    int connectionCount = LoadSettings.REFERENCE_CONNECTION_COUNT;

    @Option(names = "--burst", description = "Adds this many simultaneous counts every 10 s.")
    int burstSize;

    @Option(names = "--exports", description = "Adds this many concurrent exports of half of all users.")
    int exportCount;

    @Option(names = "--stalled-exports", description = "How many of the exports stop reading until the end.")
    int stalledExportCount;

    @Option(
            names = "--saturate",
            paramLabel = "count|update",
            description =
                    "Searches for the highest such rate with a p99 of at most 250 ms, and then applies twice that.")
    @Nullable
    RequestKind saturatedKind;

    @Option(names = "--seed", description = "Selects the queries and arrival times (default: a new one).")
    long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

    @Option(names = "--output", paramLabel = "FILE", description = "Writes the result, with every latency, as JSON.")
    @Nullable
    Path outputFile;

    /** Returns the exit code: 1 if an answer was wrong. */
    int runBenchmark(OrthantClient client, ClientGroup group, double defaultCountsPerSecond, PrintWriter output)
            throws IOException {
        LoadSettings settings = new LoadSettings(
                warmUpSeconds,
                durationSeconds,
                Objects.requireNonNullElse(countsPerSecond, defaultCountsPerSecond),
                updatesPerSecond,
                connectionCount,
                burstSize,
                exportCount,
                stalledExportCount);
        PrintWriter firstClientOutput = group.isFirst() ? output : new PrintWriter(Writer.nullWriter());
        TextReport report = new TextReport(firstClientOutput);
        BenchmarkRun run = new BenchmarkRun(client, group, seed);
        firstClientOutput.println("running with --seed " + seed);
        firstClientOutput.flush();
        if (saturatedKind == null) {
            report.printMeasurement(run.measureLoad(settings));
        } else {
            double rate = SaturationSearch.findSaturationRate(run, settings, saturatedKind, report::printMeasurement);
            firstClientOutput.printf(Locale.ROOT, "%nsaturation: %.0f per second%n", rate);
        }
        BenchmarkResult result = run.checkAnswers();
        report.printCheck(result.check());
        if (outputFile != null && group.isFirst()) {
            result.writeFile(outputFile);
        }
        return result.check().wrongCount() == 0 ? 0 : 1;
    }
}
