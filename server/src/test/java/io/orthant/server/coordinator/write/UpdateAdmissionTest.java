package io.orthant.server.coordinator.write;

import static io.orthant.server.coordinator.write.FakeCluster.RANGE_SIZE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.StreamChange;
import io.orthant.server.ExpectedToFail;
import io.orthant.server.coordinator.write.FakeCluster.FakeRange;
import io.orthant.server.coordinator.write.protocol.WriteMessages;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.simulated.SimulatedNetwork.Interceptor;
import io.orthant.server.simulated.SimulatedProcess;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Open-loop updates through random entry nodes. With relays, they use the arbiter's queue. */
class UpdateAdmissionTest {
    private static final WriteOptions OPTIONS = WriteOptions.withTimeout(Duration.ofSeconds(5));
    private static final int RANGE_COUNT = 12;
    private static final long[] ALL_RANGES = LongStream.range(0, RANGE_COUNT).toArray();
    private static final int CAPACITY = 100;
    /** Gives each of four entry nodes enough requests to see a trend. */
    private static final int HIGH_CAPACITY = 500;

    /** The outcomes of the requests that were sent in one phase. */
    private static final class Outcomes {
        final List<Long> successMillis = new ArrayList<>();
        final List<Long> refusalMillis = new ArrayList<>();
        final List<OrthantException> otherFailures = new ArrayList<>();

        void assertAllSucceeded(int requestCount, long maxMillis) {
            assertThat(successMillis.size()).isEqualTo(requestCount);
            assertThat(Collections.max(successMillis)).isLessThanOrEqualTo(maxMillis);
        }
    }

    private FakeCluster cluster;
    private Simulation simulation;
    private List<WriteCoordinator> entries;

    @ParameterizedTest
    @CsvSource({"false, 2", "false, 5", "true, 2", "true, 5"})
    void overloadKeepsGoodputRefusesAtOnceAndEndsWithTheLoad(boolean usesRelays, int factor) {
        startCluster(usesRelays);
        cluster.getRange(0).serviceNanos = MILLISECONDS.toNanos(1000 / CAPACITY);

        Outcomes onset = scheduleLoad(0, 10, factor * CAPACITY, ALL_RANGES);
        Outcomes overload = scheduleLoad(10, 10, factor * CAPACITY, ALL_RANGES);
        Outcomes recovery = scheduleLoad(22, 2, CAPACITY / 2, ALL_RANGES);
        simulation.runFor(Duration.ofSeconds(25));

        assertThat(onset.otherFailures).isEmpty();
        assertThat(overload.otherFailures).isEmpty();
        assertThat(overload.successMillis.size()).isGreaterThan(9 * CAPACITY);
        assertThat(overload.successMillis.stream().sorted().toList().get(5 * CAPACITY))
                .as("median")
                .isLessThan(1000);
        assertThat(overload.refusalMillis)
                .filteredOn(millis -> millis < 20)
                .hasSizeGreaterThan(overload.refusalMillis.size() * 9 / 10);
        recovery.assertAllSucceeded(CAPACITY, 100);
        assertThat(cluster.getRange(0).proposalCount)
                .isEqualTo(onset.successMillis.size() + overload.successMillis.size() + CAPACITY);
    }

