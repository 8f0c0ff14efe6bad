package io.orthant.benchmarks.result;

/** What one node used during a measurement, from its metrics. Rates are means, and sizes are maxima. */
public record NodeUsage(
        String nodeId,
        double cpuCores,
        double heapMegabytes,
        double residentMegabytes,
        double sentMegabytesPerSecond,
        double receivedMegabytesPerSecond,
        double gcPauseMillis) {}
