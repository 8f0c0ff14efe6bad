package io.orthant.benchmarks.result;

import io.orthant.benchmarks.check.CheckResult;
import io.orthant.benchmarks.workload.UpdateGenerator;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Prints results as tables. */
public final class TextReport {
    private final PrintWriter output;

    public TextReport(PrintWriter output) {
        this.output = output;
    }

    public void printResult(BenchmarkResult result, boolean includesTimeline) {
        for (Measurement measurement : result.measurements()) {
            printMeasurement(measurement);
            printEvents(measurement, result.events());
            if (includesTimeline) {
                printTimeline(measurement);
            }
        }
        printResidentMemory(result);
        printCheck(result.check());
    }

    public void printResidentMemory(BenchmarkResult result) {
        List<NodeUsage> nodes = result.measurements().isEmpty()
                ? List.of()
                : result.measurements().getLast().nodes();
        double megabytes =
                nodes.stream().mapToDouble(NodeUsage::residentMegabytes).sum();
        if (megabytes > 0) {
            int replicaCount = Math.min(3, nodes.size());
            printLine(
                    "resident memory: %.0f MB, %.2f bytes per loaded pair and replica",
                    megabytes, megabytes * 1e6 / replicaCount / result.dataset().estimatePairCount());
        }
    }

    public void printMeasurement(Measurement measurement) {
        LoadSettings settings = measurement.settings();
        double seconds = settings.durationSeconds();
        printLine(
                "%n%.0f s at %.0f counts/s and %.0f updates/s; %d nodes, %d ranges; Unix time %.1f",
                seconds,
                settings.countsPerSecond(),
                settings.updatesPerSecond(),
                measurement.nodes().size(),
                measurement.rangeCount(),
                measurement.startEpochSeconds());
        printHeader();
        for (RequestKind kind : RequestKind.values()) {
            printRow(formatKind(kind), measurement.summarize(kind));
        }
        double countGoodput = measurement.getSamples(RequestKind.COUNT).computeGoodput(seconds);
        double nodeCores =
                measurement.nodes().stream().mapToDouble(NodeUsage::cpuCores).sum();
        printLine(
                "goodput: %.0f counts/s, %.0f updates/s; cores used: nodes %.1f, load generators %.1f",
                countGoodput,
                measurement.getSamples(RequestKind.UPDATE).computeGoodput(seconds) * UpdateGenerator.PAIRS_PER_REQUEST,
                nodeCores,
                measurement.clientCpuCores());
        measurement
                .errorCounts()
                .forEach((key, count) -> printLine(
                        "failed, with the warm-up: %d x %s, such as: %s",
                        count, key, measurement.errorExamples().get(key)));
        if (!measurement.nodes().isEmpty()) {
            printLine("%-30s %9s %9s %7s", "per node", "median", "busiest", "ratio");
            printUsage("CPU, cores", measurement.nodes(), NodeUsage::cpuCores);
            printUsage("heap, MB", measurement.nodes(), NodeUsage::heapMegabytes);
            printUsage("sent, MB/s", measurement.nodes(), NodeUsage::sentMegabytesPerSecond);
            printUsage("received, MB/s", measurement.nodes(), NodeUsage::receivedMegabytesPerSecond);
            printUsage("longest GC pause, ms", measurement.nodes(), NodeUsage::gcPauseMillis);
        }
    }

    public void printCheck(CheckResult check) {
        if (check.equals(CheckResult.EMPTY)) {
            printLine("%nno answer is checked");
            return;
        }
        printLine(
                "%nchecked %d answers (%d against one value, mean bound width %.1f) and %d final tag sizes: %d wrong",
                check.answerCount(),
                check.exactAnswerCount(),
                (double) check.boundWidthSum() / Math.max(1, check.answerCount()),
                check.checkedTagCount(),
                check.wrongCount());
        check.examples().forEach(example -> printLine("WRONG: %s", example));
    }

    /** Prints the requests that start during each event. */
    public void printEvents(Measurement measurement, List<BenchmarkResult.Event> events) {
        for (BenchmarkResult.Event event : events) {
            double fromSeconds = event.fromEpochSeconds() - measurement.startEpochSeconds();
            double toSeconds = event.toEpochSeconds() - measurement.startEpochSeconds();
            if (toSeconds < 0 || fromSeconds > measurement.settings().durationSeconds()) {
                continue;
            }
            printLine("during %s, from %.1f to %.1f s:", event.name(), fromSeconds, toSeconds);
            for (RequestKind kind : List.of(RequestKind.COUNT, RequestKind.UPDATE)) {
                printRow("  " + formatKind(kind), measurement.getSamples(kind).summarize(fromSeconds, toSeconds));
            }
        }
    }

    private void printTimeline(Measurement measurement) {
        printLine(
                "%6s %10s %10s %10s %11s %11s %7s",
                "second", "count p50", "count p99", "count max", "update p50", "update max", "failed");
        for (int second = -(int) measurement.settings().warmUpSeconds();
                second < measurement.settings().durationSeconds();
                second++) {
            LatencySummary counts = measurement.getSamples(RequestKind.COUNT).summarize(second, second + 1);
            LatencySummary updates = measurement.getSamples(RequestKind.UPDATE).summarize(second, second + 1);
            printLine(
                    "%6d %10.1f %10.1f %10.1f %11.1f %11.1f %7d",
                    second,
                    counts.p50(),
                    counts.p99(),
                    counts.max(),
                    updates.p50(),
                    updates.max(),
                    counts.failureCount() + updates.failureCount());
        }
    }

    private void printHeader() {
        printLine(
                "%-30s %9s %7s %8s %8s %8s %8s %8s",
                "latency, ms", "requests", "failed", "p50", "p90", "p99", "p99.9", "max");
    }

    private void printRow(String name, LatencySummary summary) {
        if (summary.requestCount() > 0) {
            printLine(
                    "%-30s %9d %7d %8.1f %8.1f %8.1f %8.1f %8.1f",
                    name,
                    summary.requestCount(),
                    summary.failureCount(),
                    summary.p50(),
                    summary.p90(),
                    summary.p99(),
                    summary.p999(),
                    summary.max());
        }
    }

    private void printUsage(String name, List<NodeUsage> nodes, ToDoubleFunction<NodeUsage> value) {
        List<NodeUsage> sorted =
                nodes.stream().sorted(Comparator.comparingDouble(value)).toList();
        double median = value.applyAsDouble(sorted.get((sorted.size() - 1) / 2));
        double maximum = value.applyAsDouble(sorted.getLast());
        printLine(
                "%-30s %9.2f %9.2f %7.2f  %s",
                name, median, maximum, maximum / median, sorted.getLast().nodeId());
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation would be the only use of its library.
    private void printLine(String format, @Nullable Object... arguments) {
        output.println(String.format(Locale.ROOT, format, arguments));
        output.flush();
    }

    private static String formatKind(RequestKind kind) {
        return kind.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
