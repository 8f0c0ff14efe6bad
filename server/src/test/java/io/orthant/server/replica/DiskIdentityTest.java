package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.raft.Identity;
import io.orthant.server.ExpectedToFail;
import io.orthant.server.runtime.AnchorStore.Position;
import io.orthant.server.simulated.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which IDs the follower n2 keeps at a start. An isolated node has only its anchor, and no witness. */
class DiskIdentityTest extends ReplicaHostFixture {
    private Identity original;

    @BeforeEach
    void recordIdentity() {
        simulation.runFor(Duration.ofSeconds(3));
        original = getIdentity();
    }

    @Test
    void restartsKeepBothIds() {
        for (int restartIndex = 0; restartIndex < 3; restartIndex++) {
            addUsers(0, 2);
            killNode("n2");
            startAndWait();
            assertThat(getIdentity()).isEqualTo(original);
        }
    }

    @Test
    void rebootKeepsOnlyTheStoreId() {
        stopNode("n2");
        startAndWait();

        assertThat(getIdentity().storeId()).isEqualTo(original.storeId());
        assertThat(getIdentity().incarnationId()).isNotEqualTo(original.incarnationId());
    }

    @Test
    void anchorRevealsARollbackWithinOneRun() {
        SimulatedDisk.Image oldDisk = getDisk("n2").copyImage();
        addUsers(0, 5);
        simulation.runFor(Duration.ofSeconds(1));

        restartIsolated(oldDisk);

        assertBothIdsAreNew();
    }

    /** The sequence alone would not: the restored log is longer than the one that the anchor names. */
    @Test
    void anchorRevealsAnotherRunWithFewerBatches() {
        killNode("n2");
        SimulatedDisk.Image commonDisk = getDisk("n2").copyImage();
        Map<Long, Position> commonAnchors = machines.get("n2").copyAnchors();
        startAndWait();
        addUsers(0, 20);
        killNode("n2");
        SimulatedDisk.Image longerDisk = getDisk("n2").copyImage();
        machines.get("n2").restoreAnchors(commonAnchors);
        restartIsolated(commonDisk);
        assertThat(getIdentity()).isEqualTo(original);

        restartIsolated(longerDisk);

        assertBothIdsAreNew();
    }

    @Test
    void emptyStartLeavesTheIdentityOfTheRealDiskIntact() {
        killNode("n2");
        SimulatedDisk.Image realDisk = getDisk("n2").copyImage();
        getDisk("n2").deleteAllFiles();
        startAndWait();
        assertBothIdsAreNew();

        killNode("n2");
        getDisk("n2").restoreImage(realDisk);
        startAndWait();

        assertThat(getIdentity()).isEqualTo(original);
    }

    @Test
    void missingEndMarkerReplacesTheStoreOnlyWithoutAnAnchor() {
        killNode("n2");
        getDisk("n2").deleteFile("log-end");
        startAndWait();
        assertThat(getIdentity()).isEqualTo(original);

        stopNode("n2");
        getDisk("n2").deleteFile("log-end");
        startAndWait();

        assertBothIdsAreNew();
    }

    @Test
    void witnessReplacesTheStoreIdOnceAndDurably() {
        SimulatedDisk.Image oldDisk = getDisk("n2").copyImage();
        addUsers(0, 5);
        simulation.runFor(Duration.ofSeconds(2));
        restoreNode("n2", oldDisk);
        simulation.runFor(Duration.ofSeconds(3));
        assertBothIdsAreNew();
        Identity replaced = getIdentity();

        killNode("n2");
        startAndWait();

        assertThat(getIdentity()).isEqualTo(replaced);
    }

    @Test
    void witnessKeepsItsEvidenceWhileItsFramesAreLost() {
        SimulatedDisk.Image oldDisk = getDisk("n2").copyImage();
        addUsers(0, 5);
        simulation.runFor(Duration.ofSeconds(2));
        List.of("n1", "n3").forEach(nodeId -> simulation.getNetwork().cutLink(nodeId, "n2"));
        restoreNode("n2", oldDisk);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(getIdentity().storeId()).isEqualTo(original.storeId());

        simulation.getNetwork().healLinks();
        simulation.runFor(Duration.ofSeconds(3));

        assertBothIdsAreNew();
    }

    @Test
    void witnessRevealsARollbackOfDiskAndAnchor() {
        SimulatedDisk.Image oldDisk = getDisk("n2").copyImage();
        Map<Long, Position> oldAnchors = machines.get("n2").copyAnchors();
        addUsers(0, 5);
        simulation.runFor(Duration.ofSeconds(2));
        killNode("n2");
        getDisk("n2").restoreImage(oldDisk);
        machines.get("n2").restoreAnchors(oldAnchors);

        startAndWait();

        assertThat(getIdentity().storeId()).isNotEqualTo(original.storeId());
    }

    /** The peers' positions are of a run that the log no longer lists. */
    @Test
    void crashLoopWithoutPeersIsNotTakenForARollback() {
        simulation.getNetwork().isolateNode("n2");
        restartRepeatedly();
        assertThat(hosts.get("n2").getStore().getDiskIdentity().getRuns()).hasSize(1024);

        simulation.getNetwork().healLinks();
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(getIdentity()).isEqualTo(original);
    }

    @Test
    @ExpectedToFail(reason = "a disk lists only its last 1,024 runs", message = "not to be equal to")
    void witnessRevealsARollbackAfterACrashLoop() {
        SimulatedDisk.Image oldDisk = getDisk("n2").copyImage();
        Map<Long, Position> oldAnchors = machines.get("n2").copyAnchors();
        addUsers(0, 5);
        simulation.runFor(Duration.ofSeconds(2));
        simulation.getNetwork().isolateNode("n2");
        killNode("n2");
        getDisk("n2").restoreImage(oldDisk);
        machines.get("n2").restoreAnchors(oldAnchors);
        startNode("n2");
        restartRepeatedly();

        simulation.getNetwork().healLinks();
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(getIdentity().storeId()).isNotEqualTo(original.storeId());
    }

    private void restartRepeatedly() {
        for (int restartIndex = 0; restartIndex < 1100; restartIndex++) {
            killNode("n2");
            startNode("n2");
            simulation.runFor(Duration.ofMillis(200));
        }
    }

    private void restartIsolated(SimulatedDisk.Image disk) {
        simulation.getNetwork().isolateNode("n2");
        killNode("n2");
        getDisk("n2").restoreImage(disk);
        startAndWait();
    }

    private void startAndWait() {
        startNode("n2");
        simulation.runFor(Duration.ofSeconds(3));
    }

    private void assertBothIdsAreNew() {
        assertThat(getIdentity().storeId()).isNotEqualTo(original.storeId());
        assertThat(getIdentity().incarnationId()).isNotEqualTo(original.incarnationId());
    }

    private Identity getIdentity() {
        return hosts.get("n2").getStore().getIdentity();
    }
}
