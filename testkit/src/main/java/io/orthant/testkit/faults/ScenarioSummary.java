package io.orthant.testkit.faults;

import io.orthant.benchmarks.result.BenchmarkResult.Event;
import io.orthant.benchmarks.result.LatencySummary;
import io.orthant.benchmarks.result.Measurement;
import io.orthant.benchmarks.result.RequestKind;
import io.orthant.benchmarks.result.Samples;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A table with one row per scenario, and one per event for the counts that started during it. */
final class ScenarioSummary {
    private static final int WINDOW_SECONDS = 10;

    private final StringBuilder text = new StringBuilder(
            "scenario: failed requests, worst 10 s p99 of counts/updates | event: seconds, p99, x steady, max\n");
    private double steadyP99 = Double.NaN;

    void addScenario(
            Scenario scenario,
            List<Measurement> parts,
            List<Event> events,
            int otherFailureCount,
            double overloadGoodput) {
        double startSeconds = parts.getFirst().startEpochSeconds();
        double seconds = parts.getLast().startEpochSeconds()
                - startSeconds
                + parts.getLast().settings().durationSeconds();
        Samples counts = joinSamples(parts, RequestKind.COUNT);
        Samples updates = joinSamples(parts, RequestKind.UPDATE);
        LatencySummary whole = counts.summarize(0, seconds);
        LatencySummary exports = joinSamples(parts, RequestKind.EXPORT).summarize(0, seconds);
        LatencySummary bursts = joinSamples(parts, RequestKind.BURST_COUNT).summarize(0, seconds);
        if (scenario == Scenario.STEADY) {
            steadyP99 = whole.p99();
        }
        int failureCount = otherFailureCount
                + whole.failureCount()
                + exports.failureCount()
                + bursts.failureCount()
                + updates.summarize(0, seconds).failureCount();
        text.append(String.format(
                Locale.ROOT,
                "%s: %d, %.0f/%.0f",
                scenario.getLabel(),
                failureCount,
                findWorstP99(counts, seconds),
                findWorstP99(updates, seconds)));
        if (events.isEmpty()) {
            appendPeriod("all", seconds, whole);
        }
        for (Event event : events) {
            double from = event.fromEpochSeconds() - startSeconds;
            double to = event.toEpochSeconds() - startSeconds;
            String name = event.name().equals(scenario.getLabel()) ? "event" : event.name();
            appendPeriod(name, to - from, counts.summarize(from, to));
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
        parts.stream()
                .map(Measurement::errorCounts)
                .filter(errors -> !errors.isEmpty())
                .forEach(errors -> text.append(" | ").append(errors));
        text.append('\n');
    }

    String getText() {
        return text.toString();
    }

    /** The times of the result count from the start of the first part. */
    private static Samples joinSamples(List<Measurement> parts, RequestKind kind) {
        return parts.stream()
                .map(part -> {
                    long offsetMicros =
                            (long) ((part.startEpochSeconds() - parts.getFirst().startEpochSeconds()) * 1e6);
                    Samples samples = part.getSamples(kind);
                    return new Samples(
                            LongStream.of(samples.scheduledMicros())
                                    .map(micros -> micros + offsetMicros)
                                    .toArray(),
                            samples.latencyMicros());
                })
                .reduce(Samples::merge)
                .orElseThrow();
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
