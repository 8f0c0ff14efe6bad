package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.DeferredCount;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.server.ExpectedToFail;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagStep;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DeferredSaveTest extends AdmissionFixture {
    private static final int CHUNK_COUNT = 64;

    /** A user is in fewer than two of the samples with a probability of 2^-93. */
    private static final String EXPRESSION = IntStream.range(0, 100)
            .mapToObj(index -> "SAMPLE(0, 50, 's" + index + "')")
            .collect(Collectors.joining(", ", "source AND AT_LEAST(2, ", ")"));

    @Override
    long getHeapBytes(String nodeId) {
        return 1 << 30;
    }

    @Test
    void updatesPassALongSaveAndDoNotChangeItsSources() {
        assertThat(proposeOnce(createUpdate(Kind.ADD, "source", createUsers()))).isEqualTo(Outcome.DONE);
        machines.values()
                .forEach(machine ->
                        machine.setBulkDelayNanos(Duration.ofMillis(100).toNanos()));
        TagOperation save = TagOperation.Save.parse("saved", EXPRESSION);
        Replica leader = hosts.get("n1").findReplica(0);
        CompletableFuture<Long> stagedCount = new CompletableFuture<>();

        leader.proposeWrite(
                new Write(
                        leader.getDescriptor().interval(),
                        "saver",
                        1,
                        new Operation.ChangeTags(new TagStep.Stage(1, save))),
                (_, count) -> stagedCount.complete(count));
        CompletableFuture<Boolean> passesSave = startOperation(
                        "n1", 0, createUpdate(Kind.REMOVE, "source", IdSet.of(1, 2)))
                .thenApply(outcome -> outcome == Outcome.DONE && !stagedCount.isDone());
        assertThat(proposeOnce(createUpdate(Kind.REMOVE, "saved", IdSet.of(3)))).isEqualTo(Outcome.DONE);

        assertThat(passesSave).isCompletedWithValue(true);
        simulation.waitUntil(stagedCount::isDone, Duration.ofSeconds(60));
        assertThat(stagedCount).isCompletedWithValue((long) CHUNK_COUNT * IdSet.CHUNK_SIZE);
        assertThat(proposeOnce(new Operation.ChangeTags(new TagStep.Resolve(1, true, 0))))
                .isEqualTo(Outcome.DONE);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(List.of("n1", "n2", "n3"))
                .map(nodeId -> hosts.get(nodeId).findReplica(0).getApplier().findIdleStore())
                .map(store -> store.countPairs(TagSet.ofName("saved")))
                .containsOnly((long) CHUNK_COUNT * IdSet.CHUNK_SIZE - 1);
    }

    /** An update run that finished the evaluation would hold the lock of the range's counts, and a worker of all ranges. */
    @Test
    void incrementOfItsTargetWaitsForALongSaveOutsideARun() {
        assertThat(proposeOnce(createUpdate(Kind.ADD, "source", createUsers()))).isEqualTo(Outcome.DONE);
        machines.values()
                .forEach(machine ->
                        machine.setBulkDelayNanos(Duration.ofMillis(100).toNanos()));
        CompletableFuture<Outcome> save = startOperation(
                "n1", 0, new Operation.ChangeTags(new TagStep.Stage(1, TagOperation.Save.parse("saved", EXPRESSION))));
        simulation.runFor(Duration.ofMillis(20));
        UpdateBatch increment = new UpdateBatch.Builder()
                .appendValues(Kind.INCREMENT, "saved", new IdValues(IdSet.of(1), new long[] {5}))
                .build();

        assertThat(proposeOnce(new Operation.Update(increment.getBytes()))).isEqualTo(Outcome.DONE);

        assertThat(save).isCompletedWithValue(Outcome.DONE);
    }

    @Test
    @ExpectedToFail(
            reason = "an increment of a save's target needs the saved members",
            message = "the increment has finished the evaluation")
    void anIncrementOfItsTargetPassesALongSave() {
        try (NativeHeap heap = new NativeHeap(Long.MAX_VALUE);
                RangeStore store = RangeStore.create(heap, IdInterval.ALL)) {
            store.apply(new UpdateBatch.Builder()
                    .append(Kind.ADD, "source", createUsers())
                    .build());
            store.stageTag("saved", Plan.compile(ExpressionParser.parse(EXPRESSION)));
            DeferredCount count = store.findDeferredCount("saved");

            store.apply(
                    new UpdateBatch.Builder()
                            .appendValues(Kind.INCREMENT, "saved", new IdValues(IdSet.of(1), new long[] {5}))
                            .build(),
                    List.of(TagSet.ofName("saved")));

            assertThat(count.runSlice())
                    .as("the increment has finished the evaluation")
                    .isFalse();
        }
    }

    private static IdSet createUsers() {
        IdSet.Builder ids = new IdSet.Builder();
        LongStream.range(0, CHUNK_COUNT).forEach(ids::addFullChunk);
        return ids.build();
    }

    private static Operation createUpdate(Kind kind, String tag, IdSet ids) {
        return new Operation.Update(
                new UpdateBatch.Builder().append(kind, tag, ids).build().getBytes());
    }
}
