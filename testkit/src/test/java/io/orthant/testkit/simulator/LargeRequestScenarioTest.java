package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.tags.TagCoordinator;
import io.orthant.server.coordinator.tags.TagReplacement;
import io.orthant.server.coordinator.write.protocol.WriteMessages.WriteFrame;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.node.NodeCore;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagStep;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The nodes of the scenario have heaps of 16 MiB. */
class LargeRequestScenarioTest {
    private static final WriteOptions OPTIONS = WriteOptions.withTimeout(Duration.ofSeconds(20));

    private final Scenario scenario = new Scenario();

    @Test
    void refusesAnUpdateAboveAnEighthOfTheHeap() {
        SimulatedCluster cluster = new SimulatedCluster(1, SimulatedCluster.Settings.ofManualPlacement(1, 72 << 20));
        cluster.initialize();
        IdSet userIds = IdSet.of(
                new SplittableRandom(1).longs(1_400_000, 0, Long.MAX_VALUE).toArray());
        UpdateBatch batch = new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.REMOVE, "large", userIds)
                .build();
        assertThat(batch.getBytes().length).isBetween(9 << 20, 20 << 20);

        CompletableFuture<Long> update =
                cluster.getNodes().getFirst().findCore().getWrites().update(batch, OPTIONS);

        String outcome = cluster.getSimulation().awaitResult(update.handle((_, error) -> String.valueOf(error)));
        assertThat(outcome).contains("the limit for this heap is 9437184");
    }

    @Test
    void waitingOperationSendsItsNamesOnlyWhenTheLockMayBeFree() {
        List<String> names =
                IntStream.range(0, 4000).mapToObj(index -> "expired:" + index).toList();
        TagCoordinator tags = scenario.getEndpoint().findCore().getTagOperations();
        TagReplacement holder =
                scenario.simulation.awaitResult(tags.beginReplacement(TagSet.ofName(names.getFirst()), OPTIONS));

        CompletableFuture<Integer> drop = tags.dropTags(new TagSet(names, List.of()), OPTIONS);
        scenario.runForMillis(3000);

        assertThat(drop).isNotDone();
        assertThat(scenario.listMessagesTo("n1", WriteFrame.class).stream()
                        .flatMap(frame -> frame.proposals().stream())
                        .filter(proposal ->
                                proposal.write().operation() instanceof Operation.ChangeTags(TagStep.Begin begin)
                                        && begin.operation() instanceof TagOperation.Drop)
                        .count())
                .isEqualTo(1);
        holder.abort();
        int droppedCount = scenario.simulation.awaitResult(drop);
        assertThat(droppedCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"n1", "n3", "n1 n2 n3"})
    void bulkUpdateNamesTheDiskThatRefusesItWhileALargeDropSucceeds(String lowNodeIds) {
        // The range is on n1 to n3, and n1 leads it. With space on the other nodes, a replica would leave its low disk.
        for (String nodeId : (lowNodeIds + " n4 n5 n6").split(" ", -1)) {
            scenario.getNode(nodeId).getMachine().getDisk().setFreeBytes(15 << 20);
        }
        scenario.runForMillis(2000);
        UpdateBatch batch = new UpdateBatch.Builder()
                .append(
                        UpdateBatch.Kind.ADD,
                        "large",
                        IdSet.of(new SplittableRandom(1)
                                .longs(20_000, 0, Long.MAX_VALUE)
                                .toArray()))
                .build();
        NodeCore core = scenario.getEndpoint().findCore();

        Throwable error = scenario.simulation.awaitResult(core.getWrites()
                .update(batch, WriteOptions.withTimeout(Duration.ofSeconds(2)))
                .handle((_, failure) -> failure));

        assertThat(OrthantException.from(error).getCode()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(OrthantException.from(error).getDetail()).startsWith("a replica's disk is nearly full");
        List<String> names =
                IntStream.range(0, 4000).mapToObj("%040d"::formatted).toList();
        int droppedCount = scenario.simulation.awaitResult(
                core.getTagOperations().dropTags(new TagSet(names, List.of()), OPTIONS));
        assertThat(droppedCount).isZero();
    }
}