    @ParameterizedTest
    @CsvSource({"false, 2", "false, 5", "true, 2", "true, 5"})
    void steepOverloadIsRefusedBeforeItsQueueReachesTwoSeconds(boolean usesRelays, int factor) {
        startCluster(usesRelays);
        cluster.getRange(0).serviceNanos = MILLISECONDS.toNanos(1000 / HIGH_CAPACITY);
        var _ = scheduleLoad(0, 5, HIGH_CAPACITY / 2, ALL_RANGES);
        Outcomes onset = scheduleLoad(5, 4, factor * HIGH_CAPACITY, ALL_RANGES);
        simulation.runFor(Duration.ofSeconds(12));

        assertThat(Collections.max(onset.refusalMillis)).isLessThan(1400);
        assertThat(Collections.max(onset.successMillis)).isLessThan(1800);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void burstAndShortLossOfThroughputRefuseNothing(boolean usesRelays) {
        startCluster(usesRelays);
        FakeRange range = cluster.getRange(0);
        range.serviceNanos = MILLISECONDS.toNanos(1000 / HIGH_CAPACITY);
        Outcomes outcomes = scheduleLoad(0, 20, HIGH_CAPACITY / 2, ALL_RANGES);
        simulation.runFor(Duration.ofSeconds(5));
        range.serviceNanos *= 6;
        simulation.runFor(Duration.ofSeconds(1));
        range.serviceNanos /= 6;
        simulation.runFor(Duration.ofSeconds(6));
        for (int index = 0; index < 3 * HIGH_CAPACITY / 2; index++) {
            sendUpdate(createBatch(ALL_RANGES), outcomes);
        }
        simulation.runFor(Duration.ofSeconds(10));

        outcomes.assertAllSucceeded(23 * HIGH_CAPACITY / 2, 2500);
    }

    /** Each of 1,000 partitions sends its next request once the last has ended. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void streamsThatCatchUpTakeOnlyTheSpareCapacity(boolean usesRelays) {
        startCluster(usesRelays);
        FakeRange range = cluster.getRange(0);
        range.serviceNanos = MILLISECONDS.toNanos(1000 / HIGH_CAPACITY);
        for (int index = 0; index < 1000; index++) {
            sendStreamRequests(entries.get(index % entries.size()));
        }
        Outcomes updates = scheduleLoad(2, 10, HIGH_CAPACITY / 5, ALL_RANGES);
        simulation.runFor(Duration.ofSeconds(14));

        updates.assertAllSucceeded(2 * HIGH_CAPACITY, 1000);
        assertThat(range.proposalCount).isGreaterThan(13 * HIGH_CAPACITY);
    }

    @Test
    void importOfAStalledRangeLeavesMemoryForImportsOfOthers() {
        startCluster(false);
        WriteCoordinator entry = cluster.coordinators.get("n3");
        cluster.getRange(0).commitNanos = MILLISECONDS.toNanos(60_000);
        WriteOptions options = WriteOptions.withTimeout(Duration.ofSeconds(60));
        UpdateBatch stalledBatch = createLargeBatch(0);
        while (!entry.importBatch(stalledBatch, 0, options).isCompletedExceptionally()) {
            simulation.runFor(Duration.ofMillis(1));
        }
        simulation.runFor(Duration.ofSeconds(3));

        assertThatThrownBy(() -> simulation.awaitResult(entry.importBatch(stalledBatch, 0, options)))
                .hasMessageContaining("overloaded");
        assertThat(simulation.awaitResult(entry.importBatch(createLargeBatch(1), 0, options)))
                .isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesUnparsedOnlyTheRequestsOfASaturatedRange(boolean usesRelays) {
        startCluster(usesRelays);
        WriteCoordinator entry = entries.getFirst();
        entries = List.of(entry);
        cluster.getRange(0).serviceNanos = MILLISECONDS.toNanos(1000 / CAPACITY);
        var _ = scheduleLoad(0, 6, 5 * CAPACITY, 0);
        simulation.runFor(Duration.ofSeconds(5));

        int refusalCount = 0;
        for (int index = 0; index < 100; index++) {
            simulation.runFor(Duration.ofMillis(7));
            refusalCount += catchThrowable(() -> entry.checkCapacity(0, () -> OptionalLong.of(7))) == null ? 0 : 1;
            entry.checkCapacity(0, OptionalLong::empty);
            entry.checkCapacity(0, () -> OptionalLong.of(RANGE_SIZE));
        }
        assertThat(refusalCount).isGreaterThan(50);
        simulation.waitUntil(entry::isOverloaded, Duration.ofMillis(100));
        assertThatThrownBy(() -> entry.checkCapacity(MILLISECONDS.toNanos(200), OptionalLong::empty))
                .hasMessageContaining("overloaded");
    }

    @Test
    void leaderDropsTheFramesThatExpiredDuringItsPause() {
        startCluster(false);
        entries = List.of(cluster.coordinators.get("n3"));
        var _ = scheduleLoad(0, 1, 1, 0);
        simulation.runFor(Duration.ofSeconds(1));
        SimulatedProcess leader = cluster.machines.get("n0").findProcess();
        leader.pause();
        var _ = entries.getFirst().update(createBatch(0), WriteOptions.withTimeout(Duration.ofMillis(50)));
        simulation.runFor(Duration.ofSeconds(1));
        leader.resume();
        Outcomes outcomes = scheduleLoad(1, 1, 1, 0);
        simulation.runFor(Duration.ofSeconds(2));

        outcomes.assertAllSucceeded(1, 100);
        assertThat(cluster.getRange(0).proposalCount).isEqualTo(2);
    }

    /** A stalled range, one with a high latency, and one with a low throughput. */
    @ParameterizedTest
    @CsvSource({"false, 60000, 0", "false, 1500, 0", "false, 2, 10", "true, 60000, 0", "true, 1500, 0", "true, 2, 10"})
    void floodOfASlowRangeFailsNoOtherUpdate(boolean usesRelays, long commitMillis, long serviceMillis) {
        startCluster(usesRelays);
        FakeRange slowRange = cluster.getRange(0);
        slowRange.commitNanos = MILLISECONDS.toNanos(commitMillis);
        slowRange.serviceNanos = MILLISECONDS.toNanos(serviceMillis);

        var _ = scheduleLoad(0, 12, 500, 0, 1, 2, 3);
        Outcomes others = scheduleLoad(0, 12, 20, 4, 5, 6, 9);
        simulation.runFor(Duration.ofSeconds(18));

        others.assertAllSucceeded(12 * 20, 100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void electionRefusesNothing(boolean usesRelays) {
        startCluster(usesRelays);
        entries.remove(cluster.coordinators.get("n0"));
        simulation.schedule(
                MILLISECONDS.toNanos(1000), cluster.machines.get("n0").findProcess()::pause);
        simulation.schedule(
                MILLISECONDS.toNanos(2400), () -> cluster.getRange(0).electLeader("n1"));

        Outcomes outcomes = scheduleLoad(0, 5, 300, 0, 1, 2, 3);
        simulation.runFor(Duration.ofSeconds(8));

        outcomes.assertAllSucceeded(5 * 300, 1700);
    }

    /** The latency does not depend on the load, so refusing requests would not lower it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void slowDisksRefuseNothing(boolean usesRelays) {
        startCluster(usesRelays);
        cluster.ranges.values().forEach(range -> range.commitNanos = MILLISECONDS.toNanos(500));

        var _ = scheduleLoad(0, 10, 200, ALL_RANGES);
        Outcomes outcomes = scheduleLoad(10, 5, 200, ALL_RANGES);
        simulation.runFor(Duration.ofSeconds(20));

        outcomes.assertAllSucceeded(5 * 200, 700);
    }

    @Test
    void pauseOfTheEntryNodeIsNoOverload() {
        startCluster(false);
        entries = List.of(cluster.coordinators.get("n3"));
        SimulatedProcess entry = cluster.machines.get("n3").findProcess();
        cluster.getRange(0).commitNanos = MILLISECONDS.toNanos(100);
        simulation.schedule(MILLISECONDS.toNanos(200), entry::pause);
        simulation.schedule(MILLISECONDS.toNanos(2700), entry::resume);

        Outcomes outcomes = scheduleLoad(0, 4, 200, 0);
        simulation.runFor(Duration.ofSeconds(8));

        outcomes.assertAllSucceeded(4 * 200, 4000);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void refusesUnparsedRequestsUnlessOnlyOneRangeIsStalled(boolean usesRelays, boolean isStalled) {
        startCluster(usesRelays);
        entries = List.of(entries.getFirst());
        cluster.getRange(0).serviceNanos = MILLISECONDS.toNanos(1000 / CAPACITY);
        cluster.getRange(0).commitNanos = MILLISECONDS.toNanos(isStalled ? 60_000 : 2);
        var _ = scheduleLoad(0, 6, 5 * CAPACITY, ALL_RANGES);
        simulation.runFor(Duration.ofSeconds(5));

        int refusalCount = 0;
        for (int index = 0; index < 100; index++) {
            simulation.runFor(Duration.ofMillis(7));
            refusalCount +=
                    catchThrowable(() -> entries.getFirst().checkCapacity(0, OptionalLong::empty)) == null ? 0 : 1;
        }

        assertThat(refusalCount).isBetween(isStalled ? 0 : 50, isStalled ? 0 : 100);
    }

    @Test
    void standingQueueOfUnparsedRequestsIsShortenedUntilTheOverloadEnds() {
        startCluster(false);
        WriteCoordinator entry = entries.getFirst();
        long waitedNanos = MILLISECONDS.toNanos(500);

        entry.checkCapacity(waitedNanos, OptionalLong::empty);
        assertThat(catchThrowable(() -> entry.checkCapacity(5 * waitedNanos, OptionalLong::empty)))
                .hasMessageContaining("overloaded");
        assertThat(catchThrowable(() -> entry.checkCapacity(waitedNanos, OptionalLong::empty)))
                .hasMessageContaining("overloaded");
        entry.checkCapacity(0, OptionalLong::empty);
        simulation.runFor(Duration.ofSeconds(4));
        entry.checkCapacity(waitedNanos, OptionalLong::empty);
    }

    @Test
    void lateUpdatesOfAKilledEntryNodeBlockNoRange() {
        startCluster(true);
        List<WriteCoordinator> survivors = entries.subList(0, 20);
        entries = List.of(cluster.coordinators.get("n20"));
        cluster.getRange(0).commitNanos = MILLISECONDS.toNanos(60_000);
        var _ = scheduleLoad(0, 1, 50, ALL_RANGES);
        simulation.runFor(Duration.ofSeconds(1));
        cluster.machines.get("n20").killProcess();
        cluster.getRange(0).commitNanos = MILLISECONDS.toNanos(2);
        entries = survivors;

        Outcomes outcomes = scheduleLoad(0, 1, 50, ALL_RANGES);
        simulation.runFor(Duration.ofSeconds(5));

        outcomes.assertAllSucceeded(50, 200);
    }

    @Test
    void updatesPassAPausedArbiter() {
        startCluster(true);
        Set<String> arbiterNodeIds = new HashSet<>();
        simulation.getNetwork().setObserver((_, receiverNodeId, _, message, _) -> {
            if (message instanceof WriteMessages.PermitRequest) {
                arbiterNodeIds.add(receiverNodeId);
            }
        });
        var _ = scheduleLoad(0, 1, 50, ALL_RANGES);
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(arbiterNodeIds).hasSize(1);
        String arbiterNodeId = arbiterNodeIds.iterator().next();
        cluster.machines.get(arbiterNodeId).findProcess().pause();
        entries.remove(cluster.coordinators.get(arbiterNodeId));

        Outcomes outcomes = scheduleLoad(0, 3, 50, ALL_RANGES);
        simulation.runFor(Duration.ofSeconds(5));

        outcomes.assertAllSucceeded(3 * 50, 400);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void latePartIsNeitherSentAgainNorCalledLeaderless(boolean usesRelays) {
        startCluster(usesRelays);
        cluster.getRange(0).commitNanos = MILLISECONDS.toNanos(60_000);
        List<Record> messages = new ArrayList<>();
        simulation.getNetwork().setObserver((_, _, _, message, _) -> messages.add(message));

        Outcomes outcomes = scheduleLoad(0, 1, 1, ALL_RANGES);
        simulation.runFor(Duration.ofSeconds(6));

        assertThat(outcomes.otherFailures).extracting(OrthantException::getCode).containsExactly(ErrorCode.TIMEOUT);
        assertThat(cluster.ranges.values()).allMatch(range -> range.proposalCount == 1);
        assertThat(messages).noneMatch(WriteMessages.LeaderProbe.class::isInstance);
    }

    @Test
    void isolatedEntryNodeContactsABoundedNumberOfNodes() {
        cluster = new FakeCluster(1, 200, 200, 1);
        simulation = cluster.simulation;
        entries = List.of(cluster.coordinators.get("n0"));
        simulation.getNetwork().isolateNode("n0");
        Set<String> peerNodeIds = new HashSet<>();
        simulation.getNetwork().setObserver((senderNodeId, receiverNodeId, _, _, _) -> {
            if (senderNodeId.equals("n0")) {
                peerNodeIds.add(receiverNodeId);
            }
        });

        Outcomes outcomes = scheduleLoad(0, 1, 1, LongStream.range(0, 200).toArray());
        simulation.runFor(Duration.ofSeconds(6));

        assertThat(outcomes.otherFailures).hasSize(1);
        assertThat(peerNodeIds).hasSizeLessThan(100);
    }

    /** The load starts during the outage, so no earlier success has widened the window. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void updatesOfALostRangeFailWithItsErrorAndDelayNoOthers(boolean usesRelays) {
        startCluster(usesRelays);
        entries = List.of(cluster.coordinators.get("n3"));
        cluster.ranges.values().forEach(range -> range.commitNanos = MILLISECONDS.toNanos(20));
        cluster.machines.get("n0").cutPower();
        cluster.machines.get("n1").cutPower();
        cluster.getRange(0).electLeader(null);

        var _ = scheduleLoad(0, 8, 600, 0, 2);
        Outcomes failing = scheduleLoad(8, 3, 600, 0, 2);
        Outcomes healthy = scheduleLoad(8, 3, 10, 2);
        simulation.runFor(Duration.ofSeconds(12));

        healthy.assertAllSucceeded(30, 100);
        assertThat(failing.otherFailures)
                .hasSize(3 * 600)
                .allMatch(failure -> failure.getCode() == ErrorCode.RANGE_UNAVAILABLE);
    }

    @Test
    void pausedEntryNodeProbesALostRangeAgainBeforeItFailsAnUpdate() {
        startCluster(false);
        entries = List.of(cluster.coordinators.get("n3"));
        simulation
                .getNetwork()
                .setInterceptor((_, receiver, _) -> Set.of("n0", "n1").contains(receiver) ? Interceptor.DROP : 0);
        cluster.getRange(0).electLeader(null);
        Outcomes duringOutage = scheduleLoad(0, 3, 1, 0);
        simulation.runFor(Duration.ofSeconds(4));
        assertThat(duringOutage.otherFailures).hasSize(3);

        SimulatedProcess entry = cluster.machines.get("n3").findProcess();
        entry.pause();
        simulation.getNetwork().setInterceptor((_, _, _) -> 0);
        cluster.getRange(0).electLeader("n0");
        simulation.runFor(Duration.ofSeconds(30));
        Outcomes afterOutage = scheduleLoad(0, 1, 1, 0);
        simulation.runFor(Duration.ofMillis(1));
        entry.resume();
        simulation.runFor(Duration.ofSeconds(1));

        afterOutage.assertAllSucceeded(1, 300);
    }

    @Test
    @ExpectedToFail(reason = "the window takes any latency above 700 ms for a queue", message = "refusals")
    void slowCommitsWithoutAQueueRefuseNothing() {
        startCluster(false);
        cluster.getRange(0).commitNanos = MILLISECONDS.toNanos(1000);

        Outcomes updates = scheduleLoad(0, 30, 100, ALL_RANGES);
        simulation.runFor(Duration.ofSeconds(35));

        assertThat(updates.refusalMillis).as("refusals").isEmpty();
    }

    private void startCluster(boolean usesRelays) {
        cluster = usesRelays ? new FakeCluster(1, 40, RANGE_COUNT, 32) : new FakeCluster(1, 4, RANGE_COUNT, 32);
        simulation = cluster.simulation;
        entries = new ArrayList<>(cluster.machines.keySet().stream()
                .map(cluster.coordinators::get)
                .toList());
    }

    private Outcomes scheduleLoad(int startSecond, int seconds, int requestsPerSecond, long... rangeIndexes) {
        Outcomes outcomes = new Outcomes();
        UpdateBatch batch = createBatch(rangeIndexes);
        for (int index = 0; index < seconds * requestsPerSecond; index++) {
            long delayNanos = startSecond * 1_000_000_000L + index * 1_000_000_000L / requestsPerSecond;
            simulation.schedule(delayNanos, () -> sendUpdate(batch, outcomes));
        }
        return outcomes;
    }

    private static UpdateBatch createBatch(long... rangeIndexes) {
        IdSet userIds = IdSet.of(
                LongStream.of(rangeIndexes).map(index -> index * RANGE_SIZE).toArray());
        return new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, "a", userIds)
                .build();
    }

    private static UpdateBatch createLargeBatch(long rangeIndex) {
        IdSet userIds = IdSet.of(LongStream.range(0, 1000)
                .map(index -> rangeIndex * RANGE_SIZE + 7 * index)
                .toArray());
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        while (batch.getByteCount() < 2 << 20) {
            batch.append(UpdateBatch.Kind.REMOVE, "a", userIds);
        }
        return batch.build();
    }

    private void sendStreamRequests(WriteCoordinator entry) {
        var _ = entry.changeStreams(List.of(StreamChange.ofRead("s")), createBatch(ALL_RANGES), OPTIONS)
                .whenComplete((_, _) -> simulation.schedule(MILLISECONDS.toNanos(1), () -> sendStreamRequests(entry)));
    }

    private void sendUpdate(UpdateBatch batch, Outcomes outcomes) {
        long sentNanos = simulation.getNanoTime();
        CompletableFuture<Long> update =
                entries.get(simulation.getRandom().nextInt(entries.size())).update(batch, OPTIONS);
        var _ = update.whenComplete((_, failure) -> {
            long millis = (simulation.getNanoTime() - sentNanos) / 1_000_000;
            if (failure == null) {
                outcomes.successMillis.add(millis);
            } else if (OrthantException.from(failure).getCode() == ErrorCode.OVERLOADED) {
                outcomes.refusalMillis.add(millis);
            } else {
                outcomes.otherFailures.add(OrthantException.from(failure));
            }
        });
    }
}
