package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.client.ErrorCode;
import io.orthant.client.FailedRange;
import io.orthant.client.OrthantException;
import io.orthant.server.ExpectedToFail;
import io.orthant.server.replica.store.SegmentFiles;
import io.orthant.server.runtime.AnchorStore;
import io.orthant.server.simulated.ReplicaData;
import io.orthant.server.simulated.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reboots after which no reachable node has evidence of a rollback. {@link #stopNode} clears the machine's memory. */
class RebootTest extends ReplicaHostFixture {
    private static final List<String> MEMBER_NODE_IDS = List.of("n1", "n2", "n3");

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void rolledBackReplicaFormsNoMajorityWithALaggingOne(int copyDelaySeconds) {
        clusterNodeIds = List.copyOf(machines.keySet());
        SimulatedDisk.Image oldDisk = copyDiskAndWriteWithoutThirdReplica(Duration.ofSeconds(copyDelaySeconds));
        stopNode("n4");
        restoreNode("n2", oldDisk);
        assertRangeIsUnavailable();

        startNode("n1");
        awaitCount(0, 20, "n1", "n2", "n3");
    }

    /** The leader loses power before it has stored the position of n2, so only its Raft log has the evidence. */
    @Test
    void answerOfANodeDoesNotReplaceTheVoteOfItsReplica() {
        simulation.runFor(Duration.ofSeconds(3));
        stopNode("n3");
        SimulatedDisk.Image oldDisk = getDisk("n2").copyImage();
        addUsers(0, 1);
        stopNode("n1");
        restoreNode("n2", oldDisk);
        dropEnvelopes((receiverNodeId, _) -> receiverNodeId.equals("n1"));
        startNode("n1");
        startNode("n3");
        assertRangeIsUnavailable();

        dropEnvelopes((_, _) -> false);
        awaitCount(0, 1, "n1", "n2", "n3");
    }

    @Test
    void rebootOfAllMembersNeedsNoNodeOutsideTheRange() {
        clusterNodeIds = List.copyOf(machines.keySet());
        addUsers(0, 20);
        List.copyOf(machines.keySet()).forEach(this::stopNode);
        MEMBER_NODE_IDS.forEach(this::startNode);
        awaitCount(0, 20, "n1", "n2", "n3");
    }

    @Test
    void errorOfAnyNodeAndGaugeShowTheWait() {
        clusterNodeIds = List.copyOf(machines.keySet());
        changeMembers(0, "n1", "n2", "n3");
        split(1);
        changeMembers(1, "n2", "n3", "n4");
        stopNode("n1");
        restartNode("n2");
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(explainError("n4", 0))
                .contains("nodes [n1] do not respond", "nodes [n2] cannot prove", "orthant recover");
        assertThat(explainError("n4", 1)).isEqualTo("no majority");
        assertThat(getUnverifiedCount("n2")).isOne();

        startNode("n1");
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(explainError("n4", 0)).isEqualTo("no majority");
        assertThat(getUnverifiedCount("n2")).isZero();
    }

    @Test
    void errorNamesANodeWhoseDiskIsStalled() {
        clusterNodeIds = List.copyOf(machines.keySet());
        addUsers(0, 1);
        simulation.runFor(Duration.ofSeconds(1));
        getDisk("n3").setSyncLatencyNanos(Duration.ofHours(1).toNanos());
        addUsers(0, 2);
        restartNode("n1");
        simulation.runFor(Duration.ofSeconds(15));

        assertThat(explainError("n1", 0)).contains("nodes [n3] have stalled disks");
    }

    @Test
    void snapshotDoesNotOverwriteTheLastCopyOfAcknowledgedWrites() {
        // The elections nearly fill the term history.
        assertLastCopySurvivesElections(60);
    }

    @Test
    @ExpectedToFail(reason = "the term history has 64 entries", message = "expected: 20.*but was")
    void snapshotDoesNotOverwriteTheLastCopyAfterManyElections() {
        assertLastCopySurvivesElections(70);
    }

    private void assertLastCopySurvivesElections(int electionCount) {
        continueFromUnnoticedRollback();
        // These writes trim the leader's log.
        addUsers(0, 3000);
        for (int electionIndex = 0; electionIndex < electionCount; electionIndex++) {
            String successorNodeId = hosts.get("n2").findReplica(0).isLeader() ? "n3" : "n2";
            List.of("n2", "n3")
                    .forEach(nodeId -> hosts.get(nodeId).findReplica(0).transferLeadership(successorNodeId));
            simulation.runFor(Duration.ofMillis(300));
        }
        addUsers(0, 3000);
        startNode("n1");
        simulation.runFor(Duration.ofSeconds(20));

        assertThat(countUsers("n1")).isEqualTo(20);
        MEMBER_NODE_IDS.forEach(
                nodeId -> assertThat(hosts.get(nodeId).findReplica(0).getRaft().hasDiverged())
                        .isTrue());
    }

    @Test
    void removalDoesNotDeleteTheLastCopyOfAcknowledgedWrites() {
        continueFromUnnoticedRollback();
        addUsers(0, 40);
        changeMembers(0, "n2", "n3", "n4");
        startNode("n1");
        simulation.runFor(Duration.ofSeconds(10));
        hosts.get("n1").removeIfObsolete(hosts.get("n2").findReplica(0).getDescriptor());
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(hosts.get("n1").findReplica(0)).isNotNull();
        assertThat(countUsers("n1")).isEqualTo(20);
        assertThat(hosts.get("n1").findReplica(0).attest()).isNull();
    }

    @Test
    void routeDeletesAnOutdatedReplicaOnceAMemberHasConfirmedItsHistory() {
        addUsers(0, 20);
        stopNode("n3");
        changeMembers(0, "n1", "n2", "n4");
        dropEnvelopes((_, envelope) -> envelope.senderId() == 3);
        startNode("n3");
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(hosts.get("n3").findReplica(0)).isNotNull();

        hosts.get("n3").removeIfObsolete(hosts.get("n1").findReplica(0).getDescriptor());
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(hosts.get("n3").findReplica(0)).isNull();
        assertThat(listFiles("n3", SegmentFiles.QUARANTINE_PREFIX)).isEmpty();
    }

    @Test
    @ExpectedToFail(
            reason = "nothing outside the disk survives the reboot",
            message = "expected: null.*but was: Attestation")
    void onlyReplicaRefusesToServeFromARolledBackDisk() {
        changeMembers(0, "n1");
        assertRollbackIsDetected(List.of("n1"));
    }

    @Test
    @ExpectedToFail(
            reason = "nothing outside the disks survives the reboots",
            message = "expected: null.*but was: Attestation")
    void replicasRefuseToServeFromDisksThatWereRolledBackTogether() {
        assertRollbackIsDetected(MEMBER_NODE_IDS);
    }

    @Test
    void anchorOnASecondDeviceRevealsTheRollbackOfAnOnlyReplica() {
        machines.values().forEach(machine -> machine.setDurableAnchors(true));
        changeMembers(0, "n1");
        assertRollbackIsDetected(List.of("n1"));
    }

    @Test
    void anchorsOnSecondDevicesRevealTheRollbackOfAllDisks() {
        machines.values().forEach(machine -> machine.setDurableAnchors(true));
        assertRollbackIsDetected(MEMBER_NODE_IDS);
    }

    @Test
    void anchorsOnSecondDevicesLetTwoReplicasServeAfterAPowerLoss() {
        machines.values().forEach(machine -> machine.setDurableAnchors(true));
        addUsers(0, 20);
        machines.keySet().forEach(this::stopNode);
        List.of("n2", "n3").forEach(this::startNode);
        addUsers(0, 21);
        awaitCount(0, 21, "n2", "n3");
    }

    @Test
    @ExpectedToFail(reason = "the start equals a plain restart", message = "expected: null.*but was: Attestation")
    void replicaRefusesToServeAfterARollbackOfDiskAndMemory() {
        simulation.runFor(Duration.ofSeconds(3));
        killNode("n3");
        SimulatedDisk.Image oldDisk = getDisk("n2").copyImage();
        Map<Long, AnchorStore.Position> oldAnchors = machines.get("n2").copyAnchors();
        addUsers(0, 20);
        stopNode("n1");
        machines.get("n2").restoreAnchors(oldAnchors);
        killNode("n2");
        getDisk("n2").restoreImage(oldDisk);
        List.of("n2", "n3").forEach(this::startNode);
        assertRangeIsUnavailable();
    }

    @Test
    void rebootedOldDiskAndEmptyDiskOfTwoVotersRefuseToServe() {
        assertOldAndEmptyDiskRefuseToServe(false);
    }

    /** With its anchor, the old disk appears to the other voter like a replaced machine that still runs. */
    @Test
    @ExpectedToFail(
            reason = "the start equals the replacement of one disk",
            message = "expected: null.*but was: Attestation")
    void runningOldDiskAndEmptyDiskOfTwoVotersRefuseToServe() {
        assertOldAndEmptyDiskRefuseToServe(true);
    }

    private void assertOldAndEmptyDiskRefuseToServe(boolean keepsAnchor) {
        changeMembers(0, "n1", "n2");
        simulation.runFor(Duration.ofSeconds(3));
        List.of("n3", "n4").forEach(this::stopNode);
        SimulatedDisk.Image oldDisk = getDisk("n1").copyImage();
        Map<Long, AnchorStore.Position> oldAnchors = machines.get("n1").copyAnchors();
        addUsers(0, 20);
        List.of("n1", "n2").forEach(this::stopNode);
        getDisk("n1").restoreImage(oldDisk);
        if (keepsAnchor) {
            machines.get("n1").restoreAnchors(oldAnchors);
        }
        getDisk("n2").deleteAllFiles();
        List.of("n1", "n2").forEach(this::startNode);
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(hosts.get("n1").findReplica(0).attest()).isNull();
    }

    /** Rolls back all disks of the cluster. */
    private void assertRollbackIsDetected(List<String> replicaNodeIds) {
        simulation.runFor(Duration.ofSeconds(3));
        Map<String, SimulatedDisk.Image> oldDisks = machines.keySet().stream()
                .collect(Collectors.toMap(
                        nodeId -> nodeId, nodeId -> getDisk(nodeId).copyImage()));
        addUsers(0, 20);
        machines.keySet().forEach(this::stopNode);
        machines.keySet().forEach(nodeId -> restoreNode(nodeId, oldDisks.get(nodeId)));
        simulation.runFor(Duration.ofSeconds(10));
        replicaNodeIds.forEach(
                nodeId -> assertThat(hosts.get(nodeId).findReplica(0).attest()).isNull());
    }

    private void assertRangeIsUnavailable() {
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(hosts.get("n2").findReplica(0).attest()).isNull();
        assertThat(hosts.get("n3").findReplica(0).getLeaderNodeId()).isNull();
    }

    private long countUsers(String nodeId) {
        return Evaluator.getForCurrentThread()
                .count(PLAN, ReplicaData.getData(hosts.get(nodeId).findReplica(0)), IdInterval.ALL);
    }

    private String explainError(String nodeId, long rangeId) {
        FailedRange failed = new FailedRange(rangeId * CHUNK_SIZE, (rangeId + 1) * CHUNK_SIZE, null);
        return hosts.get(nodeId)
                .getVoterReporter()
                .explainError(new OrthantException(ErrorCode.RANGE_UNAVAILABLE, "no majority", List.of(failed)))
                .getDetail();
    }

    private double getUnverifiedCount(String nodeId) {
        return processes
                .get(nodeId)
                .getEnvironment()
                .metrics()
                .get("orthant.replicas.unverified")
                .gauge()
                .value();
    }
}
