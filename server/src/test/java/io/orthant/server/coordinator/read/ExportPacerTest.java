package io.orthant.server.coordinator.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.orthant.bitmap.IdInterval;
import io.orthant.client.api.ExportFormat;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExportPacerTest {
    private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(10);

    private final Simulation simulation = new Simulation(1, new RecordCodec(List.of()));
    private final EventLoop loop = simulation
            .addMachine("n1")
            .startProcess(512L << 20, new SimpleMeterRegistry())
            .getEnvironment()
            .loop();
    private final ExportPacer pacer = new ExportPacer(loop, 2);
    private int jobCount;
    private int startedCount;

    @ParameterizedTest
    @CsvSource({"1, 80", "2, 40", "1000, 20"})
    void rateFallsWithTheNumberOfJobs(int meanJobCount, int expectedBlocksPerSecond) {
        startJobs(meanJobCount);
        submitBlocks(1_000);
        simulation.runFor(Duration.ofSeconds(1));
        startedCount = 0;
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(startedCount).isBetween(expectedBlocksPerSecond * 9 / 10, expectedBlocksPerSecond * 11 / 10);
    }

    @Test
    void hasNoLimitAfterCountsHaveStopped() {
        startJobs(4);
        jobCount = 0;
        simulation.runFor(Duration.ofSeconds(10));
        submitBlocks(1_000);
        simulation.runFor(Duration.ofMillis(100));
        assertThat(startedCount).isEqualTo(1_000);
    }

    @Test
    void startsASmallExportAtOnce() {
        startJobs(1);
        submitBlocks(16);
        simulation.runFor(Duration.ofMillis(5));
        assertThat(startedCount).isEqualTo(16);
    }

    @Test
    void boundsTheWaitInOverload() {
        startJobs(1_000);
        submitBlocks(1_000);
        simulation.runFor(Duration.ofNanos(ExportPacer.MAX_WAIT_NANOS).plusMillis(100));
        assertThat(startedCount).isEqualTo(1_000);
    }

    @Test
    void waitDoesNotCountAgainstTheTimeoutOfAnExport() {
        ReadCluster cluster = new ReadCluster(1, 3, FanOut.DEFAULT);
        cluster.addUsers("a", 1);
        QueryCoordinator queries = cluster.nodes.getFirst().queries();
        assertThat(measureExports(cluster, queries)).isLessThan(Duration.ofMillis(500));

        EventLoop nodeLoop = cluster.nodes.getFirst().process().getEnvironment().loop();
        nodeLoop.execute(() -> nodeLoop.repeat(SAMPLE_NANOS, () -> {
            for (int index = 0; index < 20; index++) {
                CompletableFuture<?> _ = queries.count("a", ReadCluster.EVERYWHERE);
            }
        }));
        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(cluster.nodes.stream().map(node -> measureExports(cluster, node.queries())))
                .anyMatch(duration -> duration.toMillis() > 1_000);
    }

    /** Returns the time to open 300 exports with a timeout of 500 ms, and fails if one of them does. */
    private static Duration measureExports(ReadCluster cluster, QueryCoordinator queries) {
        long startNanos = cluster.simulation.getNanoTime();
        ReadOptions options = new ReadOptions(IdInterval.ALL, false, 500);
        IntStream.range(0, 300)
                .mapToObj(_ -> queries.openExport("a", ExportFormat.TEXT, options))
                .toList()
                .forEach(export -> cluster.simulation.awaitResult(export).close());
        return Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos);
    }

    private void startJobs(int meanJobCount) {
        jobCount = meanJobCount;
        loop.execute(() -> loop.repeat(SAMPLE_NANOS, () -> pacer.recordJobTime(jobCount * SAMPLE_NANOS)));
        simulation.runFor(Duration.ofSeconds(3));
    }

    private void submitBlocks(int blockCount) {
        loop.execute(() -> IntStream.range(0, blockCount).forEach(_ -> pacer.execute(() -> startedCount++)));
    }
}
