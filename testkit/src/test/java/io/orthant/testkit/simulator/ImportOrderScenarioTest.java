package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.ExpectedToFail;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.tags.TagCoordinator;
import io.orthant.server.coordinator.tags.TagReplacement;
import io.orthant.server.coordinator.write.WithOverflows;
import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.replica.range.ImportLanes;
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
        CompletableFuture<Long> deletion = writes.deleteUsers(IdSet.of(7), createOptions(2));
        scenario.runForMillis(20);
        CompletableFuture<Long> batch = writes.importBatch(ADD, 0, createOptions(1));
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

    @Test
    void batchIsStaleUnlessItsSequenceExceedsThatOfALegacyImport() {
        assertThat(awaitOutcome(writes.update(ADD, createLegacyOptions(2, 19)))).isEqualTo(SUCCESS);
        assertThat(awaitOutcome(writes.deleteUsers(IdSet.of(7), WriteOptions.withTimeout(Scenario.TIMEOUT))))
                .isEqualTo(SUCCESS);

        // The batches of another release may have other bounds, so the index does not matter.
        for (long batchIndex : new long[] {0, 19, 35}) {
            for (long sequence = 1; sequence <= 2; sequence++) {
                assertThat(awaitOutcome(writes.importBatch(ADD, batchIndex, createOptions(sequence))))
                        .isEqualTo(ErrorCode.CONFLICT);
            }
        }
        assertThat(countImportedUsers()).isZero();
        assertThat(awaitOutcome(writes.importBatch(ADD, 0, createOptions(3)))).isEqualTo(SUCCESS);
        assertThat(countImportedUsers()).isOne();
    }

    @Test
    void batchIsStaleBehindALegacyBatchThatIsNotAppliedYet() {
        scenario.dropEnvelopes((senderNodeId, _, envelope) -> envelope.rangeId() == 0 && !senderNodeId.equals("n1"));
        CompletableFuture<Long> legacyBatch = writes.update(ADD, createLegacyOptions(1, 0));
        scenario.runForMillis(20);
        CompletableFuture<Long> batch = writes.importBatch(ADD, 0, createOptions(1));
        scenario.runForMillis(20);
        assertThat(legacyBatch).isNotDone();
        scenario.dropEnvelopes((_, _, _) -> false);

        assertThat(awaitOutcome(batch)).isEqualTo(ErrorCode.CONFLICT);
    }

    @Test
    void replaceIsStaleUnlessItsSequenceExceedsThatOfALegacyReplace() {
        TagCoordinator tags = scenario.getEndpoint().findCore().getTagOperations();
        TagSet targets = TagSet.ofName("imported");
        assertThat(awaitOutcome(tags.beginReplacement(targets, createLegacyOptions(2, 0))
                        .thenCompose(
                                replacement -> replacement.addMembers(ADD).thenCompose(_ -> replacement.commit()))))
                .isEqualTo(SUCCESS);

        for (long sequence = 1; sequence <= 3; sequence++) {
            assertThat(awaitOutcome(tags.beginReplacement(targets, createOptions(sequence))
                            .thenCompose(TagReplacement::commit)))
                    .isEqualTo(sequence < 3 ? ErrorCode.CONFLICT : SUCCESS);
            assertThat(countImportedUsers()).isEqualTo(sequence < 3 ? 1 : 0);
        }
    }

    @Test
    void clientWithTheNameOfALegacyLaneDoesNotFenceAnImport() {
        assertThat(awaitOutcome(writes.update(ADD, new WriteOptions("loader/import-3", 5, Scenario.TIMEOUT))))
                .isEqualTo(SUCCESS);
        assertThat(awaitOutcome(writes.importBatch(ADD, 3, createOptions(0)))).isEqualTo(SUCCESS);
    }

    @Test
    @ExpectedToFail(reason = "such a record equals that of an import of release 0.2.0", message = "CONFLICT")
    void clientWithTheNameAndTheRemainderOfALegacyLaneDoesNotFenceAnImport() {
        awaitOutcome(writes.update(ADD, new WriteOptions("loader/import-3", 3, Scenario.TIMEOUT)));
        assertThat(awaitOutcome(writes.importBatch(ADD, 3, createOptions(0)))).isEqualTo(SUCCESS);
    }

    @Test
    @ExpectedToFail(reason = "an overflow is judged by the replaced value alone", message = "applied or reported")
    void incrementDuringAReplaceIsAppliedOrReported() {
        long largest = 999_999_999_999L * Decimals.ONE;
        TagCoordinator tags = scenario.getEndpoint().findCore().getTagOperations();
        TagReplacement replacement =
                scenario.simulation.awaitResult(tags.beginReplacement(TagSet.ofName("imported"), createOptions(1)));
        WithOverflows<Long> reply = scenario.simulation.awaitResult(writes.updateValues(
                createValueBatch(UpdateBatch.Kind.INCREMENT, Decimals.ONE),
                new WriteOptions("shop", 1, Scenario.TIMEOUT)));
        Object outcome = awaitOutcome(replacement
                .addMembers(createValueBatch(UpdateBatch.Kind.PUT, largest))
                .thenCompose(_ -> replacement.commit()));

        assertThat(!reply.overflows().isEmpty() || !outcome.equals(SUCCESS))
                .as("applied or reported")
                .isTrue();
    }

    private static UpdateBatch createValueBatch(UpdateBatch.Kind kind, long millionths) {
        return new UpdateBatch.Builder()
                .appendValues(kind, "imported", new IdValues(IdSet.of(1), new long[] {millionths}))
                .build();
    }

    private long countImportedUsers() {
        ReadOptions options = new ReadOptions(IdInterval.ALL, true, Scenario.TIMEOUT.toMillis());
        return scenario.simulation
                .awaitResult(scenario.getEndpoint().findCore().getQueries().count("imported", options))
                .count();
    }

    /** Returns what releases 0.1.0 and 0.2.0 stored for a batch of an import, and with index 0 for a replace. */
    private static WriteOptions createLegacyOptions(long sequence, long batchIndex) {
        return new WriteOptions("loader/import-" + batchIndex % 16, (sequence << 32) + batchIndex, Scenario.TIMEOUT);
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
