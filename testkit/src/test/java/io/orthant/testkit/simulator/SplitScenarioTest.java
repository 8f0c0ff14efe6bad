package io.orthant.testkit.simulator;

import static io.orthant.testkit.simulator.Scenario.RIGHT_HALF;
import static io.orthant.testkit.simulator.Scenario.RIGHT_RANGE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.replica.ReplicaLogs;
import io.orthant.server.replica.protocol.ReplicaMessages.ChunkResponse;
import io.orthant.server.replica.protocol.ReplicaMessages.RaftFrame;
import io.orthant.server.replica.protocol.ReplicaMessages.SnapshotOffer;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.ReplicaStatus;
import io.orthant.server.replica.range.Write;
import io.orthant.server.simulated.SimulatedNetwork.Interceptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The defects that other range-partitioned stores had around splits. */
class SplitScenarioTest {
    private final Scenario scenario = new Scenario();
    private final SimulatedNode laggard = scenario.getNode("n3");

    @AfterEach
    void checkData() {
        scenario.healAndCheck();
    }

    @Test
    void messagesForTheRightHalfDoNotCreateItBeforeTheSplitApplies() {
        scenario.splitWithoutThirdReplica();
        scenario.runForMillis(1000);
        assertThat(scenario.listMessagesTo("n3", RaftFrame.class).stream().flatMap(frame -> frame.envelopes().stream()))
                .anyMatch(envelope -> envelope.rangeId() == RIGHT_RANGE_ID);
        assertThat(laggard.findReplica(RIGHT_RANGE_ID)).isNull();
        scenario.healAndCheck();
        assertThat(scenario.listMessagesTo("n3", ChunkResponse.class)).isEmpty();
    }

    /** The commit index of an idle range reaches the disk after 250 ms; before that, the attestation covers it. */
    @ParameterizedTest
    @CsvSource({"100, false", "400, true"})
    void replayingASplitKeepsTheTermOfTheRightHalf(int idleMillis, boolean isCommitIndexStored) {
        scenario.splitRange(RIGHT_RANGE_ID);
        scenario.placeRange(RIGHT_RANGE_ID, List.of("n2", "n1", "n3"));
        scenario.placeRange(RIGHT_RANGE_ID, List.of("n1", "n2", "n3"));
        scenario.updateInterval(RIGHT_HALF);
        scenario.runForMillis(idleMillis);
        ReplicaStatus before = laggard.findReplica(RIGHT_RANGE_ID).getStatus();
        scenario.simulation.getNetwork().isolateNode("n3");
        laggard.getMachine().killProcessAndLoseUnsyncedWrites();
        laggard.start();
        scenario.runForMillis(3000);
        ReplicaStatus after = laggard.findReplica(RIGHT_RANGE_ID).getStatus();
        assertThat(after.term()).isEqualTo(before.term());
        assertThat(laggard.findReplica(RIGHT_RANGE_ID).attest().commitIndex()).isEqualTo(before.appliedIndex());
        assertThat(after.appliedIndex() == before.appliedIndex()).isEqualTo(isCommitIndexStored);

        laggard.getMachine().cutPower();
        laggard.start();
        scenario.runForMillis(3000);
        assertThat(laggard.findReplica(RIGHT_RANGE_ID).getStatus().term()).isEqualTo(before.term());
        assertThat(laggard.findReplica(RIGHT_RANGE_ID).attest()).isNull();
    }

    @Test
    void aRightHalfThatWasRemovedBeforeTheSplitAppliesIsDeleted() {
        scenario.splitWithoutThirdReplica();
        scenario.moveReplica(RIGHT_RANGE_ID, "n3", "n4");
        scenario.updateInterval(RIGHT_HALF);
        scenario.healAndCheck();
        scenario.simulation.waitUntil(() -> laggard.findReplica(RIGHT_RANGE_ID) == null, Scenario.TIMEOUT);
    }

    @Test
    void aRightHalfThatWasAddedAgainBeforeTheSplitAppliesGetsItsNewReplicaId() {
        int oldReplicaId = laggard.findReplica(0).attest().replicaId();
        scenario.splitWithoutThirdReplica();
        scenario.moveReplica(RIGHT_RANGE_ID, "n3", "n4");
        CompletableFuture<Void> moveBack = scenario.beginMove(RIGHT_RANGE_ID, "n4", "n3");
        scenario.runForMillis(2000);
        assertThat(moveBack).isNotDone();
        scenario.healAndCheck();
        scenario.simulation.awaitResult(moveBack);
        scenario.cluster.waitUntilRecovered();
        assertThat(laggard.findReplica(RIGHT_RANGE_ID).attest().replicaId()).isGreaterThan(oldReplicaId);
    }

    @Test
    void aSnapshotThatOverlapsTheUnsplitParentIsRefused() {
        int replicaId = laggard.findReplica(0).attest().replicaId();
        scenario.splitWithoutThirdReplica();
        scenario.moveReplica(RIGHT_RANGE_ID, "n2", "n4");
        SnapshotOffer offer = scenario.listMessagesTo("n4", SnapshotOffer.class).getLast();
        scenario.replayMessage(
                scenario.cluster.findLeader(RIGHT_RANGE_ID).getNodeId(),
                "n3",
                new SnapshotOffer(replicaId, offer.senderTerm(), offer.image()));
        assertThat(laggard.findReplica(RIGHT_RANGE_ID)).isNull();
    }

