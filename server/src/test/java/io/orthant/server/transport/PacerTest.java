package io.orthant.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.codec.RecordCodec;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacerTest {
    private static final long MILLISECOND = 1_000_000;

    private final Simulation simulation = new Simulation(1, new RecordCodec(List.of()));
    private final EventLoop loop =
            simulation.addMachine("n1").startProcess().getEnvironment().loop();
    private final long startNanos = loop.getNanoTime();
    private final List<Long> flushMillis = new ArrayList<>();
    private Pacer pacer;

    @Test
    void pausesInProportionToThePreviousFlushUpToTheLimit() {
        runFlushes(new Pacing(10 * MILLISECOND, 0, 50 * MILLISECOND), 1, 3, 100, 0, 1);

        assertThat(flushMillis).containsExactly(0L, 10L, 40L, 90L, 90L);
    }

    @Test
    void spendsTheBurstOnce() {
        runFlushes(new Pacing(10 * MILLISECOND, 20 * MILLISECOND, 50 * MILLISECOND), 1, 1, 1, 1, 1);

        assertThat(flushMillis).containsExactly(0L, 0L, 0L, 10L, 20L);
    }

    /** Each flush requests the next one twice, and reports the next of {@code itemCounts}. */
    private void runFlushes(Pacing pacing, int... itemCounts) {
        pacer = new Pacer(loop, pacing, () -> {
            flushMillis.add(Math.round((double) (loop.getNanoTime() - startNanos) / MILLISECOND));
            if (flushMillis.size() < itemCounts.length) {
                pacer.requestFlush();
                pacer.requestFlush();
            }
            return itemCounts[flushMillis.size() - 1];
        });
        loop.execute(pacer::requestFlush);
        simulation.runFor(Duration.ofSeconds(1));
    }
}
