package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.raft.Entry;
import io.orthant.server.replica.range.Command;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.state.RangeState;
import io.orthant.server.replica.streams.IncrementRecords;
import io.orthant.server.replica.streams.IncrementStep;
import io.orthant.server.replica.streams.StreamTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class IncrementRecordsTest extends ReplicaHostFixture {
    private static final IncrementStep CLAIM = new IncrementStep("key", "digest", "legacy-", IncrementStep.CLAIM_INDEX);
    private static final IncrementStep OTHER_CLAIM =
            new IncrementStep("key", "other", "legacy-", IncrementStep.CLAIM_INDEX);
    private static final long DAY_MILLIS = 24 * 3_600_000;

    private final List<RangeState> states = new ArrayList<>();

    @AfterEach
    void closeStores() {
        states.forEach(state -> state.getStore().close());
    }

    @Test
    void appliesEachBatchOnceAndRefusesAnotherDigestForADay() {
        RangeState state = createState(StreamTable.EMPTY);
        for (long batchIndex : new long[] {IncrementStep.CLAIM_INDEX, 0, IncrementStep.CLAIM_INDEX, 0, 1, 0, 1}) {
            assertThat(applyStep(state, CLAIM.withBatchIndex(batchIndex), 1)).isZero();
        }
        advanceClock(state, DAY_MILLIS);

        assertThat(applyStep(state, OTHER_CLAIM, 1)).isEqualTo(IncrementStep.OTHER_DIGEST);
        assertThat(applyStep(state, OTHER_CLAIM.withBatchIndex(2), 1)).isEqualTo(IncrementStep.OTHER_DIGEST);
        assertThat(countUsers(state, "a == 2")).isEqualTo(1);

        advanceClock(state, DAY_MILLIS / 12);

        assertThat(state.createView().streams().getStreamCount()).isZero();
    }

    /** The backup has two ranges, of which one had applied the batch, and the clock of an older cluster. */
    @Test
    void restoredRangeAppliesOnlyTheMissingUsersAndLaterForgetsTheImport() {
        IncrementStep step = CLAIM.withBatchIndex(0);
        RangeState state = createState(IncrementRecords.recordStep(
                StreamTable.EMPTY, step, new IdInterval(0, CHUNK_SIZE - 1), 400 * DAY_MILLIS));
        advanceClock(state, DAY_MILLIS);

        applyStep(state, step, 1, CHUNK_SIZE, CHUNK_SIZE + 1);
        applyStep(state, step, 1, CHUNK_SIZE, CHUNK_SIZE + 1);

        assertThat(countUsers(state, "a")).isEqualTo(2);
        assertThat(countUsers(state, "a == 1")).isEqualTo(2);

        RangeState idle =
                createState(IncrementRecords.recordStep(StreamTable.EMPTY, step, IdInterval.ALL, 400 * DAY_MILLIS));
        advanceClock(idle, DAY_MILLIS);
        advanceClock(idle, DAY_MILLIS / 12);
        assertThat(idle.createView().streams().getStreamCount()).isZero();
    }

    @Test
    void claimFindsAnImportFromBeforeTheUpgrade() {
        RangeState state = createState(StreamTable.EMPTY);
        applyWrite(state, "legacy-3", 0, 1);

        assertThat(applyStep(state, CLAIM, 1)).isEqualTo(IncrementStep.LEGACY_IMPORT);
    }

    private RangeState createState(StreamTable streams) {
        RangeState state = new RangeState(
                new RangeImage(
                        0,
                        0,
                        hosts.get("n1").findReplica(0).getDescriptor(),
                        0,
                        List.of(),
                        streams.writeTo(Map.of(), IdInterval.ALL),
                        List.of()),
                RangeStore.create(processes.get("n1").getEnvironment().nativeHeap(), IdInterval.ALL));
        states.add(state);
        return state;
    }

    private static long applyStep(RangeState state, IncrementStep step, long... userIds) {
        return applyWrite(state, step.toProducerId(), step.toSequence(), userIds);
    }

    /** Adds 1 to the values of {@code userIds} in the tag {@code a}, and returns the reply's count. */
    private static long applyWrite(RangeState state, String producerId, long producerSequence, long... userIds) {
        long[] values = LongStream.of(userIds).map(_ -> Decimals.ONE).toArray();
        UpdateBatch batch = new UpdateBatch.Builder()
                .appendValues(UpdateBatch.Kind.INCREMENT, "a", IdValues.ofIntegers(userIds, values, true))
                .build();
        Write write = new Write(IdInterval.ALL, producerId, producerSequence, new Operation.Update(batch.getBytes()));
        Command command = new Command.ApplyWrite(write, 0, Write.MAX_PRODUCER_COUNT);
        return ((RangeState.Result.Completed) state.apply(new Entry(1, null, new byte[0]), command)).count();
    }

    private static void advanceClock(RangeState state, long elapsedMillis) {
        state.apply(new Entry(1, null, new byte[0]), new Command.AdvanceClock(elapsedMillis));
    }

    private static long countUsers(RangeState state, String expression) {
        return Evaluator.getForCurrentThread()
                .count(
                        Plan.compile(ExpressionParser.parse(expression)),
                        state.getStore().getVersion(),
                        IdInterval.ALL);
    }
}
