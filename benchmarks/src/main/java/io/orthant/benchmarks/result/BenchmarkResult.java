package io.orthant.benchmarks.result;

import io.orthant.benchmarks.check.CheckResult;
import io.orthant.benchmarks.workload.Dataset;
import io.orthant.client.api.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The content of a result file. */
public record BenchmarkResult(
        int formatVersion, Dataset dataset, List<Measurement> measurements, List<Event> events, CheckResult check) {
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
        return new BenchmarkResult(formatVersion, dataset, measurements, newEvents, check);
    }
}