    /** One snapshot offer leaves a pre-split replica on n3. The parent then catches up from the log, so it skips no split. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rangeInsideAPreSplitReplicaCountsUnlessItsNodeHasRebooted(boolean reboots) {
        long innerRangeId = 2 * RIGHT_RANGE_ID;
        createPreSplitReplicaAround(innerRangeId);
        scenario.getNode("n1").getMachine().killProcess();
        if (reboots) {
            laggard.getMachine().cutPower();
            laggard.start();
        }
        dropSnapshotOffers(rangeId -> rangeId != innerRangeId);
        scenario.simulation.waitUntil(() -> laggard.findReplica(innerRangeId) != null, Scenario.TIMEOUT);
        scenario.runForMillis(3000);
        assertThat(ReplicaLogs.hasNewStore(laggard.findReplica(innerRangeId))).isFalse();
        assertThat(laggard.findReplica(innerRangeId).getStatus().isRecovering()).isEqualTo(reboots);
        assertThat(scenario.cluster.findLeader(innerRangeId)).isSameAs(reboots ? null : scenario.getNode("n2"));
    }

    private void createPreSplitReplicaAround(long innerRangeId) {
        int replicaId = laggard.findReplica(0).attest().replicaId();
        scenario.splitWithoutThirdReplica();
        scenario.splitRange(innerRangeId);
        scenario.moveReplica(0, "n2", "n4");
        SnapshotOffer offer = scenario.listMessagesTo("n4", SnapshotOffer.class).getLast();
        scenario.replayMessage("n1", "n3", new SnapshotOffer(replicaId, offer.senderTerm(), offer.image()));
        assertThat(laggard.findReplica(RIGHT_RANGE_ID)).isNotNull();
        dropSnapshotOffers(_ -> true);
        scenario.simulation.getNetwork().setRewriter(null);
        scenario.runForMillis(1000);
        assertThat(laggard.findReplica(0).getDescriptor().interval().overlaps(RIGHT_HALF))
                .isFalse();
    }

    private void dropSnapshotOffers(LongPredicate isRangeDropped) {
        scenario.simulation
                .getNetwork()
                .setInterceptor((_, _, message) -> message instanceof SnapshotOffer offer
                                && isRangeDropped.test(
                                        offer.image().descriptor().getRangeId())
                        ? Interceptor.DROP
                        : 0);
    }

    @Test
    void repeatedRightmostSplitsSendNoSnapshotToALaggingFollower() {
        laggard.getMachine().getDisk().setSyncLatencyNanos(100_000_000);
        for (long rangeId = 1; rangeId <= 8; rangeId++) {
            scenario.updateInterval(IdInterval.ALL);
            scenario.splitRange(rangeId);
        }
        scenario.healAndCheck();
        assertThat(laggard.getReplicas()).hasSize(9);
        assertThat(scenario.listMessagesTo("n3", ChunkResponse.class)).isEmpty();
    }

    @Test
    void aCountThatIsOvertakenByASplitCoversBothHalves() {
        scenario.simulation.getNetwork().setInterceptor((_, _, _) -> 300_000_000);
        CompletableFuture<Boolean> count =
                scenario.clients.sendCount(scenario.getEndpoint(), IdInterval.ALL, Scenario.TIMEOUT);
        scenario.runForMillis(1);
        scenario.simulation
                .getNetwork()
                .setInterceptor((senderNodeId, _, _) -> senderNodeId.equals("n6") ? 300_000_000 : 0);
        scenario.getNode("n1").findReplica(0).proposeSplit(RIGHT_HALF.firstId(), _ -> {});
        scenario.runForMillis(100);
        assertThat(scenario.getNode("n1").findReplica(RIGHT_RANGE_ID)).isNotNull();
        assertThat(count).isNotDone();
        assertThat(scenario.simulation.awaitResult(count)).isTrue();
    }

    /** The pause falls before the commit of the split, before the election of the right half, or after it. */
    @ParameterizedTest
    @ValueSource(ints = {200, 700, 1200, 1700, 2500, 4000, 20_000})
    void countTakesUnderASecondWhenTheLeaderOfANewRangePauses(int delayMicros) {
        scenario.getNode("n1").findReplica(0).proposeSplit(RIGHT_HALF.firstId(), _ -> {});
        scenario.simulation.runFor(Duration.ofNanos(1000L * delayMicros));
        scenario.getNode("n1").pause();

        for (int index = 0; index < 20; index++) {
            assertThat(scenario.simulation.awaitResult(
                            scenario.clients.sendCount(scenario.getEndpoint(), IdInterval.ALL, Duration.ofSeconds(1))))
                    .isTrue();
            scenario.runForMillis(100);
        }
    }

    @Test
    void aWriteBehindASplitInTheLogIsRejectedWhenItApplies() {
        LocalReplica leader = scenario.getNode("n1").findReplica(0);
        UpdateBatch batch = new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, "late", IdSet.of(1, RIGHT_HALF.firstId()))
                .build();
        List<Outcome> outcomes = new ArrayList<>();
        leader.proposeSplit(RIGHT_HALF.firstId(), outcomes::add);
        leader.proposeWrite(
                new Write(IdInterval.ALL, "late", 1, new Operation.Update(batch.getBytes())),
                (outcome, _) -> outcomes.add(outcome));
        scenario.runForMillis(500);
        assertThat(outcomes).containsExactly(Outcome.DONE, Outcome.WRONG_RANGE);
    }
}
