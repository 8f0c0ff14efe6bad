package io.orthant.server.coordinator.write.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.replica.range.LocalReplica.WriteCallback;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.Write;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PendingUpdatesTest {
    /** Its size allows two waiting retries. */
    private static final Operation UPDATE = new Operation.Update(new byte[1024]);

    private static final Write WRITE = new Write(IdInterval.ALL, "producer", 1, UPDATE);

    private final PendingUpdates updates = new PendingUpdates();
    private final List<WriteCallback> proposals = new ArrayList<>();
    private final List<Outcome> outcomes = new ArrayList<>();

    @ParameterizedTest
    @EnumSource(names = {"DONE", "UNKNOWN", "PRODUCER_LIMIT"})
    void retryGetsTheOutcomeOfItsOriginalOnlyWhileThatIsPending(Outcome outcome) {
        proposeWrite(WRITE);
        proposeWrite(WRITE);
        assertThat(proposals).hasSize(1);
        assertThat(outcomes).isEmpty();

        proposals.getFirst().onOutcome(outcome, 0);
        proposeWrite(WRITE);

        assertThat(outcomes).containsExactly(outcome, outcome);
        assertThat(proposals).hasSize(2);
    }

    @Test
    void retryOfARefusedUpdateIsProposed() {
        updates.proposeWrite(WRITE, (_, _) -> {}, (_, callback) -> callback.onOutcome(Outcome.BUSY, 0));

        proposeWrite(WRITE);

        assertThat(proposals).hasSize(1);
    }

    @Test
    void writeWithAnotherProducerSequenceOrIntervalIsProposed() {
        proposeWrite(WRITE);
        proposeWrite(new Write(IdInterval.ALL, "other", 1, UPDATE));
        proposeWrite(new Write(IdInterval.ALL, "producer", 2, UPDATE));
        proposeWrite(new Write(new IdInterval(0, 65_535), "producer", 1, UPDATE));

        assertThat(proposals).hasSize(4);
    }

    @Test
    void retryBeyondTheLimitIsProposed() {
        for (int index = 0; index < 4; index++) {
            proposeWrite(WRITE);
        }
        proposals.getFirst().onOutcome(Outcome.DONE, 0);
        proposeWrite(WRITE);
        proposals.getLast().onOutcome(Outcome.UNKNOWN, 0);

        assertThat(proposals).hasSize(2);
        assertThat(outcomes)
                .containsExactly(Outcome.DONE, Outcome.DONE, Outcome.DONE, Outcome.UNKNOWN, Outcome.UNKNOWN);
    }

    private void proposeWrite(Write write) {
        updates.proposeWrite(write, (outcome, _) -> outcomes.add(outcome), (_, callback) -> proposals.add(callback));
    }
}
