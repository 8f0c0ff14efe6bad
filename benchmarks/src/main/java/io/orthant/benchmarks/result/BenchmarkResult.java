package io.orthant.benchmarks.result;

import io.orthant.benchmarks.check.CheckResult;
import io.orthant.benchmarks.check.Observations;
import io.orthant.benchmarks.workload.Dataset;
import io.orthant.client.api.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of a result file.
 *
 * @param observations null once they are checked
 */
public record BenchmarkResult(
        int formatVersion,
        Dataset dataset,
        List<Measurement> measurements,
        List<Event> events,
        CheckResult check,
        @Nullable Observations observations) {
    public static final int FORMAT_VERSION = 1;

    /** A fault or another event, in Unix time, since another process or machine usually causes it. */
    public record Event(String name, double fromEpochSeconds, double toEpochSeconds) {}

    public static BenchmarkResult readFile(Path file) throws IOException {
        BenchmarkResult result = Json.MAPPER.readValue(file.toFile(), BenchmarkResult.class);
        if (result.formatVersion != FORMAT_VERSION) {
            throw new IOException(
                    file + " has format_version " + result.formatVersion + ", expected " + FORMAT_VERSION);
        }
        return result;
    }

    public void writeFile(Path file) throws IOException {
        Json.MAPPER.writeValue(file.toFile(), this);
    }

    public BenchmarkResult withEvents(List<Event> newEvents) {
        return new BenchmarkResult(formatVersion, dataset, measurements, newEvents, check, observations);
    }

    /** Returns this result with its observations checked, which takes all cores for up to minutes. */
    public BenchmarkResult checkAnswers() {
        return observations == null
                ? this
                : new BenchmarkResult(
                        formatVersion, dataset, measurements, events, observations.checkAnswers(dataset), null);
    }
}
