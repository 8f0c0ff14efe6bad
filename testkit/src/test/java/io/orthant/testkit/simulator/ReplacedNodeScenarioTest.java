package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.replica.protocol.ReplicaMessages.RaftFrame;
import io.orthant.server.replica.protocol.ReplicaMessages.ReplicaMissing;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.runtime.AnchorStore;
import io.orthant.server.simulated.SimulatedDisk;
import io.orthant.server.simulated.SimulatedMachine;
import io.orthant.server.simulated.SimulatedNetwork;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The node n2 is replaced by an empty one. Its old machine, which has not rebooted, returns while only n3 is reachable. */
class ReplacedNodeScenarioTest {
    private final Scenario scenario = new Scenario();
    private final SimulatedNetwork network = scenario.simulation.getNetwork();
    private final SimulatedNode replacedNode = scenario.getNode("n2");
    private final SimulatedMachine machine = replacedNode.getMachine();
    private SimulatedDisk.Image oldDisk;
    private Map<Long, AnchorStore.Position> oldAnchors;

    @BeforeEach
    void removeOldMachine() {
        scenario.runForMillis(3000);
        machine.killProcess();
        oldDisk = machine.getDisk().copyImage();
        oldAnchors = machine.copyAnchors();
        machine.cutPower();
        machine.getDisk().deleteAllFiles();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 250, 500, 750})
    void oldDiskFormsNoMajorityWithTheThirdReplica(long startDelayMillis) {
        scenario.runForMillis(startDelayMillis);
        replacedNode.start();
        assertThat(waitUntilReplacementIsIntact()).isTrue();
        updateWithoutThirdReplica();

        startOldMachine();

        assertRangeIsUnavailable();
        scenario.healAndCheck();
    }

    /** Only the read itself can carry the evidence, because no Raft frame reaches the old machine. */
    @Test
    void attestationOfTheOldDiskDoesNotCount() {
        replacedNode.start();
        assertThat(waitUntilReplacementIsIntact()).isTrue();
        scenario.runForMillis(5000);
        updateWithoutThirdReplica();
        network.setRewriter((_, receiverNodeId, message) ->
                receiverNodeId.equals("n2") && message instanceof RaftFrame ? new ReplicaMissing(0, 0) : message);

        startOldMachine();

        assertRangeIsUnavailable();
        scenario.healAndCheck();
    }

    /** The third replica learns of the replacement from the log, so it needs no link to it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacementCountsOnlyOnceTheThirdReplicaHasStoredItsAdmission(boolean restartsLeader) {
        network.cutLink("n2", "n3");
        network.cutLink("n3", "n2");
        scenario.getNode("n3").getMachine().killProcess();
        replacedNode.start();
        if (restartsLeader) {
            scenario.runForMillis(5000);
            scenario.getNode("n1").restart();
        }
        assertThat(waitUntilReplacementIsIntact()).isFalse();
        assertRangeIsUnavailable();

        scenario.getNode("n3").start();
        assertThat(waitUntilReplacementIsIntact()).isTrue();
        updateWithoutThirdReplica();
        startOldMachine();

        assertRangeIsUnavailable();
        scenario.healAndCheck();
    }

    @Test
    void oldDiskFormsNoMajorityWithALaterMemberThatNeverReachedTheReplacement() {
        network.cutLink("n2", "n5");
        network.cutLink("n5", "n2");
        replacedNode.start();
        assertThat(waitUntilReplacementIsIntact()).isTrue();
        scenario.moveReplica(0, "n3", "n5");
        scenario.runForMillis(1000);
        SimulatedNode laterMember = scenario.getNode("n5");
        laterMember.getMachine().killProcess();
        scenario.updateInterval(IdInterval.ALL);
        restoreOldMachine();
        scenario.cluster.getNodes().forEach(node -> node.getMachine().killProcess());
        network.healLinks();

        laterMember.start();
        replacedNode.start();
        scenario.runForMillis(5000);

        assertThat(scenario.clients.tryCount(laterMember, IdInterval.ALL)).isFalse();
    }

    private boolean waitUntilReplacementIsIntact() {
        for (int elapsedMillis = 0; elapsedMillis < 10_000; elapsedMillis++) {
            LocalReplica replica = replacedNode.findReplica(0);
            if (replica != null && !replica.getStatus().isRecovering()) {
                return true;
            }
            scenario.runForMillis(1);
        }
        return false;
    }

    private void updateWithoutThirdReplica() {
        scenario.getNode("n3").getMachine().killProcessAndLoseUnsyncedWrites();
        scenario.updateInterval(IdInterval.ALL);
    }

    /** The witnesses outside the range are cut off from n2, as a cluster of three nodes has none. */
    private void startOldMachine() {
        scenario.getNode("n1").getMachine().killProcess();
        network.isolateNode("n4");
        network.isolateNode("n5");
        scenario.getNode("n6").getMachine().killProcess();
        restoreOldMachine();
        scenario.getNode("n3").start();
        replacedNode.start();
        scenario.runForMillis(5000);
    }

    private void restoreOldMachine() {
        machine.restoreAnchors(oldAnchors);
        machine.killProcess();
        machine.getDisk().restoreImage(oldDisk);
    }

    private void assertRangeIsUnavailable() {
        SimulatedNode entryNode = scenario.getNode("n3").isRunning() ? scenario.getNode("n3") : replacedNode;
        assertThat(scenario.clients.tryCount(entryNode, IdInterval.ALL)).isFalse();
        assertThat(scenario.clients.tryUpdate(entryNode, IdInterval.ALL)).isFalse();
    }
}
