package io.orthant.server.coordinator.read.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.orthant.bitmap.IdInterval;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives the queues of one of nine nodes, whose queries a FIFO server completes at one per {@code serviceMillis}. */
class ClientQueuesTest {
    private static final IdInterval UNAVAILABLE_IDS = new IdInterval(0, 9);

    private final Simulation simulation = new Simulation(1, new RecordCodec(List.of()));
    private final EventLoop loop = simulation
            .addMachine("n1")
            .startProcess(512L << 20, new SimpleMeterRegistry())
            .getEnvironment()
            .loop();
    private final ClientQueues queues = new ClientQueues(loop);
    private final ArrayDeque<Runnable> serverQueue = new ArrayDeque<>();
    private final int[] refusedCounts = new int[2];
    private int serviceMillis = 3;
    private int secondGapMillis = 3_000;
    private long maxSecondLatencyNanos;
    private int completedCount;
    private long maxLatencyNanos;

    @Test
    void admitsRepeatedBursts() {
        for (int burst = 0; burst < 3; burst++) {
            assertBurstIsServed();
        }
    }

    @Test
    void refusesOnlyTheClientAtThreeTimesSaturationAndKeepsGoodput() {
        measureOverload(8_000, 1);
        assertThat(maxLatencyNanos).isLessThan(MILLISECONDS.toNanos(250));
        assertBurstIsServed();
    }

    @Test
    void briefLoadSlightlyAboveTheCapacityIsQueuedAndNotRefused() {
        serviceMillis = 2;
        runLoad(3_000, 3);
        // Client 1 adds a tenth of the capacity.
        secondGapMillis = 20;
        runLoad(6_000, 2);

        assertThat(Duration.ofNanos(maxLatencyNanos)).isBetween(Duration.ofMillis(500), Duration.ofSeconds(1));
        assertThat(refusedCounts).containsOnly(0);
    }

