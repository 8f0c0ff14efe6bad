package io.orthant.benchmarks.result;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One period of constant load.
 *
 * @param startEpochSeconds the Unix time at which the warm-up ended
 * @param errorCounts by request kind and error code
 * @param errorExamples one message for each key of {@code errorCounts}
 * @param clientCpuCores the mean CPU use of the load generators
 */
public record Measurement(
        LoadSettings settings,
        double startEpochSeconds,
        Map<RequestKind, Samples> samples,
        Map<String, Long> errorCounts,
        Map<String, String> errorExamples,
        double clientCpuCores,
        int rangeCount,
        List<NodeUsage> nodes) {

    /** Adds what another client machine recorded during the same period. */
    public Measurement merge(Measurement other) {
        Map<RequestKind, Samples> mergedSamples = new TreeMap<>(samples);
        other.samples.forEach((kind, value) -> mergedSamples.merge(kind, value, Samples::merge));
        Map<String, Long> mergedCounts = new TreeMap<>(errorCounts);
        other.errorCounts.forEach((key, count) -> mergedCounts.merge(key, count, Long::sum));
        Map<String, String> mergedExamples = new TreeMap<>(other.errorExamples);
        mergedExamples.putAll(errorExamples);
        return new Measurement(
                settings,
                startEpochSeconds,
                mergedSamples,
                mergedCounts,
                mergedExamples,
                clientCpuCores + other.clientCpuCores,
                rangeCount,
                nodes);
    }

    public Samples getSamples(RequestKind kind) {
        return samples.getOrDefault(kind, new Samples(new long[0], new long[0]));
    }

    public LatencySummary summarize(RequestKind kind) {
        return getSamples(kind).summarize(0, settings.durationSeconds());
    }
}
