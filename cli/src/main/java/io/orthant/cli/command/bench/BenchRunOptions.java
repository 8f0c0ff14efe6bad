package io.orthant.cli.command.bench;

import io.orthant.benchmarks.load.BenchmarkRun;
import io.orthant.benchmarks.load.ClientGroup;
import io.orthant.benchmarks.load.ClusterClients;
import io.orthant.benchmarks.load.RunListener;
import io.orthant.benchmarks.load.SaturationSearch;
import io.orthant.benchmarks.result.BenchmarkResult;
import io.orthant.benchmarks.result.LoadSettings;
import io.orthant.benchmarks.result.Measurement;
import io.orthant.benchmarks.result.RequestKind;
import io.orthant.benchmarks.result.TextReport;
import io.orthant.benchmarks.result.Window;
import io.orthant.benchmarks.workload.Dataset;
import io.orthant.benchmarks.workload.Profile;
import io.orthant.benchmarks.workload.Workload;
import io.orthant.client.OrthantException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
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
                    "Over all client machines (default: the profile's in 'bench local'; otherwise 1000, or 3000 on analyst data)."
                            + " A list gives one measurement each.")
    List<Double> countRates = new ArrayList<>();

    @Option(
            names = "--updates-per-second",
            split = ",",
            paramLabel = "RATE",
            description =
                    "Pairs (default: 500000, or on analyst data 3 per 1,000 users). A list gives one measurement each.")
    List<Double> updateRates = new ArrayList<>();

    @Option(
            names = "--repeat-share",
            split = ",",
            paramLabel = "SHARE",
            description = "Of the counts on analyst data, the share that repeats an audience (default: 0.8)."
                    + " A list gives one measurement each.")
    List<Double> repeatShares = new ArrayList<>();

    @Option(
            names = "--checked-counts",
            paramLabel = "COUNT",
            description = "On analyst data, the size of the random sample that is checked (default: ${DEFAULT-VALUE}).")
    int checkedAnswerCount = BenchmarkRun.DEFAULT_CHECKED_ANSWER_COUNT;

    @Option(
            names = "--connections",
            description = "The limit of counts in flight (default: 300, or 3000 on analyst data).")
    @Nullable
    Integer connectionCount;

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

    /**
     * Returns the exit code: 1 if an answer was wrong. If the cluster fails, it throws after the result is written and checked.
     *
     * @param profile has the default rate of counts; null takes that of the workload
     */
    int runBenchmark(ClusterClients clients, ClientGroup group, @Nullable Profile profile, PrintWriter output)
            throws IOException {
        BenchmarkRun run = new BenchmarkRun(clients, group, seed, checkedAnswerCount);
        List<LoadSettings> steps = listSteps(run.getDataset(), profile);
        PrintWriter firstClientOutput = group.isFirst() ? output : new PrintWriter(Writer.nullWriter());
        TextReport report = new TextReport(firstClientOutput);
        run.setListener(new RunListener() {
            @Override
            public void handleWindow(Window window) {
                report.printWindow(window);
            }

            @Override
            public void handleMeasurement(Measurement measurement) throws IOException {
                writeResult(run.getUncheckedResult(), group);
                report.printMeasurement(measurement);
            }
        });
        firstClientOutput.println("running with --seed " + seed);
        firstClientOutput.flush();
        BenchmarkResult result;
        try {
            applySteps(run, steps, firstClientOutput);
            result = run.finishRun();
        } catch (OrthantException exception) {
            checkResult(run.abortRun(), group, report);
            throw exception;
        }
        return checkResult(result, group, report);
    }

    /** Refuses the options that contradict each other or {@code dataset}. */
    List<LoadSettings> listSteps(Dataset dataset, @Nullable Profile profile) {
        LoadSettings defaults = LoadSettings.createDefaults(dataset);
        double countsPerSecond = profile == null ? defaults.countsPerSecond() : profile.getCountsPerSecond();
        int stepCount = Stream.of(
                        durationsSeconds, countRates, updateRates, exportCounts, stalledExportCounts, repeatShares)
                .mapToInt(List::size)
                .reduce(1, Math::max);
        if (saturatedKind != null && stepCount > 1) {
            throw new IllegalArgumentException("--saturate needs one initial rate, but got " + stepCount);
        }
        if (defersCheck && outputFile == null) {
            throw new IllegalArgumentException("--defer-check requires --output");
        }
        if (checkedAnswerCount < 0) {
            throw new IllegalArgumentException("--checked-counts must not be negative, but is " + checkedAnswerCount);
        }
        if (dataset.workload() == Workload.REFERENCE && repeatShares.stream().anyMatch(share -> share != 0)) {
            throw new IllegalArgumentException("--repeat-share needs the data of an analyst profile");
        }
        if (dataset.workload() == Workload.ANALYST && exportCounts.stream().anyMatch(count -> count != 0)) {
            throw new IllegalArgumentException("--exports needs the data of a reference profile");
        }
        return IntStream.range(0, stepCount)
                .mapToObj(index -> new LoadSettings(
                        warmUpSeconds,
                        getStepValue(durationsSeconds, index, defaults.durationSeconds()),
                        getStepValue(countRates, index, countsPerSecond),
                        getStepValue(updateRates, index, defaults.updatesPerSecond()),
                        Objects.requireNonNullElse(connectionCount, defaults.connectionCount()),
                        burstSize,
                        getStepValue(exportCounts, index, 0),
                        getStepValue(stalledExportCounts, index, 0),
                        getStepValue(repeatShares, index, defaults.repeatShare())))
                .toList();
    }

    private void applySteps(BenchmarkRun run, List<LoadSettings> steps, PrintWriter output) throws IOException {
        if (saturatedKind == null) {
            for (LoadSettings settings : steps) {
                run.measureLoad(settings);
            }
        } else {
            double rate = SaturationSearch.findSaturationRate(run, steps.getFirst(), saturatedKind);
            output.printf(Locale.ROOT, "%nsaturation: %.0f per second%n", rate);
        }
    }

    /** Returns the exit code. */
    private int checkResult(BenchmarkResult unchecked, ClientGroup group, TextReport report) throws IOException {
        // The observations must outlive a failure of the check.
        writeResult(unchecked, group);
        report.printResidentMemory(unchecked);
        BenchmarkResult result = unchecked;
        if (group.isFirst() && !defersCheck) {
            result = unchecked.checkAnswers();
            writeResult(result, group);
        }
        report.printCheck(result.check());
        return result.check().wrongCount() == 0 ? 0 : 1;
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
