package io.orthant.benchmarks.result;

import java.util.Arrays;

/** Latency percentiles in milliseconds. A failed request counts as infinitely slow. */
public record LatencySummary(
        int requestCount, int failureCount, double p50, double p90, double p99, double p999, double max) {

    static LatencySummary of(long[] latencyMicros) {
        double[] millis = Arrays.stream(latencyMicros)
                .mapToDouble(micros -> micros == Samples.FAILED ? Double.POSITIVE_INFINITY : micros / 1e3)
                .sorted()
                .toArray();
        return new LatencySummary(
                millis.length,
                (int) Arrays.stream(millis).filter(Double::isInfinite).count(),
                getPercentile(millis, 0.5),
                getPercentile(millis, 0.9),
                getPercentile(millis, 0.99),
                getPercentile(millis, 0.999),
                getPercentile(millis, 1));
    }

    private static double getPercentile(double[] sorted, double fraction) {
        return sorted.length == 0 ? 0 : sorted[(int) Math.ceil(fraction * sorted.length) - 1];
    }
}
