package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.tags.TagCoordinator;
import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.coordinator.write.WriteOptions;
import io.orthant.server.replica.ImportLanes;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The batches of an import, and saves, among the other requests of their producer. */
class ImportOrderScenarioTest {
    private static final String SUCCESS = "success";
    private static final UpdateBatch ADD = new UpdateBatch.Builder()
            .append(UpdateBatch.Kind.ADD, "imported", IdSet.of(7))
            .build();

    private final Scenario scenario = new Scenario();
    private final WriteCoordinator writes = scenario.getEndpoint().findCore().getWrites();

    @Test
    void batchIsStaleBehindALaterRequestThatIsNotAppliedYet() {
        scenario.dropEnvelopes((senderNodeId, _, envelope) -> envelope.rangeId() == 0 && !senderNodeId.equals("n1"));
        CompletableFuture<Void> deletion = writes.deleteUsers(IdSet.of(7), createOptions(2));
        scenario.runForMillis(20);
        CompletableFuture<Void> batch = writes.importBatch(ADD, 0, createOptions(1));
        scenario.runForMillis(20);
        assertThat(deletion).isNotDone();
        scenario.dropEnvelopes((_, _, _) -> false);

        assertThat(awaitOutcome(deletion)).isEqualTo(SUCCESS);
        assertThat(awaitOutcome(batch)).isEqualTo(ErrorCode.CONFLICT);
    }

    @Test
    void laterImportFencesEveryLaneOfAnEarlierOneUnderANewLeader() {
        assertThat(awaitOutcome(writes.importBatch(ADD, 0, createOptions(2)))).isEqualTo(SUCCESS);
        scenario.getNode("n1").getMachine().killProcess();

        assertThat(awaitOutcome(writes.importBatch(ADD, 5, createOptions(1)))).isEqualTo(ErrorCode.CONFLICT);
    }

    @Test
    void repetitionWithTheSameSequenceSkipsTheAppliedBatches() {
        for (long batchIndex : new long[] {0, ImportLanes.LANE_COUNT, 0, ImportLanes.LANE_COUNT}) {
            assertThat(awaitOutcome(writes.importBatch(ADD, batchIndex, createOptions(1))))
                    .isEqualTo(SUCCESS);
        }
    }

    @Test
    void duplicateOfASaveIsStaleAfterALaterRequestToAnotherRangeThanTheFirst() {
        scenario.splitRange(Scenario.RIGHT_RANGE_ID);
        TagCoordinator tags = scenario.getEndpoint().findCore().getTagOperations();
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(awaitOutcome(tags.saveTag("saved", "ALL", false, createOptions(1))))
                    .isEqualTo(SUCCESS);
        }
        assertThat(awaitOutcome(writes.deleteUsers(IdSet.of(Long.MAX_VALUE), createOptions(2))))
                .isEqualTo(SUCCESS);

        assertThat(awaitOutcome(tags.saveTag("saved", "ALL", false, createOptions(1))))
                .isEqualTo(ErrorCode.CONFLICT);
    }

    private static WriteOptions createOptions(long sequence) {
        return new WriteOptions("loader", sequence, Scenario.TIMEOUT);
    }

    /** Returns {@link #SUCCESS} or the error code. */
    private Object awaitOutcome(CompletableFuture<?> request) {
        return scenario.simulation.awaitResult(request.<Object>handle((_, failure) ->
                failure == null ? SUCCESS : OrthantException.from(failure).getCode()));
    }
}
