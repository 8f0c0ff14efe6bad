package io.orthant.server.coordinator.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.ErrorCode;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.tags.TagReplacement;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.replica.tags.Admission;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operation on whole tags gets its locks, whatever arrives later. */
class TagLockOrderTest {
    private static final WriteOptions WRITE = WriteOptions.withTimeout(Duration.ofSeconds(5));
    private static final WriteOptions SHORT_WRITE = WriteOptions.withTimeout(Duration.ofMillis(300));

    private final ReadCluster cluster = new ReadCluster(1, 3, FanOut.DEFAULT);
    private final Simulation simulation = cluster.simulation;
    private final ReadCluster.TestNode node = cluster.nodes.getFirst();
    private boolean isStopped;

    @BeforeEach
    void addSource() {
        cluster.addUsers("source", 1, 2);
    }

    /** A drop of 2,000 names polls for its locks by ID. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2_000})
    void overlappingSavesDoNotStarveADropOfTheirSource(int otherNameCount) {
        List<CompletableFuture<?>> saves = new ArrayList<>();
        for (int index = 0; index < 12; index++) {
            saves.add(repeatSaves(cluster.nodes.get(index % 3), "copy" + index));
            simulation.runFor(Duration.ofMillis(1));
        }
        List<String> names = new ArrayList<>(List.of("source"));
        IntStream.range(0, otherNameCount).forEach(index -> names.add("absent:" + index));

        assertThat(simulation.awaitResult(node.tags().dropTags(new TagSet(names, List.of()), WRITE)))
                .isEqualTo(1);
        isStopped = true;
        saves.forEach(simulation::awaitResult);
    }

    @Test
    void overlappingSavesDoNotStarveADropThatPollsSlowly() {
        Duration pollInterval = Duration.ofMillis(700);
        TagStep.Begin drop = new TagStep.Begin(7, new TagOperation.Drop(TagSet.ofName("source")), null);
        Admission firstSave = beginSave(1);
        assertThat(Admission.decode(applyStep(drop)).status()).isEqualTo(Admission.Status.BLOCKED);
        simulation.runFor(pollInterval);
        Admission secondSave = beginSave(2);
        abortOperation(firstSave.operationId());
        assertThat(Admission.decode(applyStep(drop)).status()).isEqualTo(Admission.Status.BLOCKED);
        simulation.runFor(pollInterval);

        assertThat(beginSave(3).status()).isEqualTo(Admission.Status.BLOCKED);
        abortOperation(secondSave.operationId());
        assertThat(Admission.decode(applyStep(drop)).status()).isEqualTo(Admission.Status.ADMITTED);
    }

    @Test
    void aWaiterThatHasGivenUpDoesNotDelayTheNextWriterOfItsTag() {
        TagReplacement replacement = simulation.awaitResult(node.tags().beginReplacement(TagSet.ofName("copy"), WRITE));
        cluster.awaitError(node.tags().saveTag("copy", "source", false, SHORT_WRITE), ErrorCode.OVERLOADED);
        simulation.awaitResult(replacement.commit());
        simulation.runFor(Duration.ofMillis(20));

        assertThat(simulation
                        .awaitResult(node.tags().saveTag("copy", "source", false, SHORT_WRITE))
                        .count())
                .isEqualTo(2);
    }

    /** The large drop and the save wait for the same replace, and both poll its state. */
    @Test
    void pollsOfAnotherOperationDoNotKeepAWaiterThatHasGivenUp() {
        List<String> names = new ArrayList<>(List.of("source", "long"));
        IntStream.range(0, 2_000).forEach(index -> names.add("absent:" + index));
        TagStep.Begin drop = new TagStep.Begin(7, new TagOperation.Drop(new TagSet(names, List.of())), null);
        Admission firstSave = beginSave(1);
        applyStep(drop);
        TagReplacement replacement = simulation.awaitResult(node.tags().beginReplacement(TagSet.ofName("long"), WRITE));
        abortOperation(firstSave.operationId());
        assertThat(Admission.decode(applyStep(drop)).status()).isEqualTo(Admission.Status.BLOCKED);
        CompletableFuture<?> waitingSave =
                node.tags().saveTag("long", "source", false, WriteOptions.withTimeout(Duration.ofMinutes(1)));

        simulation.runFor(Duration.ofSeconds(6));

        assertThat(beginSave(2).status()).isEqualTo(Admission.Status.ADMITTED);
        simulation.awaitResult(replacement.commit());
        simulation.awaitResult(waitingSave);
    }

    @Test
    void anOperationThatWaitsForALongReplaceBlocksNoOther() {
        TagReplacement replacement = simulation.awaitResult(node.tags().beginReplacement(TagSet.ofName("long"), WRITE));
        CompletableFuture<?> waitingSave = node.tags().saveTag("copy", "source OR long", true, WRITE);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(simulation.awaitResult(node.tags().dropTags(TagSet.ofName("source"), SHORT_WRITE)))
                .isEqualTo(1);
        assertThat(waitingSave).isNotDone();
        simulation.awaitResult(replacement.commit());
        simulation.awaitResult(waitingSave);
    }

    @Test
    void aLateCopyOfBeginLocksNothing() {
        TagStep.Begin begin = new TagStep.Begin(7, TagOperation.Save.parse("copy", "source"), null);
        long operationId = Admission.decode(applyStep(begin)).operationId();
        applyStep(new TagStep.Stage(operationId, begin.operation()));
        applyStep(new TagStep.Decide(operationId, true));
        applyStep(new TagStep.Resolve(operationId, true, 0));
        applyStep(new TagStep.Finish(operationId));

        applyStep(begin);

        assertThat(simulation
                        .awaitResult(node.tags().saveTag("copy", "source", false, SHORT_WRITE))
                        .count())
                .isEqualTo(2);
    }

    @Test
    void aLateCopyOfBeginDoesNotAbortTheRetryOfAReplace() {
        TagSet targets = TagSet.ofName("source");
        TagStep.Begin first = new TagStep.Begin(7, new TagOperation.Replace(targets), new TagStep.RequestId("p", 1));
        applyStep(first);
        TagReplacement retry = simulation.awaitResult(
                node.tags().beginReplacement(targets, new WriteOptions("p", 1, Duration.ofSeconds(5))));

        applyStep(first);

        simulation.awaitResult(retry.addMembers(new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, "source", IdSet.of(9))
                .build()));
        simulation.awaitResult(retry.commit());
        assertThat(simulation
                        .awaitResult(node.queries().count("source", ReadCluster.EVERYWHERE))
                        .count())
                .isEqualTo(1);
    }

    private Admission beginSave(long attemptId) {
        return Admission.decode(
                applyStep(new TagStep.Begin(attemptId, TagOperation.Save.parse("copy" + attemptId, "source"), null)));
    }

    private void abortOperation(long operationId) {
        applyStep(new TagStep.Decide(operationId, false));
        applyStep(new TagStep.Resolve(operationId, false, 0));
        applyStep(new TagStep.Finish(operationId));
    }

    private long applyStep(TagStep step) {
        return simulation.awaitResult(node.writes().applyTagStep(step, WRITE));
    }

    private CompletableFuture<?> repeatSaves(ReadCluster.TestNode entry, String tag) {
        return isStopped
                ? CompletableFuture.allOf()
                : entry.tags().saveTag(tag, "source", true, WRITE).thenCompose(_ -> repeatSaves(entry, tag));
    }
}