    @Test
    void backlogFromTheStartOfAnOverloadIsNotAnsweredLate() {
        runLoad(3_000, 9);
        runLoad(6_000, 1);

        assertThat(completedCount).isGreaterThan(6_000 / serviceMillis);
        assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofMillis(1_200));
    }

    @Test
    void refusesQueriesThatWouldTimeOut() {
        serviceMillis = 150;
        measureOverload(20_000, 50);
        assertThat(maxLatencyNanos).isLessThan(MILLISECONDS.toNanos(2_500));
        serviceMillis = 3;
        assertBurstIsServed();
    }

    @Test
    void clientAtTwoThirdsOfSaturationDoesNotQueueBesideAnOverload() {
        serviceMillis = 2;
        secondGapMillis = 3;
        runLoad(10_000, 1);
        assertThat(refusedCounts[0]).isPositive();
        assertThat(refusedCounts[1]).isZero();
        assertThat(maxSecondLatencyNanos).isLessThan(MILLISECONDS.toNanos(300));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void queriesOnAnUnavailableRangeDelayNoOthers(boolean isAfterOverload) {
        if (isAfterOverload) {
            serviceMillis = 150;
            runLoad(20_000, 50);
            serviceMillis = 3;
            while (!serverQueue.isEmpty()) {
                serverQueue.remove().run();
            }
            completedCount = 0;
            maxLatencyNanos = 0;
        }

        IntStream.range(0, 1_000).forEach(_ -> submitQuery(0, UNAVAILABLE_IDS));
        runLoad(900, 9);
        assertThat(completedCount).isEqualTo(101);
        assertThat(maxLatencyNanos).isLessThan(MILLISECONDS.toNanos(10));
    }

    /** The latency does not depend on the load, so a window below 230 ms of completions only lowers the rate. */
    @Test
    void overloadBehindARootKeepsAHighRateDespiteAFixedLatency() {
        for (int queryIndex = 0; queryIndex < 5 * 4_000; queryIndex++) {
            queues.submitQuery(
                    new ClientQueues.Key(0, true, IdInterval.ALL),
                    new ClientQueues.Query(
                            loop.getNanoTime() + MILLISECONDS.toNanos(5_000),
                            () -> false,
                            endListener -> loop.schedule(MILLISECONDS.toNanos(230), () -> {
                                completedCount++;
                                endListener.run();
                            }),
                            () -> refusedCounts[0]++),
                    WindowLimits.ofEntryNode(12, true));
            simulation.runFor(Duration.ofNanos(250_000));
        }

        assertThat(completedCount).isGreaterThan(4_500);
    }

    @Test
    void queueIsFullFromARefusalUntilAQueryEndsOrTheNextPoll() {
        assertThat(queues.isFull(0, IdInterval.ALL)).isFalse();
        runLoad(4_000, 1);
        IntStream.range(0, 10).forEach(_ -> submitQuery(0, IdInterval.ALL));

        assertThat(queues.isFull(0, IdInterval.ALL)).isTrue();
        assertThat(queues.isFull(1, IdInterval.ALL)).isFalse();
        assertThat(queues.isFull(0, UNAVAILABLE_IDS)).isFalse();

        serverQueue.remove().run();
        assertThat(queues.isFull(0, IdInterval.ALL)).isFalse();

        IntStream.range(0, 10).forEach(_ -> submitQuery(0, IdInterval.ALL));
        assertThat(queues.isFull(0, IdInterval.ALL)).isTrue();
        simulation.runFor(Duration.ofMillis(20));
        assertThat(queues.isFull(0, IdInterval.ALL)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rootRefusesAtOnceOnlyIfAnotherHasRefusedTheClient(boolean followsRefusal) {
        int[] startedCount = {0};
        ClientQueues.Query query = new ClientQueues.Query(
                loop.getNanoTime() + MILLISECONDS.toNanos(5_000),
                () -> false,
                _ -> startedCount[0]++,
                () -> refusedCounts[0]++);

        for (int index = 0; index < 300; index++) {
            queues.submitQuery(
                    new ClientQueues.Key(0, true, IdInterval.ALL), query, WindowLimits.ofRoot(2), followsRefusal);
        }

        assertThat(startedCount[0]).isEqualTo(followsRefusal ? 64 : 192);
        assertThat(refusedCounts[0]).isEqualTo(followsRefusal ? 300 - 64 : 0);
    }

    private void measureOverload(int warmUpMillis, int arrivalGapMillis) {
        runLoad(warmUpMillis, arrivalGapMillis);
        completedCount = 0;
        maxLatencyNanos = 0;
        runLoad(6_000, arrivalGapMillis);
        assertThat(completedCount).isEqualTo(6_000 / serviceMillis);
        assertThat(refusedCounts[0]).isPositive();
        assertThat(refusedCounts[1]).isZero();
    }

    private void assertBurstIsServed() {
        runLoad(2_000, 9);
        refusedCounts[0] = 0;
        IntStream.range(0, 300).forEach(_ -> submitQuery(0, IdInterval.ALL));
        runLoad(10_000, 9);
        assertThat(refusedCounts).containsOnly(0);
    }

    /** Client 0 sends a query every {@code arrivalGapMillis}, and client 1 every {@link #secondGapMillis}. */
    private void runLoad(int durationMillis, int arrivalGapMillis) {
        for (int millis = 0; millis < durationMillis; millis++) {
            simulation.runFor(Duration.ofMillis(1));
            if (millis % arrivalGapMillis == 0) {
                submitQuery(0, IdInterval.ALL);
            }
            if (millis % secondGapMillis == 0) {
                submitQuery(1, IdInterval.ALL);
            }
            if (millis % serviceMillis == 0 && !serverQueue.isEmpty()) {
                serverQueue.remove().run();
            }
        }
    }

    private void submitQuery(int clientId, IdInterval interval) {
        long startNanos = loop.getNanoTime();
        ClientQueues.Query query = new ClientQueues.Query(
                startNanos + MILLISECONDS.toNanos(5_000),
                () -> false,
                endListener -> {
                    if (!interval.equals(UNAVAILABLE_IDS)) {
                        serverQueue.add(() -> {
                            completedCount++;
                            maxLatencyNanos = Math.max(maxLatencyNanos, loop.getNanoTime() - startNanos);
                            if (clientId == 1) {
                                maxSecondLatencyNanos =
                                        Math.max(maxSecondLatencyNanos, loop.getNanoTime() - startNanos);
                            }
                            endListener.run();
                        });
                    }
                },
                () -> refusedCounts[clientId]++);
        queues.submitQuery(new ClientQueues.Key(clientId, true, interval), query, WindowLimits.ofEntryNode(9, false));
    }
}
