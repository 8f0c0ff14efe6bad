package io.orthant.benchmarks.load;

import io.orthant.benchmarks.result.LoadSettings;
import io.orthant.benchmarks.result.Measurement;
import io.orthant.benchmarks.result.NodeUsage;
import io.orthant.benchmarks.result.RequestKind;
import io.orthant.benchmarks.result.Samples;
import io.orthant.client.OrthantException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Collects the latencies and errors of one measurement on one client machine. Any thread may call it. */
final class SampleRecorder {
    private final long startNanos;
    private final Map<RequestKind, LongStream.Builder> scheduledMicros = new TreeMap<>();
    private final Map<RequestKind, LongStream.Builder> latencyMicros = new TreeMap<>();
    private final Map<String, Long> errorCounts = new TreeMap<>();
    private final Map<String, String> errorExamples = new TreeMap<>();

    SampleRecorder(long startNanos) {
        this.startNanos = startNanos;
    }

    synchronized void recordReply(
            RequestKind kind, long scheduledNanos, long repliedNanos, @Nullable Throwable failure) {
        scheduledMicros.computeIfAbsent(kind, key -> LongStream.builder()).add((scheduledNanos - startNanos) / 1_000);
        latencyMicros
                .computeIfAbsent(kind, key -> LongStream.builder())
                .add(failure == null ? (repliedNanos - scheduledNanos) / 1_000 : Samples.FAILED);
        if (failure != null) {
            OrthantException error = OrthantException.from(failure);
            String key =
                    kind.name().toLowerCase(Locale.ROOT) + " " + error.getCode().getWireName();
            errorCounts.merge(key, 1L, Long::sum);
            errorExamples.putIfAbsent(key, error.getDetail());
        }
    }

    synchronized Measurement createMeasurement(
            LoadSettings settings,
            double startEpochSeconds,
            double clientCpuCores,
            int rangeCount,
            List<NodeUsage> nodes) {
        Map<RequestKind, Samples> samples = new TreeMap<>();
        scheduledMicros.forEach((kind, scheduled) -> samples.put(
                kind,
                new Samples(
                        scheduled.build().toArray(),
                        Objects.requireNonNull(latencyMicros.get(kind)).build().toArray())));
        return new Measurement(
                settings, startEpochSeconds, samples, errorCounts, errorExamples, clientCpuCores, rangeCount, nodes);
    }
}
