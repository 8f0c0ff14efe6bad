package io.orthant.server.coordinator.write.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.coordinator.write.protocol.WriteMessages.Proposal;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Write;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProposalTimerTest {
    private static final Duration PERIOD = Duration.ofMillis(ProposalTimer.PERIOD_MILLIS + 1);

    private final Simulation simulation = new Simulation(1, new RecordCodec(List.of()));
    private final ProposalTimer timer = new ProposalTimer(
            simulation.addMachine("n1").startProcess().getEnvironment().loop());
    private final List<String> started = new ArrayList<>();

    @Test
    void delaysScatteredRequestsOnlyWhileTheyOverlap() {
        submitFrame("alone", 3, 100, false);
        submitFrame("overlapping", 3, 100, true);
        submitFrame("soon after", 3, 100, false);
        assertThat(started).containsExactly("alone");

        simulation.runFor(PERIOD);
        assertThat(started).containsExactly("alone", "overlapping", "soon after");

        simulation.runFor(Duration.ofSeconds(1));
        submitFrame("alone again", 3, 100, false);
        assertThat(started).endsWith("alone again");
    }

    @Test
    void aWriteOfOneRangeOrALargeOneEndsThePeriodInOrder() {
        submitFrame("first", 3, 100, true);
        submitFrame("one range", 1, 100, true);
        assertThat(started).containsExactly("first", "one range");

        submitFrame("large", 3, 100_000, true);
        assertThat(started).endsWith("large");
        simulation.runFor(PERIOD);
        assertThat(started).hasSize(3);
    }

    private void submitFrame(String producerId, int partCount, int partBytes, boolean overlaps) {
        Write write = new Write(IdInterval.ALL, producerId, 1, new Operation.Update(new byte[partBytes]));
        timer.submitFrame(
                Collections.nCopies(partCount, new Proposal(1, write, null)), overlaps, () -> started.add(producerId));
    }
}
