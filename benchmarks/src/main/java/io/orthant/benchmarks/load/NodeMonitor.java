package io.orthant.benchmarks.load;

import io.orthant.benchmarks.result.NodeUsage;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;

/** Samples each node's metrics during a measurement. */
final class NodeMonitor {
    /** Frequent enough to see the heap's sawtooth. */
    private static final double MIN_PERIOD_SECONDS = 5;

    /** Every count waits for every node, so in a large cluster the sum of all requests for metrics would delay it. */
    private static final double MAX_REQUESTS_PER_SECOND = 20;

    private static final Pattern CPU_NANOS = compileMetric("process_cpu_time_ns_total");
    private static final Pattern HEAP_BYTES = compileMetric("jvm_memory_used_bytes(?=\\{area=\"heap\")");
    private static final Pattern RESIDENT_BYTES = compileMetric("orthant_resident_bytes");
    private static final Pattern SENT_BYTES = compileMetric("orthant_\\w*sent_bytes_total");
    private static final Pattern RECEIVED_BYTES = compileMetric("orthant_\\w*received_bytes_total");
    private static final Pattern GC_PAUSE_SECONDS = compileMetric("jvm_gc_pause_seconds_max");

    private record Reading(
            long nanos,
            double cpuNanos,
            double heapBytes,
            double residentBytes,
            double sentBytes,
            double receivedBytes,
            double gcPauseSeconds) {}

    private final OrthantClient client;
    private final ClientGroup group;
    private final List<NodeInfo> nodes;
    private final Map<String, List<Reading>> readings = new TreeMap<>();

    NodeMonitor(OrthantClient client, ClientGroup group, List<NodeInfo> nodes) {
        this.client = client;
        this.group = group;
        this.nodes = nodes;
    }

    /** Returns after the duration. A node that answered fewer than two requests is left out. */
    List<NodeUsage> measureUsage(long startNanos, double durationSeconds) {
        int periodCount =
                (int) Math.ceil(durationSeconds / Math.max(MIN_PERIOD_SECONDS, nodes.size() / MAX_REQUESTS_PER_SECOND));
        List<CompletableFuture<?>> requests = new ArrayList<>();
        for (int period = 0; period <= periodCount; period++) {
            for (int index = 0; index < nodes.size(); index++) {
                // Spreading the requests keeps them from forming a burst of their own.
                double seconds = durationSeconds * (period + (double) index / nodes.size()) / (periodCount + 1);
                group.sleepUntil(startNanos + Schedule.toNanos(seconds));
                NodeInfo node = nodes.get(index);
                requests.add(client.getMetricsAsync(node.httpUrl())
                        .thenAccept(text -> addReading(node.nodeId(), parseReading(text)))
                        .exceptionally(failure -> null));
            }
        }
        requests.forEach(CompletableFuture::join);
        return summarizeReadings();
    }

    private synchronized void addReading(String nodeId, Reading reading) {
        readings.computeIfAbsent(nodeId, key -> new ArrayList<>()).add(reading);
    }

    private synchronized List<NodeUsage> summarizeReadings() {
        List<NodeUsage> usages = new ArrayList<>();
        readings.forEach((nodeId, series) -> {
            if (series.size() > 1) {
                usages.add(new NodeUsage(
                        nodeId,
                        computeRate(series, Reading::cpuNanos) / 1e9,
                        series.stream().mapToDouble(Reading::heapBytes).max().orElseThrow() / 1e6,
                        series.getLast().residentBytes() / 1e6,
                        computeRate(series, Reading::sentBytes) / 1e6,
                        computeRate(series, Reading::receivedBytes) / 1e6,
                        series.stream()
                                        .mapToDouble(Reading::gcPauseSeconds)
                                        .max()
                                        .orElseThrow()
                                * 1e3));
            }
        });
        return usages;
    }

    private Reading parseReading(String text) {
        return new Reading(
                group.getNanos(),
                parseValues(CPU_NANOS, text).sum(),
                parseValues(HEAP_BYTES, text).sum(),
                parseValues(RESIDENT_BYTES, text).sum(),
                parseValues(SENT_BYTES, text).sum(),
                parseValues(RECEIVED_BYTES, text).sum(),
                parseValues(GC_PAUSE_SECONDS, text).max().orElse(0));
    }

    /** Returns the increase per second of a counter, which starts again from 0 when the node restarts. */
    private static double computeRate(List<Reading> series, ToDoubleFunction<Reading> counter) {
        double increase = 0;
        for (int index = 1; index < series.size(); index++) {
            double previous = counter.applyAsDouble(series.get(index - 1));
            double current = counter.applyAsDouble(series.get(index));
            increase += current >= previous ? current - previous : current;
        }
        return increase * 1e9 / (series.getLast().nanos - series.getFirst().nanos);
    }

    private static DoubleStream parseValues(Pattern metric, String text) {
        return metric.matcher(text).results().mapToDouble(match -> Double.parseDouble(match.group(1)));
    }

    private static Pattern compileMetric(String name) {
        return Pattern.compile("\\n" + name + "(?:\\{.*\\})? (\\S+)");
    }
}
