package io.orthant.server.coordinator.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.orthant.bitmap.IdInterval;
import io.orthant.client.api.ExportFormat;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.coordinator.read.BulkPacer.Kind;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BulkPacerTest {
    private static final long MILLISECOND = MILLISECONDS.toNanos(1);
    private static final int WORKER_COUNT = 10;
    private static final int MIN_STEPS_PER_SECOND = (int) (BulkPacer.MIN_CORES_PER_WORKER * WORKER_COUNT * 1_000);

    private final Simulation simulation = new Simulation(1, new RecordCodec(List.of()));
    private final EventLoop loop = simulation
            .addMachine("n1")
            .startProcess(512L << 20, new SimpleMeterRegistry())
            .getEnvironment()
            .loop();
    private final BulkPacer pacer = new BulkPacer(loop, WORKER_COUNT, new SimpleMeterRegistry());
    private final int[] startedCounts = new int[Kind.values().length];

    /** 0 while there are no counts. */
    private long countLatencyNanos;

    @Test
    void keepsTheMinimumRateWhileCountsAreSlow() {
        startCounts(2 * BulkPacer.SLOW_COUNT_NANOS);
        submitSteps(Kind.EXPORT_START, 200, MILLISECOND);
        assertThat(measureRate(Kind.EXPORT_START)).isBetween(MIN_STEPS_PER_SECOND, 3 * MIN_STEPS_PER_SECOND / 2);
    }

    @Test
    void fallsBelowTheMinimumRateWhileCountsAreOverloaded() {
        startCounts(2 * BulkPacer.OVERLOADED_COUNT_NANOS);
        keepStepsWaiting(Kind.EXPORT_START, MILLISECOND);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(measureRate(Kind.EXPORT_START))
                .isCloseTo(MIN_STEPS_PER_SECOND / BulkPacer.OVERLOAD_DIVISOR, withinPercentage(15));
    }

    @Test
    void spreadsWideStepsOnlyWhileCountsRun() {
        Runnable submitter = () -> IntStream.range(0, 100)
                .forEach(_ -> pacer.submitWideStep(
                        Kind.EXPORT_START,
                        0,
                        200 * MILLISECOND,
                        simulation.getRandom(),
                        () -> startedCounts[Kind.EXPORT_START.ordinal()]++));
        loop.execute(submitter);
        assertThat(measureRate(Kind.EXPORT_START)).isEqualTo(100);

        startCounts(2 * BulkPacer.SLOW_COUNT_NANOS);
        loop.execute(submitter);

        assertThat(measureRate(Kind.EXPORT_START)).isBetween(10, 40);
    }

    @Test
    void startsSlowlyGrowsWhileCountsAreFastAndFallsQuickly() {
        startCounts(MILLISECOND);
        keepStepsWaiting(Kind.EXPORT_START, MILLISECOND);
        int firstRate = measureRate(Kind.EXPORT_START);
        assertThat(firstRate).isBetween(100, 200);
        assertThat(measureRate(Kind.EXPORT_START)).isCloseTo(2 * firstRate, withinPercentage(15));
        countLatencyNanos = 2 * BulkPacer.SLOW_COUNT_NANOS;
        simulation.runFor(Duration.ofMillis(600));
        assertThat(measureRate(Kind.EXPORT_START)).isCloseTo(MIN_STEPS_PER_SECOND, withinPercentage(10));
    }

    @Test
    void hasNoEffectiveLimitAfterCountsHaveStopped() {
        startCounts(2 * BulkPacer.SLOW_COUNT_NANOS);
        countLatencyNanos = 0;
        simulation.runFor(Duration.ofSeconds(2));
        submitSteps(Kind.EXPORT_START, 4_000, MILLISECOND);
        assertThat(measureRate(Kind.EXPORT_START)).isEqualTo(4_000);
    }

    @Test
    void startsASmallExportAtOnce() {
        startCounts(2 * BulkPacer.SLOW_COUNT_NANOS);
        submitSteps(Kind.EXPORT_START, 8, MILLISECOND);
        simulation.runFor(Duration.ofMillis(5));
        assertThat(startedCounts[Kind.EXPORT_START.ordinal()]).isEqualTo(8);
    }

    @Test
    void sharesTheRateBetweenKindsByCost() {
        startCounts(2 * BulkPacer.SLOW_COUNT_NANOS);
        keepStepsWaiting(Kind.EXPORT_START, MILLISECOND);
        simulation.runFor(Duration.ofSeconds(1));
        keepStepsWaiting(Kind.IMPORT_BATCH, 5 * MILLISECOND);
        assertThat(measureRate(Kind.EXPORT_START)).isCloseTo(MIN_STEPS_PER_SECOND / 2, withinPercentage(15));
        assertThat(measureRate(Kind.IMPORT_BATCH)).isCloseTo(MIN_STEPS_PER_SECOND / 2 / 5, withinPercentage(15));
    }

    @Test
    void spreadsABurstOverTheMaximumWait() {
        startCounts(2 * BulkPacer.SLOW_COUNT_NANOS);
        submitSteps(Kind.EXPORT_START, 1_000, MILLISECOND);
        for (long second = 0; second < NANOSECONDS.toSeconds(BulkPacer.MAX_WAIT_NANOS); second++) {
            assertThat(measureRate(Kind.EXPORT_START)).isBetween(150, 350);
        }
        simulation.runFor(Duration.ofMillis(100));
        assertThat(startedCounts[Kind.EXPORT_START.ordinal()]).isEqualTo(1_000);
    }

    @Test
    void waitDoesNotCountAgainstTheTimeoutOfAnExport() {
        ReadCluster cluster = new ReadCluster(1, 3, FanOut.DEFAULT);
        cluster.addUsers("a", 1);
        QueryCoordinator queries = cluster.nodes.getFirst().queries();
        assertThat(measureExports(cluster, queries)).isLessThan(Duration.ofMillis(500));

        EventLoop nodeLoop = cluster.nodes.getFirst().process().getEnvironment().loop();
        nodeLoop.execute(() -> nodeLoop.repeat(10 * MILLISECOND, () -> {
            CompletableFuture<?> _ = queries.count("a", ReadCluster.EVERYWHERE);
        }));
        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(measureExports(cluster, queries)).isGreaterThan(Duration.ofMillis(600));
    }

    @Test
    void exportStartsWhileAdmissionControlRefusesCounts() {
        ReadCluster cluster = new ReadCluster(1, 3, FanOut.DEFAULT);
        cluster.addUsers("a", 1);
        QueryCoordinator queries = cluster.nodes.getFirst().queries();
        List<? extends CompletableFuture<?>> counts = IntStream.range(0, 3_000)
                .mapToObj(_ -> queries.count("a", ReadCluster.EVERYWHERE))
                .toList();
        cluster.simulation
                .awaitResult(queries.openExport("a", ExportFormat.TEXT, ReadCluster.EVERYWHERE))
                .close();
        assertThat(counts.getLast()).isCompletedExceptionally();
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

    private void startCounts(long latencyNanos) {
        countLatencyNanos = latencyNanos;
        loop.execute(() -> loop.repeat(10 * MILLISECOND, () -> {
            if (countLatencyNanos > 0) {
                pacer.recordCountLatency(countLatencyNanos);
            }
        }));
        simulation.runFor(Duration.ofSeconds(1));
    }

    private void submitSteps(Kind kind, int stepCount, long costNanos) {
        loop.execute(() -> IntStream.range(0, stepCount)
                .forEach(_ -> pacer.submitStep(kind, costNanos, () -> startedCounts[kind.ordinal()]++)));
    }

    private void keepStepsWaiting(Kind kind, long costNanos) {
        loop.execute(() -> pacer.submitStep(kind, costNanos, () -> {
            startedCounts[kind.ordinal()]++;
            keepStepsWaiting(kind, costNanos);
        }));
    }

    /** Returns the steps that start in the next second. */
    private int measureRate(Kind kind) {
        int earlierCount = startedCounts[kind.ordinal()];
        simulation.runFor(Duration.ofSeconds(1));
        return startedCounts[kind.ordinal()] - earlierCount;
    }
}
