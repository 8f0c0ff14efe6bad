package io.orthant.testkit.simulator;

import static io.orthant.testkit.simulator.Scenario.RIGHT_RANGE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.coordinator.write.CursorResult;
import io.orthant.server.replica.Cursors.Cursor;
import io.orthant.server.replica.RangeDescriptor;
import io.orthant.server.simulated.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cursor's reader learns of each recovery that may have lost writes, and of nothing else. */
class CursorRecoveryScenarioTest {
    private final Scenario scenario = new Scenario();

    @Test
    void epochRisesAtEachStartFromCopiedDisks() {
        for (int copyIndex = 0; copyIndex < 2; copyIndex++) {
            long earlierEpoch = readCursor().recoveryEpoch();
            for (SimulatedNode node : scenario.cluster.getNodes()) {
                node.getMachine().cutPower();
                SimulatedDisk disk = node.getMachine().getDisk();
                disk.restoreImage(disk.copyImage(), false);
            }
            startNodes();

            assertThat(readCursor().recoveryEpoch()).isGreaterThan(earlierEpoch);
        }
    }

    @Test
    void lossGenerationRisesAtEachAcceptedLossOfAnotherRange() {
        scenario.splitRange(RIGHT_RANGE_ID);
        scenario.placeRange(RIGHT_RANGE_ID, List.of("n4", "n5", "n6"));
        for (int lossIndex = 0; lossIndex < 2; lossIndex++) {
            long earlierGeneration = readCursor().lossGeneration();
            acceptLossOfDisks(List.of("n4", "n5"));

            assertThat(RangeDescriptor.hasReconciliationBetween(
                            earlierGeneration, readCursor().lossGeneration()))
                    .isTrue();
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void lossGenerationRisesAfterAnEarlierLossWithAFastClock() {
        scenario.splitRange(RIGHT_RANGE_ID);
        scenario.placeRange(RIGHT_RANGE_ID, List.of("n4", "n5", "n6"));
        List<String> fastNodeIds = List.of("n1", "n2");
        long skewMillis = Duration.ofHours(1).toMillis();
        fastNodeIds.forEach(nodeId -> scenario.getNode(nodeId).getMachine().shiftWallClock(skewMillis));
        acceptLossOfDisks(fastNodeIds);
        fastNodeIds.forEach(nodeId -> scenario.getNode(nodeId).getMachine().shiftWallClock(-skewMillis));
        long earlierGeneration = readCursor().lossGeneration();

        acceptLossOfDisks(List.of("n4", "n5"));

        assertThat(RangeDescriptor.hasReconciliationBetween(
                        earlierGeneration, readCursor().lossGeneration()))
                .as("loss_generation has risen from %d", earlierGeneration)
                .isTrue();
    }

    @Test
    void splitsMovesPowerLossesAndOneEmptyDiskAreNoRecovery() {
        CursorResult earlier = readCursor();

        scenario.splitRange(RIGHT_RANGE_ID);
        scenario.placeRange(0, List.of("n2", "n3", "n4"));
        scenario.cluster.getNodes().forEach(node -> node.getMachine().cutPower());
        startNodes();
        eraseDisk("n2");
        startNodes();

        assertThat(readCursor()).isEqualTo(earlier);
    }

    private void acceptLossOfDisks(List<String> nodeIds) {
        for (String nodeId : nodeIds) {
            eraseDisk(nodeId);
            scenario.getNode(nodeId).restart(true);
        }
        scenario.cluster.clearReplicaHistory();
        startNodes();
    }

    private void eraseDisk(String nodeId) {
        scenario.getNode(nodeId).getMachine().killProcess();
        scenario.getNode(nodeId).getMachine().getDisk().deleteAllFiles();
    }

    private void startNodes() {
        scenario.cluster.getNodes().forEach(SimulatedNode::start);
        scenario.cluster.waitUntilRecovered();
        scenario.runForMillis(3000);
    }

    private CursorResult readCursor() {
        return scenario.simulation.awaitResult(scenario.getNode("n1")
                .findCore()
                .getWrites()
                .proposeCursor("consumer", Cursor.ABSENT, Scenario.TIMEOUT));
    }
}
