package io.orthant.server.coordinator.write;

import static io.orthant.server.coordinator.write.FakeCluster.RANGE_SIZE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.ErrorCode;
import io.orthant.client.FailedRange;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.write.FakeCluster.FakeRange;
import io.orthant.server.coordinator.write.protocol.WriteMessages;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.coordinator.write.protocol.WriteResult;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.simulated.SimulatedNetwork;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Most tests run twice: with direct writes, and through relays as in a large cluster. */
class WriteCoordinatorTest {
    private static final WriteOptions DEFAULT = WriteOptions.withTimeout(Duration.ofSeconds(5));
    private static final int NODE_COUNT = 9;
    private static final int RANGE_COUNT = 20;

    /** The range at this ID has the voters n4 (its leader), n5 and n6. */
    private static final long TARGET_ID = 4 * RANGE_SIZE;

    private static final String RELAY_NODE_ID = "n5";

    private static final int WIDE_TAG_COUNT = 10_000;

    /** The pieces of {@link #createWideBatch()} that fit a 16th of the simulated heap. */
    private static final int WIDE_PIECES_PER_BUDGET = 6;

    private FakeCluster cluster;
    private Simulation simulation;
    private WriteCoordinator entry;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void coversBothHalvesOfSplitsThatTheCoordinatorHasNotSeen(boolean usesRelays) {
        startCluster(1, usesRelays);
        cluster.splitRange(TARGET_ID + 65_536);
        cluster.splitRange(TARGET_ID + 3 * 65_536);
        cluster.getRange(TARGET_ID + 65_536).electLeader("n6");

        simulation.awaitResult(
                entry.applyTagStep(new TagStep.Stage(1, new TagOperation.Drop(TagSet.ofName("a"))), DEFAULT));
        long count = simulation.awaitResult(cluster.coordinators
                .get("n2")
                .applyTagStep(new TagStep.Stage(2, TagOperation.Save.parse("a", "b")), DEFAULT));

        assertThat(cluster.droppedIntervals)
                .containsExactlyInAnyOrderElementsOf(cluster.ranges.values().stream()
                        .map(range -> range.descriptor.interval())
                        .toList());
        assertThat(count).isEqualTo(1000);
        assertThat(getElapsedMillis()).isLessThan(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsTheSuccessorOfAPausedLeaderWithoutResending(boolean usesRelays) {
        startCluster(1, usesRelays);
        FakeRange range = cluster.getRange(TARGET_ID);
        cluster.machines.get("n4").findProcess().pause();
        simulation.schedule(900_000_000, () -> range.electLeader("n5"));

        simulation.awaitResult(addUsers(DEFAULT, TARGET_ID));

        assertThat(getElapsedMillis()).isBetween(900L, 1000L);
        assertThat(range.proposalCount).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"n4", "n5", "n6"})
    void findsALeaderWhoseTermIsBelowOneThatVanishedWithADisk(String entryNodeId) {
        startCluster(1, false);
        entry = cluster.coordinators.get(entryNodeId);
        FakeRange range = cluster.getRange(TARGET_ID);
        range.leaderNodeId = null;
        range.term = 9;
        simulation.schedule(300_000_000, () -> {
            range.leaderNodeId = "n5";
            range.term = 5;
        });

        simulation.awaitResult(addUsers(DEFAULT, TARGET_ID));

        assertThat(cluster.addCounts).isEqualTo(Map.of(TARGET_ID, 1));

        // The first write may have used a follower as its relay, which does not show that the leader was found.
        simulation.runFor(Duration.ofSeconds(1));
        List<Object> messages = new ArrayList<>();
        simulation.getNetwork().setObserver((_, _, _, message, _) -> messages.add(message));
        simulation.awaitResult(addUsers(DEFAULT, TARGET_ID + 1));
        assertThat(messages)
                .noneMatch(message -> message instanceof WriteMessages.WriteReplies frame
                        && frame.replies().getFirst() instanceof WriteMessages.RelayReply);
    }

    /** The cut is one-way, so n5 and n6 still follow the leader. */
    @ParameterizedTest
    @CsvSource({"n8, false", "n8, true", "n5, false", "n6, false"})
    void writesThroughAFollowerWhenOnlyTheLinkToTheLeaderIsCut(String entryNodeId, boolean usesRelays) {
        startCluster(1, usesRelays);
        entry = cluster.coordinators.get(entryNodeId);
        simulation.getNetwork().cutLink(usesRelays ? RELAY_NODE_ID : entryNodeId, "n4");

        simulation.awaitResult(addUsers(DEFAULT, TARGET_ID));

        assertThat(getElapsedMillis()).isLessThan(2000);
        assertThat(cluster.addCounts).isEqualTo(Map.of(TARGET_ID, 1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostMajorityFailsOnlyItsRangeAndSoonAtOnce(boolean usesRelays) {
        startCluster(1, usesRelays);
        FakeRange range = cluster.getRange(TARGET_ID);
        cluster.machines.get("n4").cutPower();
        cluster.machines.get("n5").cutPower();
        range.electLeader(null);

        OrthantException first = awaitFailure(addUsers(DEFAULT, 1, TARGET_ID));
        long firstMillis = getElapsedMillis();
        OrthantException second = awaitFailure(addUsers(DEFAULT, 2, TARGET_ID));

        assertThat(first.getCode()).isEqualTo(ErrorCode.RANGE_UNAVAILABLE);
        assertThat(first.getFailedRanges()).containsExactly(createTargetFailure(FailedRange.Outcome.UNKNOWN));
        assertThat(firstMillis).isLessThan(usesRelays ? 4000 : 2000);
        assertThat(second.getFailedRanges()).containsExactly(createTargetFailure(FailedRange.Outcome.REJECTED));
        assertThat(getElapsedMillis() - firstMillis).isLessThan(400);
        assertThat(cluster.addCounts).containsOnlyKeys(1L, 2L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backpressureIsOverloadedOnlyIfNothingWasApplied(boolean usesRelays) {
        startCluster(1, usesRelays);
        FakeRange range = cluster.getRange(TARGET_ID);
        range.isBusy = true;

        OrthantException whole = awaitFailure(addUsers(DEFAULT, TARGET_ID));
        OrthantException partial =
                awaitFailure(addUsers(WriteOptions.withTimeout(Duration.ofMillis(900)), 1, TARGET_ID));
        simulation.schedule(300_000_000, () -> range.isBusy = false);
        simulation.awaitResult(addUsers(DEFAULT, TARGET_ID));

        assertThat(whole.getCode()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(partial.getCode()).isEqualTo(ErrorCode.TIMEOUT);
        assertThat(partial.getFailedRanges()).containsExactly(createTargetFailure(FailedRange.Outcome.REJECTED));
        assertThat(cluster.addCounts).isEqualTo(Map.of(1L, 1, TARGET_ID, 1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retryAppliesOnceAndALateDuplicateConflicts(boolean usesRelays) {
        startCluster(1, usesRelays);
        WriteOptions first = new WriteOptions("etl", 1, DEFAULT.timeout());

        simulation.awaitResult(addUsers(first, 1, TARGET_ID));
        entry = cluster.coordinators.get("n2");
        simulation.awaitResult(addUsers(first, 1, TARGET_ID));
        simulation.awaitResult(addUsers(new WriteOptions("etl", 2, DEFAULT.timeout()), 2));

        assertThat(awaitFailure(addUsers(first, 1, TARGET_ID)).getCode()).isEqualTo(ErrorCode.CONFLICT);
        assertThat(cluster.addCounts).isEqualTo(Map.of(1L, 1, 2L, 1, TARGET_ID, 1));
    }

    /** The tests of a full, paused or cut relay would pass trivially if another node relayed. */
    @Test
    void writeToTheTargetRangeUsesTheExpectedRelay() {
        startCluster(1, true);
        List<String> hops = new ArrayList<>();
        simulation.getNetwork().setObserver((senderNodeId, receiverNodeId, _, message, _) -> {
            if (message instanceof WriteMessages.WriteFrame) {
                hops.add(senderNodeId + " to " + receiverNodeId);
            }
        });

        simulation.awaitResult(addUsers(DEFAULT, TARGET_ID));

        assertThat(hops).containsExactly("n8 to " + RELAY_NODE_ID, RELAY_NODE_ID + " to n4");
    }

    @Test
    void nodeThatIsFullOfItsOwnRequestsStillRelays() {
        startCluster(1, true);
        cluster.getRange(0).isBusy = true;
        entry = cluster.coordinators.get(RELAY_NODE_ID);
        int requestCount = 0;
        while (!addUsers(new WriteOptions("p" + requestCount, 1, DEFAULT.timeout()), 1)
                .isDone()) {
            requestCount++;
        }
        entry = cluster.coordinators.get("n8");
        // The relayed part is larger than the remainder of the budget of the relay.
        long[] userIds =
                LongStream.range(0, 16_384).map(index -> TARGET_ID + 64 * index).toArray();
        List<WriteResult> relayResults = new ArrayList<>();
        simulation.getNetwork().setObserver((_, _, _, message, _) -> {
            if (message instanceof WriteMessages.WriteReplies frame
                    && frame.replies().getFirst() instanceof WriteMessages.RelayReply reply
                    && reply.result().failures().stream()
                            .noneMatch(failure -> failure.interval().contains(1))) {
                relayResults.add(reply.result());
            }
        });

        simulation.awaitResult(addUsers(DEFAULT, userIds));

        assertThat(relayResults)
                .isNotEmpty()
                .allMatch(result -> result.failures().isEmpty());
    }

    @Test
    void pausedRelayDelaysOneRequestBriefly() {
        startCluster(1, true);
        cluster.machines.get(RELAY_NODE_ID).findProcess().pause();

        simulation.awaitResult(addUsers(DEFAULT, TARGET_ID));
        long firstMillis = getElapsedMillis();
        simulation.awaitResult(addUsers(DEFAULT, TARGET_ID + 1));

        assertThat(firstMillis).isLessThan(200);
        assertThat(getElapsedMillis() - firstMillis).isLessThan(10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesRequestsBeyondItsLimitsAndRecovers(boolean hasProducerIds) {
        startCluster(1, false);
        List<CompletableFuture<Long>> futures = new ArrayList<>();
        for (int index = 0; index < 10_000; index++) {
            futures.add(
                    addUsers(hasProducerIds ? new WriteOptions("p" + index, 1, DEFAULT.timeout()) : DEFAULT, index));
        }
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(awaitFailure(futures.getLast()).getCode()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(cluster.addCounts).hasSizeBetween(1000, 9000);
        assertThat(cluster.getRange(0).sequences).hasSizeLessThanOrEqualTo(hasProducerIds ? 9000 : 1000);
        for (int index = 0; index < futures.size(); index++) {
            checkOutcome(IdSet.of(index), futures.get(index));
        }
        simulation.awaitResult(addUsers(DEFAULT, TARGET_ID));
    }

    @Test
    void clientsCannotUseTheCoordinatorsProducerIds() {
        startCluster(1, false);
        simulation.awaitResult(addUsers(DEFAULT, 1));
        String ownId = cluster.getRange(1).sequences.keySet().iterator().next();

        assertThatThrownBy(() -> new WriteOptions(ownId, 1, DEFAULT.timeout())).hasMessageContaining("producer_id");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportedOutcomesHoldUnderRandomFaults(boolean usesRelays) {
        for (int seed = 0; seed < 20; seed++) {
            startCluster(seed, usesRelays);
            simulation.getNetwork().setFaults(new SimulatedNetwork.Faults(0.03, 0.2, 0.2, 400_000_000));
            SplittableRandom random = simulation.getRandom();
            Map<IdSet, CompletableFuture<Long>> requests = new LinkedHashMap<>();
            for (int index = 0; index < 100; index++) {
                long offset = index;
                long[] userIds = random.longs(3, 0, 8 * 16)
                        .distinct()
                        .map(chunk -> chunk << 16 | offset)
                        .toArray();
                entry = cluster.coordinators.get("n" + random.nextInt(NODE_COUNT));
                requests.put(
                        IdSet.of(userIds),
                        addUsers(WriteOptions.withTimeout(Duration.ofMillis(random.nextInt(20, 2000))), userIds));
                FakeRange range = cluster.getRange(random.nextLong(8 * RANGE_SIZE));
                range.electLeader(random.nextInt(6) == 0 ? null : range.getMemberNodeId(random.nextInt(3)));
                range.isBusy = random.nextInt(5) == 0;
                if (index % 10 == 0) {
                    cluster.splitRange(random.nextLong(8 * 16) << 16);
                }
                simulation.runFor(Duration.ofMillis(random.nextInt(40)));
            }
            simulation.runFor(Duration.ofSeconds(10));
            requests.forEach(this::checkOutcome);
        }
    }

    /** A leader keeps the callback until the acknowledgement, and its budget counts only the log's copy of the batch. */
    @Test
    void callbackOfAProposalDoesNotRetainItsBatch() {
        startCluster(1, false);
        simulation.awaitResult(addUsers(DEFAULT, TARGET_ID));
        simulation.runFor(Duration.ofSeconds(10));

        System.gc();

        assertThat(cluster.getRange(TARGET_ID).lastCallback).isNotNull();
        assertThat(cluster.getRange(TARGET_ID).lastOperation.get()).isNull();
    }

    private void checkOutcome(IdSet userIds, CompletableFuture<Long> future) {
        OrthantException failure = future.isCompletedExceptionally() ? awaitFailure(future) : null;
        assertThat(future).isDone();
        for (long userId : userIds.toArray()) {
            Set<Integer> expected =
                    failure != null && failure.getCode() == ErrorCode.OVERLOADED ? Set.of(0) : Set.of(1);
            for (FailedRange range : failure == null ? List.<FailedRange>of() : failure.getFailedRanges()) {
                if (IdInterval.ofHalfOpen(range.fromId(), range.toId()).contains(userId)) {
                    expected = range.outcome() == FailedRange.Outcome.REJECTED ? Set.of(0) : Set.of(0, 1);
                }
            }
            assertThat(cluster.addCounts.getOrDefault(userId, 0))
                    .as("%d after %s", userId, failure)
                    .isIn(expected);
        }
    }

    @Test
    void piecesThatRepeatManyNamesAreInFlightOnlyWithinTheBudget() {
        startCluster(1, false);
        cluster.ranges.values().forEach(range -> range.isBusy = true);

        CompletableFuture<Long> update = entry.update(createWideBatch(), DEFAULT);
        simulation.runFor(Duration.ofSeconds(1));
        long proposedCount = countProposedRanges();
        cluster.splitRange(TARGET_ID + 65_536);
        cluster.ranges.values().forEach(range -> range.isBusy = false);
        simulation.awaitResult(update);

        assertThat(proposedCount).isEqualTo(WIDE_PIECES_PER_BUDGET);
        assertThat(cluster.addCounts).hasSize(RANGE_COUNT);
        assertThat(cluster.addCounts.values()).containsOnly(WIDE_TAG_COUNT);
    }

    @Test
    void deferredPiecesAreRejectedAtTheTimeoutAndFreeTheBudget() {
        startCluster(1, false);
        cluster.ranges.values().forEach(range -> range.isBusy = true);
        WriteOptions options = WriteOptions.withTimeout(Duration.ofSeconds(1));

        OrthantException failure = awaitFailure(entry.update(createWideBatch(), options));
        simulation.runFor(Duration.ofSeconds(1));
        cluster.ranges.values().forEach(range -> range.proposalCount = 0);
        awaitFailure(entry.update(createWideBatch(), options));

        assertThat(failure.getFailedRanges().getFirst().fromId()).isZero();
        assertThat(failure.getFailedRanges().getLast().toId()).isNull();
        assertThat(failure.getFailedRanges().getLast().outcome()).isEqualTo(FailedRange.Outcome.REJECTED);
        assertThat(countProposedRanges()).isEqualTo(WIDE_PIECES_PER_BUDGET);
        assertThat(cluster.addCounts).isEmpty();
    }

    /** About 4 MB, and 2.5 MB in each range. */
    private static UpdateBatch createWideBatch() {
        IdSet userIds = IdSet.of(LongStream.range(0, RANGE_COUNT)
                .map(index -> index * RANGE_SIZE)
                .toArray());
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        for (int index = 0; index < WIDE_TAG_COUNT; index++) {
            batch.append(UpdateBatch.Kind.ADD, "%0240d".formatted(index), userIds);
        }
        return batch.build();
    }

    private long countProposedRanges() {
        return cluster.ranges.values().stream()
                .filter(range -> range.proposalCount > 0)
                .count();
    }

    private void startCluster(long seed, boolean usesRelays) {
        cluster = new FakeCluster(seed, NODE_COUNT, RANGE_COUNT, usesRelays ? 1 : Integer.MAX_VALUE);
        simulation = cluster.simulation;
        entry = cluster.coordinators.get("n8");
    }

    private CompletableFuture<Long> addUsers(WriteOptions options, long... userIds) {
        return entry.update(
                new UpdateBatch.Builder()
                        .append(UpdateBatch.Kind.ADD, "a", IdSet.of(userIds))
                        .build(),
                options);
    }

    private OrthantException awaitFailure(CompletableFuture<?> future) {
        Throwable failure = simulation.awaitResult(future.handle((_, throwable) -> throwable));
        assertThat(failure).isNotNull();
        return OrthantException.from(failure);
    }

    private long getElapsedMillis() {
        return simulation.getNanoTime() / 1_000_000;
    }

    private static FailedRange createTargetFailure(FailedRange.Outcome outcome) {
        return new FailedRange(TARGET_ID, TARGET_ID + RANGE_SIZE, outcome);
    }
}
