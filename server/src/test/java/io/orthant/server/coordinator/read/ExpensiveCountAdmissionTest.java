package io.orthant.server.coordinator.read;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.coordinator.read.admission.ClientQueues;
import io.orthant.server.coordinator.read.admission.WindowLimits;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The active counts of one of nine nodes share a server equally, and lose their work when they time out after 5 s. */
class ExpensiveCountAdmissionTest {
    private static final int STEP_MILLIS = 10;

    private static final class ActiveCount {
        final long deadlineNanos;
        final Runnable endListener;
        double workMillis;

        ActiveCount(long deadlineNanos, Runnable endListener) {
            this.deadlineNanos = deadlineNanos;
            this.endListener = endListener;
        }
    }

    private final Simulation simulation = new Simulation(1, new RecordCodec(List.of()));
    private final EventLoop loop =
            simulation.addMachine("n1").startProcess().getEnvironment().loop();
    private final ClientQueues queues = new ClientQueues(loop);
    private final List<ActiveCount> activeCounts = new ArrayList<>();

    /** The capacity is 300 counts per minute. */
    @Test
    void twiceTheCapacityKeepsMostOfTheGoodput() {
        assertThat(countAnswers(60_000, 100, 200)).isGreaterThan(200);
    }

    @Test
    void limitEndsWithTheOverload() {
        countAnswers(20_000, 100, 200);
        countAnswers(10_000, 1_000, 200);
        activeCounts.forEach(count -> count.endListener.run());
        activeCounts.clear();

        for (int index = 0; index < 60; index++) {
            submitCount();
        }

        assertThat(activeCounts).hasSize(60);
    }

    @Test
    void waiterWithAShortTimeoutExpiresBehindOneWithALongTimeout() {
        for (int index = 0; index < 65; index++) {
            submitCount();
        }
        boolean[] isRefused = {false};
        queues.submitQuery(
                new ClientQueues.Key(0, true, IdInterval.ALL),
                new ClientQueues.Query(
                        loop.getNanoTime() + SECONDS.toNanos(1), () -> false, _ -> {}, () -> isRefused[0] = true),
                WindowLimits.ofEntryNode(9, false));

        simulation.runFor(Duration.ofSeconds(1));

        assertThat(isRefused[0]).isTrue();
    }

    private int countAnswers(int durationMillis, int arrivalGapMillis, int costMillis) {
        int answerCount = 0;
        for (int millis = 0; millis < durationMillis; millis += STEP_MILLIS) {
            simulation.runFor(Duration.ofMillis(STEP_MILLIS));
            if (millis % arrivalGapMillis == 0) {
                submitCount();
            }
            List<ActiveCount> counts = List.copyOf(activeCounts);
            for (ActiveCount count : counts) {
                count.workMillis += (double) STEP_MILLIS / counts.size();
                boolean hasTimedOut = loop.getNanoTime() - count.deadlineNanos >= 0;
                if (hasTimedOut || count.workMillis >= costMillis) {
                    answerCount += hasTimedOut ? 0 : 1;
                    activeCounts.remove(count);
                    count.endListener.run();
                }
            }
        }
        return answerCount;
    }

    private void submitCount() {
        long deadlineNanos = loop.getNanoTime() + SECONDS.toNanos(5);
        queues.submitQuery(
                new ClientQueues.Key(0, true, IdInterval.ALL),
                new ClientQueues.Query(
                        deadlineNanos,
                        () -> false,
                        endListener -> activeCounts.add(new ActiveCount(deadlineNanos, endListener)),
                        () -> {}),
                WindowLimits.ofEntryNode(9, false));
    }
}
