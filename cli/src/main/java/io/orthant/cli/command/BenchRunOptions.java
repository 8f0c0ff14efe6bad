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
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe the load, and the run that they cause. */
final class BenchRunOptions {
    @Option(
            names = "--duration",
            split = ",",
            paramLabel = "SECONDS",
            description = "Of each measurement (default: 60). A list gives one measurement each.")
    List<Double> durationsSeconds = new ArrayList<>();

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            description = "Checked but not measured (default: ${DEFAULT-VALUE}).")
    double warmUpSeconds = 10;

    @Option(
            names = "--counts-per-second",
            split = ",",
            paramLabel = "RATE",
            description =
                    "Over all client machines (default: the profile's, or 1000). A list gives one measurement each.")
    List<Double> countRates = new ArrayList<>();

    @Option(
            names = "--updates-per-second",
            split = ",",
            paramLabel = "RATE",
            description = "Pairs, in requests of 5,000 (default: 500000). A list gives one measurement each.")
    List<Double> updateRates = new ArrayList<>();

    @Option(names = "--connections", description = "The limit of counts in flight (default: ${DEFAULT-VALUE}).")
    int connectionCount = LoadSettings.REFERENCE_CONNECTION_COUNT;

    @Option(names = "--burst", description = "Adds this many simultaneous counts every 10 s.")
    int burstSize;

    @Option(
            names = "--exports",
            split = ",",
            paramLabel = "COUNT",
            description = "Adds this many concurrent exports of half of all users. A list gives one measurement each.")
    List<Integer> exportCounts = new ArrayList<>();

    @Option(
            names = "--stalled-exports",
            split = ",",
            paramLabel = "COUNT",
            description = "How many of the exports stop reading until the end. A list gives one measurement each.")
    List<Integer> stalledExportCounts = new ArrayList<>();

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

    @Option(
            names = "--defer-check",
            description = "Leaves the check to 'bench check', which needs no cluster. Requires --output.")
    boolean defersCheck;

    /** Returns the exit code: 1 if an answer was wrong. */
    int runBenchmark(
            OrthantClient client,
            OrthantClient listingClient,
            ClientGroup group,
            double defaultCountsPerSecond,
            PrintWriter output)
            throws IOException {
        List<LoadSettings> steps = listSteps(defaultCountsPerSecond);
        if (saturatedKind != null && steps.size() > 1) {
            throw new IllegalArgumentException("--saturate needs one initial rate, but got " + steps.size());
        }
        if (defersCheck && outputFile == null) {
            throw new IllegalArgumentException("--defer-check requires --output");
        }
        PrintWriter firstClientOutput = group.isFirst() ? output : new PrintWriter(Writer.nullWriter());
        TextReport report = new TextReport(firstClientOutput);
        BenchmarkRun run = new BenchmarkRun(client, listingClient, group, seed);
        firstClientOutput.println("running with --seed " + seed);
        firstClientOutput.flush();
        if (saturatedKind == null) {
            for (LoadSettings settings : steps) {
                report.printMeasurement(run.measureLoad(settings));
            }
        } else {
            double rate =
                    SaturationSearch.findSaturationRate(run, steps.getFirst(), saturatedKind, report::printMeasurement);
            firstClientOutput.printf(Locale.ROOT, "%nsaturation: %.0f per second%n", rate);
        }
        // The latencies must outlive a failure of the final listing, and the observations one of the check.
        writeResult(run.getUncheckedResult(), group);
        BenchmarkResult result = run.finishRun();
        writeResult(result, group);
        report.printResidentMemory(result);
        if (group.isFirst() && !defersCheck) {
            result = result.checkAnswers();
            writeResult(result, group);
        }
        report.printCheck(result.check());
        return result.check().wrongCount() == 0 ? 0 : 1;
    }

    List<LoadSettings> listSteps(double defaultCountsPerSecond) {
        int stepCount = Stream.of(durationsSeconds, countRates, updateRates, exportCounts, stalledExportCounts)
                .mapToInt(List::size)
                .reduce(1, Math::max);
        return IntStream.range(0, stepCount)
                .mapToObj(index -> new LoadSettings(
                        warmUpSeconds,
                        getStepValue(durationsSeconds, index, 60.0),
                        getStepValue(countRates, index, defaultCountsPerSecond),
                        getStepValue(updateRates, index, LoadSettings.REFERENCE_UPDATES_PER_SECOND),
                        connectionCount,
                        burstSize,
                        getStepValue(exportCounts, index, 0),
                        getStepValue(stalledExportCounts, index, 0)))
                .toList();
    }

    private void writeResult(BenchmarkResult result, ClientGroup group) throws IOException {
        if (outputFile != null && group.isFirst()) {
            result.writeFile(outputFile);
        }
    }

    /** The last value of a list also applies to all later measurements. */
    private static <T> T getStepValue(List<T> values, int index, T defaultValue) {
        return values.isEmpty() ? defaultValue : values.get(Math.min(index, values.size() - 1));
    }
}
