package io.orthant.testkit.simulator;

import static io.orthant.testkit.simulator.Scenario.RIGHT_HALF;
import static io.orthant.testkit.simulator.Scenario.RIGHT_RANGE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamSegment;
import io.orthant.client.api.StreamsResponse;
import io.orthant.client.api.Update;
import io.orthant.server.coordinator.write.WithOverflows;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.ingest.batch.IdScheme;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One consumer keeps running through each scenario. */
class StreamScenarioTest {
    private static final long RIGHT_ID = RIGHT_HALF.firstId();

    private final Scenario scenario = new Scenario();
    private final ScenarioOperator operator = new ScenarioOperator(scenario.cluster);
    private final List<Update> log = new ArrayList<>();
    private String entryNodeId = "n6";

    private final List<CompletableFuture<?>> responses = new ArrayList<>();
    private final ModelConsumer consumer = new ModelConsumer("log", log, IdScheme.INTEGER, this::sendRequest);

    @Test
    void replaysAfterEachOfTwoRecoveriesAlthoughTheFirstHadAFastClock() {
        scenario.splitRange(RIGHT_RANGE_ID);
        scenario.placeRange(RIGHT_RANGE_ID, List.of("n4", "n5", "n6"));
        long skewMillis = Duration.ofHours(1).toMillis();

        scenario.cluster.getNodes().forEach(node -> node.getMachine().shiftWallClock(skewMillis));
        loseAndReplayRecord(1, "n1", "n2", "n3");
        scenario.cluster.getNodes().forEach(node -> node.getMachine().shiftWallClock(-skewMillis));
        loseAndReplayRecord(RIGHT_ID, "n4", "n6", "n5");

        operator.assertUsers(1, RIGHT_ID);
    }

    /** The entry node is a follower of the range, or has no replica. */
    @ParameterizedTest
    @ValueSource(strings = {"n2", "n6"})
    void advancesThroughANodeWhoseLinkToTheLeaderIsCut(String nodeId) {
        entryNodeId = nodeId;
        scenario.simulation.getNetwork().cutLink("n1", nodeId);
        scenario.simulation.getNetwork().cutLink(nodeId, "n1");

        for (long userId = 1; userId <= 3; userId++) {
            log.add(Update.add("a", userId));
            runConsumer();
        }

        assertThat(operator.listUsers("n3", "a")).containsExactly(1, 2, 3);
        // The first request waits for the detection of the cut, as an update does.
        assertThat(responses.subList(1, responses.size()))
                .as("the later requests")
                .noneMatch(CompletableFuture::isCompletedExceptionally);
    }

    private CompletableFuture<StreamsResponse> sendRequest(List<StreamChange> changes, List<Update> updates) {
        long[] userIds = updates.stream()
                .flatMapToLong(update -> Arrays.stream(update.userIds()))
                .toArray();
        CompletableFuture<List<StreamSegment>> response = operator.getCore(entryNodeId)
                .getWrites()
                .changeStreams(
                        changes,
                        updates.isEmpty() ? null : ScenarioOperator.createAddition("a", userIds),
                        WriteOptions.withTimeout(Duration.ofSeconds(1)))
                .thenApply(WithOverflows::result);
        responses.add(response);
        return response.thenApply(segments -> new StreamsResponse(segments, null));
    }

    private void loseAndReplayRecord(long userId, String firstLostId, String secondLostId, String laggingId) {
        operator.killNodes(laggingId);
        log.add(Update.add("a", userId));
        runConsumer();
        operator.restartWithEmptyDisk(firstLostId);
        operator.restartWithEmptyDisk(secondLostId);
        operator.startNodes(laggingId);
        operator.recover(laggingId);
        assertThat(operator.listUsers(laggingId, "a"))
                .as("users after the recovery")
                .doesNotContain(userId);

        runConsumer();
    }

    private void runConsumer() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round == 0 || !consumer.isAtEnd(); round++) {
            assertThat(round).as("rounds until the end of the log").isLessThan(20);
            consumer.sendBatch(random);
            consumer.sendEmptyAdvance();
            scenario.runForMillis(1500);
            consumer.pollResponses();
        }
    }
}
