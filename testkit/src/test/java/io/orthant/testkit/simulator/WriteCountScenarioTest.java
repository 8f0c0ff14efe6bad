package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.coordinator.read.context.ReadScope;
import io.orthant.server.coordinator.tags.TagReplacement;
import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.coordinator.write.protocol.WriteMessages;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.replica.range.ImportLanes;
import io.orthant.server.simulated.ReplicaData;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The numbers of deleted and skipped users stay right when a write is repeated, also after splits and restarts. */
class WriteCountScenarioTest {
    private static final long BASE_CHUNK = 1L << 40;
    private static final WriteOptions ANONYMOUS = WriteOptions.withTimeout(Scenario.TIMEOUT);
    private static final WriteOptions FIRST = new WriteOptions("eraser", 1, Scenario.TIMEOUT);

    private final Scenario scenario = new Scenario();
    private final WriteCoordinator writes = scenario.getEndpoint().findCore().getWrites();

    /** The splits fall before, between and after the chunks of the users. */
    @ParameterizedTest
    @CsvSource({"1, 1", "2, 3", "4, 5", "6, 9"})
    void repeatedDeletionReportsItsFirstCountAfterSplitsAndRestarts(long firstSplit, long secondSplit) {
        addUsers(toIds(5, 6));
        IdSet userIds = toIds(2, 5, 6, 7);
        assertThat(awaitResult(writes.deleteUsers(userIds, FIRST))).isEqualTo(2);

        for (long chunk : new long[] {firstSplit, secondSplit}) {
            scenario.splitRange(BASE_CHUNK + chunk);
            assertThat(awaitResult(writes.deleteUsers(userIds, FIRST))).isEqualTo(2);
        }
        scenario.runForMillis(30_000);
        for (String nodeId : List.of("n1", "n2", "n3")) {
            scenario.getNode(nodeId).getMachine().killProcess();
            scenario.getNode(nodeId).start();
            scenario.cluster.waitUntilRecovered();
        }

        assertThat(awaitResult(writes.deleteUsers(userIds, FIRST))).isEqualTo(2);
        assertThat(awaitResult(writes.deleteUsers(userIds, new WriteOptions("eraser", 2, Scenario.TIMEOUT))))
                .isZero();
    }

    @Test
    void deletionWhoseRepliesAreLostUntilAfterASplitCountsEachUserOnce() {
        addUsers(toIds(2, 5, 6));
        scenario.simulation
                .getNetwork()
                .setRewriter((_, _, message) -> message instanceof WriteMessages.WriteReplies
                        ? new WriteMessages.WriteReplies(List.of(), null)
                        : message);
        CompletableFuture<Long> deletion = writes.deleteUsers(toIds(2, 5, 6, 7), ANONYMOUS);
        scenario.runForMillis(100);
        scenario.splitRange(BASE_CHUNK + 4);
        assertThat(deletion).isNotDone();
        scenario.simulation.getNetwork().setRewriter((_, _, message) -> message);

        assertThat(awaitResult(deletion)).isEqualTo(3);
    }

    @Test
    void repeatedImportCountsTheSkippedPairsOfBatchesThatItsLanesHavePassed() {
        addUsers(toIds(2));
        UpdateBatch batch = createAddition("upload", toIds(2, 5, 6)).restrictToKnownUsers();
        for (long batchIndex : new long[] {0, ImportLanes.LANE_COUNT, 0, ImportLanes.LANE_COUNT}) {
            assertThat(awaitResult(writes.importBatch(batch, batchIndex, FIRST)))
                    .isEqualTo(2);
        }
    }

    @Test
    void repeatedReplaceCountsItsSkippedPairsAndIsNotRefusedForItsSize() {
        addUsers(toIds(2));
        for (int attempt = 0; attempt < 2; attempt++) {
            TagReplacement replacement = awaitResult(scenario.getEndpoint()
                    .findCore()
                    .getTagOperations()
                    .beginReplacement(TagSet.ofName("upload"), FIRST));
            assertThat(awaitResult(replacement.addMembers(
                            createAddition("upload", toIds(2, 5, 6)).restrictToKnownUsers())))
                    .isEqualTo(2);
            awaitResult(replacement.checkShrinkage(ReadScope.UNLIMITED));
            awaitResult(replacement.commit());
        }
    }

    /** The tag has 60,002 members, two of which only the edits since its eviction hold. */
    @ParameterizedTest
    @CsvSource({"false, 30000", "false, 30001", "true, 30000", "true, 30001"})
    void shrinkCheckCountsEvictedTags(boolean replacesPrefix, int stagedCount) {
        scenario.splitRange(1);
        List<SimulatedNode> nodes = scenario.cluster.getNodes();
        nodes.forEach(node ->
                node.getMachine().findProcess().getEnvironment().nativeHeap().setBudgetBytes(0));
        awaitResult(writes.update(createAddition("list:a", createEvenIds(60_000)), ANONYMOUS));
        waitUntilEvicted("list:a");
        awaitResult(writes.update(createAddition("list:a", IdSet.of(1, 100_001)), ANONYMOUS));
        TagReplacement replacement = awaitResult(scenario.getEndpoint()
                .findCore()
                .getTagOperations()
                .beginReplacement(replacesPrefix ? TagSet.ofPrefix("list:") : TagSet.ofName("list:a"), ANONYMOUS));
        awaitResult(replacement.addMembers(createAddition("list:a", createEvenIds(stagedCount))));
        scenario.runForMillis(3000);
        waitUntilEvicted("list:a");

        if (stagedCount == 30_000) {
            assertThatThrownBy(() -> awaitResult(replacement.checkShrinkage(ReadScope.UNLIMITED)))
                    .hasMessageContaining("from 60002 to 30000");
        } else {
            awaitResult(replacement.checkShrinkage(ReadScope.UNLIMITED));
        }
    }

    private void waitUntilEvicted(String tag) {
        scenario.simulation.waitUntil(
                () -> scenario.cluster.getNodes().stream()
                        .flatMap(node -> node.getReplicas().stream())
                        .allMatch(replica -> ReplicaData.getData(replica).computeTagBytes(tag) < 100),
                Scenario.TIMEOUT);
    }

    private static IdSet createEvenIds(int userCount) {
        return IdSet.of(LongStream.range(0, userCount).map(index -> 2 * index).toArray());
    }

    /** Returns one user in each of the chunks. */
    private static IdSet toIds(long... chunks) {
        return IdSet.of(LongStream.of(chunks)
                .map(chunk -> ((BASE_CHUNK + chunk) << IdInterval.CHUNK_BITS) + 77)
                .toArray());
    }

    private static UpdateBatch createAddition(String tag, IdSet userIds) {
        return new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, tag, userIds)
                .build();
    }

    private void addUsers(IdSet userIds) {
        awaitResult(writes.update(createAddition("members", userIds), ANONYMOUS));
    }

    private <T> T awaitResult(CompletableFuture<T> future) {
        return scenario.simulation.awaitResult(future);
    }
}
