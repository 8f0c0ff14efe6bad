package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.simulated.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unreadable files, and disks that are rolled back in place. {@link #stopNode} is a reboot, which clears the machine's memory. */
class DiskFaultTest extends ReplicaHostFixture {
    @ParameterizedTest
    @ValueSource(strings = {"wal-", "log-end"})
    void recoversFromAnUnreadableFileAndReportsIt(String prefix) {
        addUsers(0, 100);
        stopNode("n2");
        listFiles("n2", prefix).forEach(getDisk("n2")::makeUnreadable);
        startNode("n2");
        awaitCount(0, 100, "n2");
        assertThat(getDamageCount("n2")).isPositive();

        restartNode("n2");
        awaitCount(0, 100, "n2");
        assertThat(getDamageCount("n2")).isZero();
    }

    @Test
    void reportsASegmentThatIsFoundDamagedAtTheStart() {
        addUsers(0, 1000);
        stopNode("n2");
        listFiles("n2", "segment-").forEach(getDisk("n2")::flipBit);
        startNode("n2");
        awaitCount(0, 1000, "n2");
        assertThat(getDamageCount("n2")).isOne();
    }

    @Test
    void onlyReplicaWithADamagedLastBatchAndNoMarkerRefusesToServe() {
        changeMembers(0, "n1");
        addUsers(0, 10);
        stopNode("n1");
        editNewestLogFile("n1", content -> overwriteEnd(content, (byte) 0x5A));
        getDisk("n1").deleteFile("log-end");
        startNode("n1");
        assertNoAttestation("n1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damagedOnlyReplicaStopsNoOtherRangeAndReturnsWithItsFiles(boolean isFoundWhileRunning) {
        changeMembers(0, "n1");
        split(1);
        addUsers(0, 1000);
        if (isFoundWhileRunning) {
            hosts.get("n1").discardReplica(hosts.get("n1").findReplica(0), "injected by the test");
            addUsers(1, 2000);
        }
        List<String> sharedNames = hosts.get("n1").findReplica(1).getPersistence().getImage().files().stream()
                .map(RangeImage.StoredFile::name)
                .toList();
        stopNode("n1");
        SimulatedDisk disk = getDisk("n1");
        Map<String, byte[]> contents = listFiles("n1", "segment-0-").stream()
                .filter(name -> !sharedNames.contains(name))
                .collect(Collectors.toMap(name -> name, disk::getContent));
        contents.keySet().forEach(name -> disk.setContent(name, new byte[1]));
        startNode("n1");
        // These writes replace every log file.
        addUsers(1, 4000);
        assertThat(hosts.get("n1").findReplica(0)).isNull();
        assertThat(getDamageCount("n1")).isOne();

        stopNode("n1");
        contents.forEach(disk::setContent);
        startNode("n1");
        awaitCount(0, 1000, "n1");
    }

    @Test
    void damagedReplicaIsRebuiltIfItsLogHasLostTheAdditionOfItsPeers() {
        changeMembers(0, "n1");
        addUsers(0, 1000);
        SimulatedDisk.Image oldDisk = getDisk("n1").copyImage();
        changeMembers(0, "n1", "n2", "n3");
        addUsers(0, 1010);
        stopNode("n1");
        getDisk("n1").restoreImage(oldDisk);
        getDisk("n1").deleteFile("log-end");
        listFiles("n1", "segment-0-").forEach(getDisk("n1")::deleteFile);
        startNode("n1");
        awaitCount(0, 1010, "n1");

        // These writes replace every log file.
        addUsers(0, 4000);
        restartNode("n1");
        awaitCount(0, 4000, "n1");
        assertThat(getDamageCount("n1")).isZero();
    }

    @Test
    void damagedLearnerOfARangeWithOneVoterIsRebuilt() {
        changeMembers(0, "n1");
        addUsers(0, 1000);
        hosts.get("n1").findReplica(0).changeMembers(Set.of("n1", "n4"), _ -> {});
        simulation.waitUntil(() -> hosts.get("n4").findReplica(0) != null, TIMEOUT);
        Replica learner = hosts.get("n4").findReplica(0);
        assertThat(ReplicaLogs.getLatestConfiguration(learner).getVoterCount()).isOne();

        hosts.get("n4").discardReplica(learner, "injected by the test");

        awaitCount(0, 1000, "n4");
    }

    @Test
    void onlyReplicaWithoutAMarkerServesIfMemoryProvesItsLogComplete() {
        changeMembers(0, "n1");
        addUsers(0, 10);
        machines.get("n1").killProcess();
        getDisk("n1").makeUnreadable("log-end");
        startNode("n1");
        awaitCount(0, 10, "n1");
    }

    @Test
    void memoryRevealsARollbackThatNoReachableNodeKnowsOf() {
        SimulatedDisk.Image oldDisk = copyDiskAndWriteWithoutThirdReplica(Duration.ZERO);
        machines.get("n2").killProcess();
        getDisk("n2").restoreImage(oldDisk);
        startNode("n2");
        assertRangeWaitsForFormerLeader();
    }

    @Test
    void nodeOutsideTheGroupRevealsARollbackAfterAReboot() {
        clusterNodeIds = List.copyOf(machines.keySet());
        restoreNode("n2", copyDiskAndWriteWithoutThirdReplica(Duration.ZERO));
        assertNoAttestation("n2");
        assertThat(hasNewStore("n2")).isTrue();
        assertRangeWaitsForFormerLeader();
    }

    @Test
    void copyOfADataDirectoryCountsAsAReboot() {
        restoreNode("n2", copyDiskAndWriteWithoutThirdReplica(Duration.ZERO));
        assertNoAttestation("n2");
        assertThat(hasNewStore("n2")).isFalse();
        assertRangeWaitsForFormerLeader();
    }

    @Test
    void rebootedNodeWaitsForItsSoleWitnessAlsoAfterAnotherRestart() {
        restoreNode("n2", copyDiskAndWriteWithoutThirdReplica(Duration.ofSeconds(4)));
        assertNoAttestation("n2");
        machines.get("n2").killProcess();
        startNode("n2");
        assertRangeWaitsForFormerLeader();
    }

    @Test
    void nodeThatReceivesNoPositionsIsNoWitness() {
        simulation.runFor(Duration.ofSeconds(3));
        simulation
                .getNetwork()
                .setInterceptor(
                        (senderNodeId, receiverNodeId, _) -> senderNodeId.equals("n2") && receiverNodeId.equals("n3")
                                ? Duration.ofHours(1).toNanos()
                                : 0);
        addUsers(0, 1);
        simulation.runFor(Duration.ofSeconds(7));
        stopNode("n1");
        simulation.getNetwork().setInterceptor(null);
        restartNode("n2");
        assertNoAttestation("n2");
    }

    @Test
    void restartWithoutARebootDoesNotWaitForTheSoleWitness() {
        copyDiskAndWriteWithoutThirdReplica(Duration.ZERO);
        machines.get("n2").killProcess();
        startNode("n2");
        assertRangeServesWithoutFormerLeader();
    }

    @Test
    void rebootWithTwoWitnessesWaitsToo() {
        clusterNodeIds = List.copyOf(machines.keySet());
        copyDiskAndWriteWithoutThirdReplica(Duration.ZERO);
        stopNode("n4");
        restartNode("n2");
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(hasNewStore("n2")).isFalse();
        assertRangeWaitsForFormerLeader();
    }

    @Test
    void waitingReplicaRecoversFromAMajorityWithoutItsWitness() {
        killNode("n3");
        addUsers(0, 10);
        simulation.runFor(Duration.ofSeconds(4));
        stopNode("n2");
        startNode("n3");
        changeMembers(0, "n2", "n3", "n4");
        stopNode("n1");
        simulation.getNetwork().cutLink("n2", "n3");
        simulation.getNetwork().cutLink("n2", "n4");
        startNode("n2");
        assertNoAttestation("n2");
        simulation.getNetwork().healLinks();
        awaitCount(0, 10, "n2");
    }

    /** The second history is shorter than the first, about as long, or longer. */
    @ParameterizedTest
    @ValueSource(ints = {1, 19, 40})
    void divergedRangeStopsAndItsNodesKeepRunning(int laterUserCount) {
        continueFromUnnoticedRollback();
        addUsers(0, laterUserCount);
        startNode("n1");
        List<String> nodeIds = List.of("n1", "n2", "n3");
        nodeIds.forEach(this::assertNoAttestation);
        nodeIds.forEach(this::restartNode);
        nodeIds.forEach(this::assertNoAttestation);
        assertThat(hosts.get("n1").findReplica(RangeDescriptor.SYSTEM_RANGE_ID).isLeader())
                .isTrue();
    }

    private void assertRangeWaitsForFormerLeader() {
        assertNoAttestation("n2");
        assertThat(hosts.get("n3").findReplica(0).getLeaderNodeId()).isNull();
        startNode("n1");
        awaitCount(0, 20, "n1", "n2", "n3");
    }

    private void assertRangeServesWithoutFormerLeader() {
        assertThat(addUser(0, 20)).isEqualTo(Outcome.DONE);
        awaitCount(0, 21, "n2", "n3");
    }

    private void assertNoAttestation(String nodeId) {
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(hosts.get(nodeId).findReplica(0).attest())
                .as("attestation of %s", nodeId)
                .isNull();
    }
}
