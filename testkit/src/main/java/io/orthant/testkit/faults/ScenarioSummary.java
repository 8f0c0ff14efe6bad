package io.orthant.testkit.faults;

import io.orthant.benchmarks.result.BenchmarkResult.Event;
import io.orthant.benchmarks.result.LatencySummary;
import io.orthant.benchmarks.result.Measurement;
import io.orthant.benchmarks.result.RequestKind;
import io.orthant.benchmarks.result.Samples;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** A table with one row per scenario, and one per event for the counts that started during it. */
final class ScenarioSummary {
    private static final int WINDOW_SECONDS = 10;

    private final StringBuilder text = new StringBuilder(
            "scenario: failed requests, worst 10 s p99 of counts/updates | event: seconds, p99, x steady, max\n");
    private double steadyP99 = Double.NaN;

    void addScenario(
            Scenario scenario,
            Measurement measurement,
            List<Event> events,
            int otherFailureCount,
            double overloadGoodput) {
        Samples counts = measurement.getSamples(RequestKind.COUNT);
        double seconds = measurement.settings().durationSeconds();
        LatencySummary whole = measurement.summarize(RequestKind.COUNT);
        LatencySummary exports = measurement.summarize(RequestKind.EXPORT);
        LatencySummary bursts = measurement.summarize(RequestKind.BURST_COUNT);
        if (scenario == Scenario.STEADY) {
            steadyP99 = whole.p99();
        }
        int failureCount = otherFailureCount
                + whole.failureCount()
                + exports.failureCount()
                + bursts.failureCount()
                + measurement.summarize(RequestKind.UPDATE).failureCount();
        text.append(String.format(
                Locale.ROOT,
                "%s: %d, %.0f/%.0f",
                scenario.getLabel(),
                failureCount,
                findWorstP99(counts, seconds),
                findWorstP99(measurement.getSamples(RequestKind.UPDATE), seconds)));
        if (events.isEmpty()) {
            appendPeriod("all", seconds, whole);
        }
        for (Event event : events) {
            double from = event.fromEpochSeconds() - measurement.startEpochSeconds();
            double to = event.toEpochSeconds() - measurement.startEpochSeconds();
            String name = event.name().equals(scenario.getLabel()) ? "event" : event.name();
            appendPeriod(to > seconds ? name + " (outlasted the load)" : name, to - from, counts.summarize(from, to));
        }
        if (scenario == Scenario.OVERLOAD) {
            text.append(String.format(Locale.ROOT, " | second client: %.0f counts/s answered", overloadGoodput));
        }
        if (bursts.requestCount() > 0) {
            text.append(String.format(Locale.ROOT, " | bursts: p99 %.0f", bursts.p99()));
        }
        if (exports.requestCount() > 0) {
            text.append(String.format(
                    Locale.ROOT, " | %d exports, median %.1f s", exports.requestCount(), exports.p50() / 1e3));
        }
        if (!measurement.errorCounts().isEmpty()) {
            text.append(" | ").append(measurement.errorCounts());
        }
        text.append('\n');
    }

    String getText() {
        return text.toString();
    }

    private static double findWorstP99(Samples samples, double seconds) {
        return IntStream.rangeClosed(0, Math.max(0, (int) seconds - WINDOW_SECONDS))
                .mapToDouble(start ->
                        samples.summarize(start, start + WINDOW_SECONDS).p99())
                .max()
                .orElseThrow();
    }

    private void appendPeriod(String name, double seconds, LatencySummary counts) {
        text.append(String.format(Locale.ROOT, " | %s: %.1f s", name, seconds));
        if (counts.requestCount() > 0) {
            text.append(String.format(
                    Locale.ROOT, ", %.0f, %.1fx, %.0f", counts.p99(), counts.p99() / steadyP99, counts.max()));
        }
    }
}
