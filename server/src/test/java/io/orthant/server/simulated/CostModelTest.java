package io.orthant.server.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.orthant.server.codec.RecordCodec;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers;
import io.orthant.server.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CostModelTest {
    private static final long MILLISECOND_NANOS = 1_000_000;

    record Note() {}

    private final Simulation simulation = new Simulation(1, new RecordCodec(List.of(Note.class)));
    private final SimulatedProcess first = simulation.addMachine("n1").startProcess();
    private final SimulatedProcess second = simulation.addMachine("n2").startProcess();
    private final List<Long> endMillis = new ArrayList<>();

    @Test
    void roundTripsHaveTheMeasuredQuantiles() {
        long[] nanos = LongStream.generate(() -> CostModel.SMALL_VM.drawDelayNanos(simulation.getRandom())
                        + CostModel.SMALL_VM.drawDelayNanos(simulation.getRandom()))
                .limit(10_000)
                .sorted()
                .toArray();
        assertThat(nanos[5_000]).isCloseTo(2 * MILLISECOND_NANOS, withinPercentage(10));
        assertThat(nanos[9_000]).isCloseTo(6 * MILLISECOND_NANOS, withinPercentage(10));
        assertThat(nanos[9_900]).isCloseTo(13 * MILLISECOND_NANOS, withinPercentage(10));
    }

    @Test
    void messagesOccupyBothEventLoops() {
        simulation.setCostModel(new CostModel(10 * MILLISECOND_NANOS, 0, 0, 0, 0, 1, 0, 0));
        second.getTransport()
                .register(Note.class, (_, _) -> second.getEnvironment().loop().execute(this::recordEnd));
        first.getEnvironment()
                .loop()
                .execute(() -> first.getTransport().send("n2", Transport.Lane.INTERACTIVE, new Note()));
        first.getEnvironment().loop().execute(this::recordEnd);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(endMillis).containsExactly(10L, 20L);
    }

    @Test
    void passesQueueForTwoCores() {
        simulation.setCostModel(new CostModel(0, 0, 0, 0, 10 * MILLISECOND_NANOS, 1, 0, 0));
        Environment environment = first.getEnvironment();
        for (int index = 0; index < 4; index++) {
            environment.workers().execute(Workers.Priority.INTERACTIVE, () -> {
                environment.workers().simulatePass(10);
                environment.loop().execute(this::recordEnd);
            });
        }
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(endMillis).map(millis -> millis / 100).containsExactly(1L, 1L, 2L, 2L);
        assertThat(first.getBusyNanos()).isEqualTo(400 * MILLISECOND_NANOS);
    }

    private void recordEnd() {
        endMillis.add(simulation.getNanoTime() / MILLISECOND_NANOS);
    }
}
