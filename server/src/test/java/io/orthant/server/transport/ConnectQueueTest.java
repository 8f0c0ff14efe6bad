package io.orthant.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.codec.RecordCodec;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectQueueTest {
    @Test
    void opensAFewConnectionsAtOnceAndTheOthersInLaterTurns() {
        Simulation simulation = new Simulation(1, new RecordCodec(List.of()));
        ConnectQueue queue = new ConnectQueue(
                simulation.addMachine("n1").startProcess().getEnvironment().loop());
        List<Integer> openedIndexes = new ArrayList<>();

        IntStream.range(0, 100).forEach(index -> queue.submitTask(() -> openedIndexes.add(index)));

        assertThat(openedIndexes).hasSize(ConnectQueue.MAX_CONNECTS_PER_TURN);
        simulation.runFor(Duration.ofNanos(ConnectQueue.TURN_NANOS * 3 / 2));
        assertThat(openedIndexes).hasSize(2 * ConnectQueue.MAX_CONNECTS_PER_TURN);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(openedIndexes).isEqualTo(IntStream.range(0, 100).boxed().toList());

        queue.submitTask(() -> openedIndexes.add(100));
        assertThat(openedIndexes).hasSize(101);
    }
}
