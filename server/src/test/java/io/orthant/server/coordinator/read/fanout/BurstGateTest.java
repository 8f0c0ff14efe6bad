package io.orthant.server.coordinator.read.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class BurstGateTest {
    private static final int BURST_SIZE = 3 * BurstGate.MIN_QUERY_COUNT;

    private final Simulation simulation = new Simulation(1, new RecordCodec(List.of()));
    private final EventLoop loop = simulation
            .addMachine("n1")
            .startProcess(512L << 20, new SimpleMeterRegistry())
            .getEnvironment()
            .loop();
    private int batchCount;
    private final BurstGate gate = new BurstGate(loop, () -> batchCount++);

    @Test
    void startsBatchesWhileABurstArrivesAndOnceItHasDrained() {
        startQueries(BURST_SIZE);
        simulation.runFor(Duration.ofNanos(2 * BurstGate.ARRIVAL_NANOS));
        int arrivalBatchCount = batchCount;
        assertThat(arrivalBatchCount).isBetween(7, 10);

        simulation.runFor(Duration.ofMillis(50));
        assertThat(gate.isInBurst()).isTrue();
        assertThat(batchCount).isEqualTo(arrivalBatchCount);

        loop.execute(() -> gate.recordEnd(BURST_SIZE));
        simulation.runFor(Duration.ofMillis(10));
        assertThat(gate.isInBurst()).isFalse();
        assertThat(batchCount).isEqualTo(arrivalBatchCount + 1);
    }

    @Test
    void endsABurstThatDoesNotDrain() {
        startQueries(BURST_SIZE);
        simulation.runFor(Duration.ofNanos(BurstGate.MAX_NANOS).plusMillis(10));
        assertThat(batchCount).isPositive();
        assertThat(gate.isInBurst()).isFalse();
    }

    @Test
    void takesSteadyHighConcurrencyForNoBurst() {
        startQueries(100);
        for (int index = 0; index < 2_000; index++) {
            startQueries(1);
            loop.execute(() -> gate.recordEnd(1));
            simulation.runFor(Duration.ofMillis(1));
            assertThat(index < 1_000 || !gate.isInBurst()).isTrue();
        }
    }

    private void startQueries(int queryCount) {
        loop.execute(() -> {
            for (int index = 0; index < queryCount; index++) {
                gate.recordArrival();
            }
            gate.recordStart(queryCount, queryCount);
        });
    }
}
