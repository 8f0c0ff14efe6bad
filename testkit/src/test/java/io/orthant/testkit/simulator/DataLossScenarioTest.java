package io.orthant.testkit.simulator;

import static io.orthant.testkit.simulator.Scenario.RIGHT_HALF;
import static io.orthant.testkit.simulator.Scenario.RIGHT_RANGE_ID;
import static io.orthant.testkit.simulator.ScenarioOperator.createAddition;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.client.api.IdType;
import io.orthant.raft.RaftMessage;
import io.orthant.server.ExpectedToFail;
import io.orthant.server.backup.AbandonResult;
import io.orthant.server.backup.RestoreProtocol;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.retention.RetentionRules;
import io.orthant.server.coordinator.tags.TagReplacement;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.node.NodeCore;
import io.orthant.server.placement.cluster.CommandOptions;
import io.orthant.server.placement.cluster.PlacementMessages.Metadata;
import io.orthant.server.placement.cluster.PlacementMessages.StoreMetadataRequest;
import io.orthant.server.recovery.RecoveryOptions;
import io.orthant.server.recovery.RecoveryPlan;
import io.orthant.server.replica.ReplicaLogs;
import io.orthant.server.replica.protocol.ReplicaMessages.Envelope;
import io.orthant.server.replica.protocol.ReplicaMessages.RaftFrame;
import io.orthant.server.replica.protocol.ReplicaMessages.RemovalQuery;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.tags.Admission;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.security.Role;
import io.orthant.server.simulated.SimulatedDisk;
import io.orthant.server.simulated.SimulatedNetwork.Interceptor;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A range continues from an older log than other nodes know. All writes after that must take effect. */
class DataLossScenarioTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final WriteOptions OPTIONS = WriteOptions.withTimeout(TIMEOUT);
    private static final long RIGHT_ID = RIGHT_HALF.firstId();
    private static final List<String> LEFT_NODE_IDS = List.of("n1", "n2", "n3");
    private static final List<String> RIGHT_NODE_IDS = List.of("n4", "n5", "n6");

    private Scenario scenario = new Scenario();
    private ScenarioOperator operator = new ScenarioOperator(scenario.cluster);

    @Test
    void operationsReachAllRangesAfterTheFirstRangeLostSome() {
        splitAndMoveRightHalf();
        addUsers("source", 1, RIGHT_ID);
        addUsers("dropped", 2, RIGHT_ID + 2);
        addUsers("replaced", 3, RIGHT_ID + 3);
        operator.killNodes("n3");
        for (int index = 0; index < 5; index++) {
            saveTag("lost", "source");
        }
        recoverFromLostDisks("n1", "n2");

        assertThat(saveTag("saved", "source")).isEqualTo(2);
        dropTag("dropped");
        awaitResult(ModelWrite.replaceTag(getCore(), "replaced", createAddition("replaced", 4, RIGHT_ID + 4), OPTIONS));
        assertThat(listUsers("saved")).containsExactly(1, RIGHT_ID);
        assertThat(listUsers("dropped")).isEmpty();
        assertThat(listUsers("replaced")).containsExactly(4, RIGHT_ID + 4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tagOfALostSaveIsReadableWithoutAnotherOperation(boolean losesFirstRange) {
        splitAndMoveRightHalf();
        addUsers("source", 1, RIGHT_ID);
        List<String> nodeIds = losesFirstRange ? LEFT_NODE_IDS : RIGHT_NODE_IDS;
        operator.killNodes(nodeIds.get(2));
        scenario.runForMillis(2000);
        saveTag("lost", "source");
        assertThat(recoverFromLostDisks(nodeIds.get(0), nodeIds.get(1)).incompleteTags())
                .containsExactly("lost");
        assertThat(listUsers("lost")).containsExactly(losesFirstRange ? RIGHT_ID : 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rangeRepeatsALostSplit(boolean movesRightHalf) {
        addUsers("a", 1, RIGHT_ID);
        operator.killNodes("n3");
        scenario.splitRange(RIGHT_RANGE_ID);
        if (movesRightHalf) {
            moveRightHalf();
        }
        addUsers("a", 2, RIGHT_ID + 2);
        recoverFromLostDisks("n1", "n2");

        addUsers("a", 3, RIGHT_ID + 3);
        assertThat(listUsers("a"))
                .containsExactly(
                        movesRightHalf
                                ? new long[] {1, 3, RIGHT_ID, RIGHT_ID + 2, RIGHT_ID + 3}
                                : new long[] {1, 3, RIGHT_ID, RIGHT_ID + 3});
        checkAgainstModel();
    }

    @Test
    void rangeRebuildsALostHalfBeyondAnIntactOne() {
        addUsers("a", 1, RIGHT_ID, 2 * RIGHT_ID);
        operator.killNodes("n3");
        scenario.splitRange(RIGHT_RANGE_ID);
        scenario.splitRange(2 * RIGHT_RANGE_ID);
        moveRightHalf();
        addUsers("a", 2, RIGHT_ID + 2, 2 * RIGHT_ID + 2);
        recoverFromLostDisks("n1", "n2");

        assertThat(listUsers("a")).containsExactly(1, RIGHT_ID, RIGHT_ID + 2, 2 * RIGHT_ID);
        checkAgainstModel();
    }

    @Test
    void rightHalfOfAMissedSplitRecoversAfterTheLeftHalfMoved() {
        addUsers("a", 1, RIGHT_ID);
        operator.killNodes("n3");
        scenario.splitRange(RIGHT_RANGE_ID);
        scenario.moveReplica(0, "n1", "n4");
        addUsers("a", 2);
        recoverFromLostDisks("n1", "n2");

        assertThat(listUsers("a")).containsExactly(1, 2, RIGHT_ID);
    }

    @ParameterizedTest
    @ValueSource(strings = {"n1", "n3"})
    void rightHalfOfAMissedSplitOutlastsItsParentAndAPowerLoss(String replacedNodeId) {
        addUsers("a", 1, RIGHT_ID, 2 * RIGHT_ID);
        scenario.runForMillis(500);
        operator.killNodes("n3");
        scenario.splitRange(RIGHT_RANGE_ID);
        scenario.splitRange(2 * RIGHT_RANGE_ID);
        scenario.moveReplica(0, replacedNodeId, "n4");
        scenario.moveReplica(0, "n2", "n5");
        List.of("n1", "n2").forEach(operator::killNodes);
        scenario.getNode("n3").start();
        scenario.runForMillis(10_000);
        assertThat(scenario.getNode("n3").findReplica(RIGHT_RANGE_ID).attest()).isNull();
        scenario.getNode("n3").getMachine().cutPower();
        recoverFromLostDisks("n1", "n2");

        addUsers("a", 2 * RIGHT_ID + 1);
        assertThat(listUsers("a")).containsExactly(1, RIGHT_ID, 2 * RIGHT_ID, 2 * RIGHT_ID + 1);
    }

    /** The real split is at another ID, or is another entry for the same one. */
    @ParameterizedTest
    @ValueSource(longs = {RIGHT_RANGE_ID + 1, RIGHT_RANGE_ID})
    void recoveryDoesNotCommitASplitThatWasOverwritten(long staleRangeId) {
        long userId = 2 * RIGHT_ID;
        scenario.simulation.getNetwork().isolateNode("n1");
        scenario.getNode("n1").findReplica(0).proposeSplit(staleRangeId << IdInterval.CHUNK_BITS, _ -> {});
        scenario.runForMillis(3000);
        scenario.splitRange(RIGHT_RANGE_ID);
        awaitResult(scenario.getEndpoint().findCore().getWrites().update(createAddition("a", userId), OPTIONS));
        scenario.moveReplica(0, "n3", "n4");
        scenario.runForMillis(2000);
        List.of("n2", "n4").forEach(operator::killNodes);
        scenario.simulation.getNetwork().healLinks();
        recoverFromLostDisks("n2", "n4");

        assertThat(listUsers("a")).containsExactly(userId);
    }

    @Test
    void controllerLogsARangeWithoutAnyReplica() {
        scenario.splitRange(RIGHT_RANGE_ID);
        scenario.placeRange(0, RIGHT_NODE_IDS);
        LEFT_NODE_IDS.forEach(operator::killNodes);
        LEFT_NODE_IDS.forEach(operator::restartWithEmptyDisk);
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        PrintStream standardError = System.err;
        System.setErr(new PrintStream(log, true, UTF_8));
        try {
            scenario.runForMillis(60_000);
        } finally {
            System.setErr(standardError);
        }
        assertThat(log.toString(UTF_8)).containsOnlyOnce("Ranges [" + RIGHT_RANGE_ID + "] have no leader");
    }

    @Test
    void rangeContinuesWithoutAVoterThatALostMoveRemoved() {
        addUsers("a", 1);
        operator.killNodes("n3");
        scenario.moveReplica(0, "n1", "n4");
        scenario.runForMillis(2000);
        recoverFromLostDisks("n2", "n4");

        assertThat(listUsers("a")).containsExactly(1);
        scenario.splitRange(RIGHT_RANGE_ID);
        scenario.placeRange(0, LEFT_NODE_IDS);
        checkAgainstModel();
    }

    @Test
    void rangeWaitsForItsIntactReplicaInsteadOfARemovedOne() {
        addUsers("a", 1);
        operator.killNodes("n3");
        scenario.moveReplica(0, "n3", "n4");
        addUsers("a", 2);
        scenario.runForMillis(1000);
        List.of("n1", "n2", "n4", "n5", "n6").forEach(operator::killNodes);
        scenario.getNode("n3").start();
        List.of("n1", "n2").forEach(operator::restartWithEmptyDisk);
        scenario.runForMillis(20_000);
        assertThat(scenario.cluster.findLeader(0)).isNull();

        assertThatThrownBy(() -> operator.recover("n3")).hasMessageContaining("do not answer");
        recoverAllNodes();
        assertThat(listUsers("a")).containsExactly(1, 2);
    }

    @Test
    void rangeContinuesFromALearnerWithTheNewestLog() {
        addResponsiveLearner();
        operator.killNodes("n3");
        addUsers("a", 1);
        long index = scenario.getNode("n1").findReplica(0).getView().appliedIndex();
        scenario.simulation.waitUntil(
                () -> scenario.getNode("n4").findReplica(0).getView().appliedIndex() >= index, TIMEOUT);
        List.of("n1", "n2").forEach(operator::killNodes);
        scenario.simulation.getNetwork().setRewriter(null);
        recoverFromLostDisks("n1", "n2");
        assertThat(listUsers("a")).containsExactly(1);
    }

    /** A commit index reaches the disk 250 ms after its entry. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100_000})
    void rangeKeepsAcknowledgedWritesWhoseCommitALearnerHasNotStored(int userCount) {
        addResponsiveLearner();
        operator.killNodes("n3");
        List<String> tags = List.of("a", "b", "c");
        long[] userIds =
                LongStream.range(0, userCount).map(index -> 1 + 37 * index).toArray();
        tags.forEach(tag -> addUsers(tag, userIds));
        scenario.runForMillis(100);
        List.of("n1", "n2", "n4").forEach(operator::killNodes);
        scenario.simulation.getNetwork().setRewriter(null);
        recoverFromLostDisks("n1", "n2");

        ReadOptions options = new ReadOptions(IdInterval.ALL, true, TIMEOUT.toMillis());
        assertThat(awaitResult(getCore().getQueries().count("a AND b AND c", options))
                        .count())
                .isEqualTo(userCount);
    }

    /** n3 has entries of its own term that nobody else has. The learner does not know that any entry of the next term is committed. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void learnersEntriesReplaceTheConflictingEntriesOfTheCandidate(int conflictingWriteCount) {
        addResponsiveLearner();
        scenario.getNode("n1").findReplica(0).transferLeadership("n3");
        scenario.runForMillis(1000);
        assertThat(scenario.cluster.findLeader(0)).isSameAs(scenario.getNode("n3"));
        rewriteLearnerMessages(true);
        scenario.simulation.getNetwork().isolateNode("n3");
        for (int index = 0; index < conflictingWriteCount; index++) {
            var _ = scenario.getNode("n3").findCore().getWrites().update(createAddition("a", 2), OPTIONS);
            scenario.runForMillis(20);
        }
        scenario.runForMillis(3000);
        addUsers("a", 1);
        scenario.runForMillis(100);
        List.of("n1", "n2").forEach(operator::killNodes);
        scenario.simulation.getNetwork().healLinks();
        scenario.simulation.getNetwork().setRewriter(null);
        recoverFromLostDisks("n1", "n2");

        assertThat(listUsers("a")).containsExactly(1);
    }

    /** The step may lose only the writes that no node but the missing n1 has. */
    @Test
    void rebootWaitEndsWithTheAcknowledgedWritesOfALearner() {
        rollBackVotersBesideLearner(List.of("n2"));
        operator.startNodes("n2", "n3", "n4", "n5", "n6");
        operator.recover("n2", "n1");

        operator.rejoinNode("n1");
        assertThat(listUsers("a")).containsExactly(1);
    }

    @Test
    void twoOldCopiesContinueWithTheAcknowledgedWritesOfALearner() {
        rollBackVotersBesideLearner(List.of("n1", "n2"));
        recoverAllNodes();
        assertThat(listUsers("a")).containsExactly(1);
    }

    @Test
    void uncommittedChangeOfVotersInTheSourceExcludesNoNode() {
        operator.killNodes("n3");
        scenario.runForMillis(1000);
        addUsers("a", 1);
        operator.killNodes("n2");
        LocalReplica source = scenario.getNode("n1").findReplica(0);
        source.changeMembers(Set.of("n1", "n2"), _ -> {});
        scenario.runForMillis(100);
        assertThat(ReplicaLogs.getLatestConfiguration(source))
                .isNotEqualTo(source.getDescriptor().configuration());
        recoverFromLostDisks("n2", "n4");

        assertThat(listUsers("a")).containsExactly(1);
        assertThat(scenario.getNode("n3").findReplica(0).attest()).isNotNull();
    }

    /** The removed n1 keeps a split that the range has overwritten. It continues the log of n3, which is an old copy. */
    @Test
    void candidateDoesNotTakeAnOverwrittenSplitAgain() {
        addUsers("a", 1, 2 * RIGHT_ID);
        scenario.runForMillis(500);
        SimulatedDisk.Image oldDisk = operator.getDisk("n3").copyImage();
        scenario.simulation.getNetwork().isolateNode("n1");
        scenario.getNode("n1").findReplica(0).proposeSplit(RIGHT_ID + (1 << IdInterval.CHUNK_BITS), _ -> {});
        scenario.runForMillis(3000);
        scenario.splitRange(RIGHT_RANGE_ID);
        scenario.moveReplica(0, "n1", "n4");
        scenario.moveReplica(RIGHT_RANGE_ID, "n1", "n5");
        scenario.moveReplica(RIGHT_RANGE_ID, "n2", "n6");
        awaitResult(
                scenario.getEndpoint().findCore().getWrites().update(createAddition("a", 2 * RIGHT_ID + 1), OPTIONS));
        scenario.runForMillis(2000);
        List.of("n2", "n3", "n4").forEach(operator::killNodes);
        operator.getDisk("n3").restoreImage(oldDisk);
        scenario.simulation
                .getNetwork()
                .setInterceptor((senderNodeId, _, message) ->
                        senderNodeId.equals("n1") && message instanceof RemovalQuery ? Interceptor.DROP : 0);
        scenario.dropEnvelopes((senderNodeId, _, _) -> senderNodeId.equals("n1"));
        scenario.simulation.getNetwork().healLinks();
        scenario.cluster.clearReplicaHistory();
        List.of("n2", "n4").forEach(operator::restartWithEmptyDisk);
        operator.startNodes("n3");
        RecoveryPlan plan = operator.commitRecovery("n6", ScenarioOperator.createOptions(true));

        scenario.simulation.getNetwork().setInterceptor(null);
        scenario.simulation.getNetwork().setRewriter(null);
        operator.waitUntilRecovered(plan);
        assertThat(listUsers("a")).containsExactly(1, 2 * RIGHT_ID, 2 * RIGHT_ID + 1);
    }

    /** After a restart, n4 is in this state until it has replayed its log: its image and its applied state list it as a learner. */
    @Test
    void rangeWaitsForAReplicaThatHasNotAppliedItsCommittedEntries() {
        var _ = scenario.beginMove(0, "n3", "n4");
        scenario.simulation.waitUntil(() -> scenario.getNode("n4").findReplica(0) != null, TIMEOUT);
        AtomicBoolean isBlocked = new AtomicBoolean(true);
        scenario.getNode("n4").getMachine().setMaxWorkerDelayNanos(TimeUnit.MILLISECONDS.toNanos(20));
        ReplicaLogs.blockApplier(scenario.getNode("n4").findReplica(0), isBlocked::get);
        scenario.simulation.waitUntil(() -> scenario.getNode("n3").findReplica(0) == null, Scenario.TIMEOUT);
        addUsers("a", 1);
        scenario.runForMillis(1000);
        // n4 does not win the race for the election.
        scenario.dropEnvelopes((senderNodeId, receiverNodeId, envelope) -> senderNodeId.equals("n4")
                && envelope.rangeId() == 0
                && scenario.getNode(receiverNodeId).findReplica(0) != null);
        List.of("n1", "n2").forEach(operator::restartWithEmptyDisk);
        scenario.cluster.clearReplicaHistory();
        scenario.runForMillis(10_000);
        CompletableFuture<RecoveryPlan> result = operator.beginRecovery("n6", ScenarioOperator.createOptions(true));
        scenario.runForMillis(10_000);
        assertThat(result).isNotDone();

        isBlocked.set(false);
        scenario.simulation.getNetwork().setRewriter(null);
        operator.waitUntilRecovered(awaitResult(result));
        assertThat(listUsers("a")).containsExactly(1);
    }

    @Test
    void rangeContinuesFromALearnerThatHasItsOnlyReplica() {
        operator.killNodes("n3");
        scenario.splitRange(RIGHT_RANGE_ID);
        addUsers("a", RIGHT_ID);
        scenario.dropEnvelopes(
                (senderNodeId, _, envelope) -> senderNodeId.equals("n4") && envelope.rangeId() == RIGHT_RANGE_ID);
        var _ = scenario.beginMove(RIGHT_RANGE_ID, "n3", "n4");
        scenario.simulation.waitUntil(() -> scenario.getNode("n4").findReplica(RIGHT_RANGE_ID) != null, TIMEOUT);
        List.of("n1", "n2").forEach(operator::killNodes);
        scenario.simulation.getNetwork().setRewriter(null);
        recoverFromLostDisks("n1", "n2");
        assertThat(listUsers("a")).containsExactly(RIGHT_ID);
    }

    @Test
    void dropDoesNotPublishTheStagedCopyOfALostReplace() {
        splitAndMoveRightHalf();
        TagReplacement replacement = beginReplacement();
        awaitResult(replacement.addMembers(createAddition("a", 1, RIGHT_ID)));
        scenario.runForMillis(500);
        operator.killNodes("n6");
        awaitResult(replacement.commit());
        scenario.runForMillis(500);
        recoverFromLostDisks("n4", "n5");

        addUsers("a", RIGHT_ID + 1);
        dropTag("a");
        assertThat(listUsers("a")).isEmpty();
        scenario.cluster.waitUntilNoDefect(scenario.cluster::findLeak, TIMEOUT);
    }

    /** The recovery restarts the node that drives the replace, so its client gets no reply. */
    @ParameterizedTest
    @ValueSource(strings = {"staged", "decided", "resolved", "finished"})
    void noRangeSwitchesToAReplaceWhoseMembersItLacks(String lastPhase) {
        boolean isCommitted = !lastPhase.equals("staged");
        splitAndMoveRightHalf();
        addUsers("a", 2, RIGHT_ID + 2);
        TagReplacement replacement = beginReplacement();
        scenario.runForMillis(500);
        operator.killNodes("n6");
        awaitResult(replacement.addMembers(createAddition("a", 1, RIGHT_ID)));
        long operationId =
                scenario.getNode("n1").findReplica(0).getView().tagRegistry().lastId();
        if (lastPhase.equals("finished")) {
            awaitResult(replacement.commit());
        } else if (isCommitted) {
            applyTagStep(new TagStep.Decide(operationId, true));
        }
        if (lastPhase.equals("resolved")) {
            applyTagStep(new TagStep.Resolve(operationId, true, 0));
        }
        RecoveryPlan plan = recoverFromLostDisks("n4", "n5");

        scenario.cluster.waitUntilNoDefect(scenario.cluster::findLeak, Scenario.TIMEOUT);
        assertThat(listUsers("a")).containsExactly(isCommitted ? 1 : 2, RIGHT_ID + 2);
        assertThat(plan.incompleteTags()).isEqualTo(isCommitted ? List.of("a") : List.of());
    }

    /** The remaining replica has staged the save, and has missed its decision or its resolution. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void saveThatAnyRangeHasCommittedIsFinished(boolean losesFirstRange) {
        splitAndMoveRightHalf();
        addUsers("source", 1, RIGHT_ID);
        List<String> nodeIds = losesFirstRange ? LEFT_NODE_IDS : RIGHT_NODE_IDS;
        TagOperation save = TagOperation.Save.parse("saved", "source");
        long operationId =
                Admission.decode(applyTagStep(new TagStep.Begin(1, save, null))).operationId();
        applyTagStep(new TagStep.Stage(operationId, save));
        scenario.runForMillis(500);
        operator.killNodes(nodeIds.get(2));
        applyTagStep(new TagStep.Decide(operationId, true));
        applyTagStep(new TagStep.Resolve(operationId, true, 0));

        assertThat(recoverFromLostDisks(nodeIds.get(0), nodeIds.get(1)).incompleteTags())
                .isEmpty();
        assertThat(listUsers("saved")).containsExactly(1, RIGHT_ID);
        // While a range has the staged copy, a read uses it, even if the operation is going to be aborted.
        scenario.cluster.waitUntilNoDefect(scenario.cluster::findLeak, Duration.ofSeconds(90));
        assertThat(listUsers("saved")).containsExactly(1, RIGHT_ID);
    }

    private long applyTagStep(TagStep step) {
        return awaitResult(getCore().getWrites().applyTagStep(step, OPTIONS));
    }

    @Test
    void metadataKeepsItsChangesAndTakesNewOnesAfterTheSystemRangeLostEntries() {
        for (String name : List.of("earlier", "later")) {
            awaitResult(getCore().getTokens().addToken(name, name + "-secret", List.of(Role.EXPORT), null, TIMEOUT));
        }
        operator.killNodes("n4");
        for (int index = 0; index < 10; index++) {
            String value = "value-" + index;
            awaitResult(getCore().getAdmin().updateMetadata("key", () -> value, TIMEOUT));
        }
        awaitResult(getCore().getTokens().revokeToken("earlier", TIMEOUT));
        recoverFromLostDisks("n5", "n6");

        assertThat(awaitResult(getCore().getTokens().revokeToken("later", TIMEOUT)))
                .isEmpty();
        scenario.cluster.getNodes().forEach(node -> node.getMachine().cutPower());
        waitUntilRecovered();
        for (SimulatedNode node : scenario.cluster.getNodes()) {
            assertThat(node.findCore().getTokens().findPrincipal("earlier-secret"))
                    .isNull();
            assertThat(node.findCore().getTokens().findPrincipal("later-secret"))
                    .isNull();
            assertThat(node.findCore().getView().getMetadata()).containsEntry("key", "value-9");
        }
    }

    @Test
    void revocationFailsIfTheNodesIgnoreIt() {
        awaitResult(getCore().getTokens().addToken("name", "secret", List.of(Role.EXPORT), null, TIMEOUT));
        Metadata stored = scenario.listMessagesTo("n2", StoreMetadataRequest.class)
                .getLast()
                .metadata();
        StoreMetadataRequest later = new StoreMetadataRequest(1, new Metadata(stored.version() + 100, stored.values()));
        scenario.cluster.getNodes().forEach(node -> scenario.replayMessage("n1", node.getNodeId(), later));
        assertThatThrownBy(() -> awaitResult(getCore().getTokens().revokeToken("name", TIMEOUT)))
                .hasMessageContaining("still valid");
    }

    @Test
    void operationFailsIfARangeHasAlreadyResolvedItsId() {
        splitAndMoveRightHalf();
        addUsers("a", 1, RIGHT_ID);
        awaitResult(getCore().getWrites().applyTagStep(new TagStep.Resolve(1, false, 0), OPTIONS));
        assertThatThrownBy(() -> dropTag("a")).hasMessageContaining("changed no tag");
        assertThat(listUsers("a")).containsExactly(1, RIGHT_ID);
    }

    @Test
    void restoreIsNotReportedAsFinishedAfterARangeLostItsLoad() {
        RestoreProtocol.Source source = restoreEmptyBackup(() -> operator.killNodes("n6"));
        recoverFromLostDisks("n4", "n5");

        assertThatThrownBy(() -> awaitResult(createRestoreProtocol().restoreBackup(source)))
                .hasMessageContaining("lost its part");
        assertThat(awaitResult(createRestoreProtocol().abandonRestore())).isEqualTo(AbandonResult.NO_RESTORE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"first range", "other range", "split"})
    void recoveryReconcilesACopyWhoseDisksDisagree(String olderPart) {
        splitAndMoveRightHalf();
        addUsers("source", 1, RIGHT_ID);
        addUsers("target", 2, RIGHT_ID + 2);
        scenario.runForMillis(1000);
        List<String> olderNodeIds = olderPart.equals("other range") ? RIGHT_NODE_IDS : LEFT_NODE_IDS;
        // The later disks are copied before a witness reports a position of the earlier ones.
        scenario.simulation
                .getNetwork()
                .setInterceptor((senderNodeId, receiverNodeId, message) -> message instanceof RaftFrame
                                && LEFT_NODE_IDS.contains(senderNodeId) != LEFT_NODE_IDS.contains(receiverNodeId)
                        ? Interceptor.DROP
                        : 0);
        Map<String, SimulatedDisk.Image> images = new HashMap<>();
        olderNodeIds.forEach(
                nodeId -> images.put(nodeId, operator.getDisk(nodeId).copyImage()));
        if (olderPart.equals("split")) {
            scenario.splitRange(1);
            scenario.runForMillis(6000);
        } else {
            saveTag("target", "source");
        }
        for (SimulatedNode node : scenario.cluster.getNodes()) {
            node.getMachine().cutPower();
            SimulatedDisk disk = node.getMachine().getDisk();
            disk.restoreImage(images.getOrDefault(node.getNodeId(), disk.copyImage()));
        }
        scenario.simulation.getNetwork().setInterceptor(null);
        scenario.cluster.getNodes().forEach(SimulatedNode::start);
        scenario.runForMillis(20_000);

        // The ranges serve, as after a power loss, but no query combines two versions of the tag.
        if (olderPart.equals("split")) {
            assertThat(listUsers("target")).containsExactly(2, RIGHT_ID + 2);
        } else {
            assertThatThrownBy(() -> listUsers("target")).hasMessageContaining("tag_incomplete");
        }

        recoverAllNodes();
        assertThat(saveTag("target", "source")).isEqualTo(2);
        assertThat(listUsers("target")).containsExactly(1, RIGHT_ID);
    }

    /** Queries fail unless all ranges name the same restore. The system range is lost too. */
    @Test
    void emptyRangeServesBesideRangesThatWereRestored() {
        restoreEmptyBackup(() -> {});
        addUsers("a", 1, RIGHT_ID);
        RIGHT_NODE_IDS.forEach(operator::killNodes);

        operator.recover(
                "n1", new RecoveryOptions(Set.copyOf(RIGHT_NODE_IDS), Set.of(RIGHT_RANGE_ID), true, Scenario.TIMEOUT));

        assertThat(listUsers("a")).containsExactly(1);
    }

    @Test
    void retentionKeepsATagWhoseRecentAddsWereLost() {
        splitAndMoveRightHalf();
        addUsers("t:active", 1);
        awaitResult(new RetentionRules(getCore().getView(), getCore().getAdmin())
                .setRule("t:", 300L, CommandOptions.ofTimeout(Scenario.TIMEOUT)));
        for (int index = 0; index < 4; index++) {
            scenario.runForMillis(100_000);
            addUsers("t:active", RIGHT_ID + index);
        }
        RIGHT_NODE_IDS.forEach(operator::killNodes);

        operator.recover(
                "n1", new RecoveryOptions(Set.copyOf(RIGHT_NODE_IDS), Set.of(RIGHT_RANGE_ID), true, Scenario.TIMEOUT));

        scenario.runForMillis(100_000);
        assertThat(listUsers("t:active")).containsExactly(1);
        scenario.runForMillis(300_000);
        assertThat(listUsers("t:active")).isEmpty();
    }

    @Test
    @ExpectedToFail(
            reason = "only the recovery's plan lists the tag as incomplete",
            message = "Expecting code to raise a throwable")
    void tagOfAPartlyLostSaveIsRefused() {
        splitAndMoveRightHalf();
        addUsers("source", 1, RIGHT_ID);
        operator.killNodes("n6");
        scenario.runForMillis(2000);
        saveTag("lost", "source");
        recoverFromLostDisks("n4", "n5");

        assertThatThrownBy(() -> listUsers("lost")).hasMessageContaining("tag_incomplete");
    }

    /** Replaces the scenario by one that starts empty. */
    private RestoreProtocol.Source restoreEmptyBackup(Runnable beforeLoad) {
        scenario = new Scenario(IdType.STRING);
        operator = new ScenarioOperator(scenario.cluster);
        splitAndMoveRightHalf();
        RestoreProtocol.Source source = new RestoreProtocol.Source() {
            @Override
            public long getBackupHash() {
                return 1;
            }

            @Override
            public CompletableFuture<?> verifyBackup() {
                CompletableFuture<Void> delay = new CompletableFuture<>();
                scenario.simulation.schedule(TimeUnit.SECONDS.toNanos(1), () -> {
                    beforeLoad.run();
                    delay.complete(null);
                });
                return delay;
            }

            @Override
            public CompletableFuture<?> loadBackup(long epoch) {
                return CompletableFuture.allOf();
            }
        };
        awaitResult(createRestoreProtocol().restoreBackup(source));
        return source;
    }

    private RestoreProtocol createRestoreProtocol() {
        return new RestoreProtocol(
                scenario.getNode("n1").getMachine().findProcess().getEnvironment(),
                getCore().getQueries(),
                getCore().getWrites(),
                TIMEOUT);
    }

    /** The model does not know the users of the tag "a". */
    private void checkAgainstModel() {
        awaitResult(getCore().getWrites().deleteUsers(IdSet.of(listUsers("a")), OPTIONS));
        scenario.healAndCheck();
    }

    /** The leader keeps sending entries to n4, and never promotes it. */
    private void addResponsiveLearner() {
        rewriteLearnerMessages(false);
        var _ = scenario.beginMove(0, "n2", "n4");
        scenario.simulation.waitUntil(() -> scenario.getNode("n4").findReplica(0) != null, TIMEOUT);
        scenario.runForMillis(500);
    }

    /** n4 is never in sync. If {@code hidesCommits}, it gets entries as if they were sent before any of them was committed. */
    private void rewriteLearnerMessages(boolean hidesCommits) {
        scenario.rewriteEnvelopes((senderNodeId, receiverNodeId, envelope) -> {
            RaftMessage message = switch (envelope.message()) {
                case RaftMessage.AppendAccepted accepted
                when senderNodeId.equals("n4") ->
                    new RaftMessage.AppendAccepted(
                            accepted.term(), accepted.matchIndex(), 0, accepted.round(), false, 0, accepted.identity());
                case RaftMessage.Append append
                when hidesCommits && receiverNodeId.equals("n4") ->
                    new RaftMessage.Append(
                            append.term(),
                            append.previousIndex(),
                            append.previousTerm(),
                            append.entries(),
                            0,
                            0,
                            0,
                            append.round(),
                            append.isHeartbeat());
                default -> envelope.message();
            };
            return envelope.rangeId() == 0
                    ? new Envelope(0, envelope.senderId(), envelope.recipientId(), message)
                    : envelope;
        });
    }

    /** Leaves all nodes stopped. Only n4 and the voters outside {@code nodeIds} have user 1, and no witness has stored a position since. */
    private void rollBackVotersBesideLearner(List<String> nodeIds) {
        addResponsiveLearner();
        operator.killNodes("n3");
        scenario.runForMillis(3000);
        Map<String, SimulatedDisk.Image> images = new HashMap<>();
        nodeIds.forEach(nodeId -> images.put(nodeId, operator.getDisk(nodeId).copyImage()));
        addUsers("a", 1);
        scenario.runForMillis(20);
        scenario.cluster.getNodes().forEach(node -> operator.killNodes(node.getNodeId()));
        images.forEach((nodeId, image) -> {
            scenario.getNode(nodeId).getMachine().cutPower();
            operator.getDisk(nodeId).restoreImage(image);
        });
        scenario.simulation.getNetwork().setRewriter(null);
        scenario.cluster.clearReplicaHistory();
    }

    private void splitAndMoveRightHalf() {
        scenario.splitRange(RIGHT_RANGE_ID);
        scenario.placeRange(RIGHT_RANGE_ID, RIGHT_NODE_IDS);
    }

    private void moveRightHalf() {
        scenario.moveReplica(RIGHT_RANGE_ID, "n3", "n6");
        scenario.moveReplica(RIGHT_RANGE_ID, "n2", "n5");
        scenario.moveReplica(RIGHT_RANGE_ID, "n1", "n4");
    }

    private RecoveryPlan recoverFromLostDisks(String firstNodeId, String secondNodeId) {
        operator.restartWithEmptyDisk(firstNodeId);
        operator.restartWithEmptyDisk(secondNodeId);
        return recoverAllNodes();
    }

    private RecoveryPlan recoverAllNodes() {
        scenario.cluster.getNodes().forEach(SimulatedNode::start);
        return operator.recover("n1");
    }

    private void waitUntilRecovered() {
        scenario.cluster.getNodes().forEach(SimulatedNode::start);
        scenario.cluster.waitUntilRecovered();
        scenario.runForMillis(3000);
    }

    private NodeCore getCore() {
        return scenario.getNode("n1").findCore();
    }

    private TagReplacement beginReplacement() {
        return awaitResult(getCore().getTagOperations().beginReplacement(TagSet.ofName("a"), OPTIONS));
    }

    private void addUsers(String tag, long... userIds) {
        awaitResult(getCore().getWrites().update(createAddition(tag, userIds), OPTIONS));
    }

    private long saveTag(String tag, String expression) {
        return awaitResult(getCore().getTagOperations().saveTag(tag, expression, false, OPTIONS))
                .count();
    }

    private void dropTag(String tag) {
        awaitResult(getCore().getTagOperations().dropTags(TagSet.ofName(tag), OPTIONS));
    }

    private long[] listUsers(String tag) {
        ReadOptions options = new ReadOptions(IdInterval.ALL, true, TIMEOUT.toMillis());
        return awaitResult(getCore().getQueries().listUsers(tag, 100, options, _ -> {}))
                .userIds();
    }

    private <T> T awaitResult(CompletableFuture<T> future) {
        return scenario.simulation.awaitResult(future);
    }
}
