package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.backup.ErasureFile;
import io.orthant.server.backup.ErasureShipper;
import io.orthant.server.node.NodeCore;
import io.orthant.server.replica.erasures.Erasure;
import io.orthant.server.replica.erasures.ErasureLog;
import io.orthant.server.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An erasure that was confirmed before a recovery must not reach the backup location under the new cluster ID. */
class ErasureShipperScenarioTest {
    private static final int ERASURE_COUNT = 20;

    private final Scenario scenario = new Scenario();
    private final ScenarioOperator operator = new ScenarioOperator(scenario.cluster);
    private final Map<String, ErasureShipper> shippers = new HashMap<>();
    private final List<ErasureFile> files = new ArrayList<>();
    private boolean isLocationResponding = true;

    @BeforeEach
    void startShippers() {
        scenario.cluster.getNodes().forEach(this::startShipper);
        scenario.cluster.addStartListener(this::startShipper);
        scenario.simulation.awaitResult(
                operator.getCore("n6").getWrites().changeErasures(ErasureLog.Step.SET_DATA_SET, 77, Scenario.TIMEOUT));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void logReplayAfterARecoveryWritesNoConfirmedErasure(boolean isFlushing) {
        for (int userId = 0; userId < ERASURE_COUNT; userId++) {
            deleteUser(userId);
            // A worker applies the save, which delays the replay of the erasure's confirmation.
            scenario.simulation.awaitResult(operator.getCore("n6")
                    .getTagOperations()
                    .saveTag("saved" + userId, "ALL", false, ScenarioOperator.WRITE_OPTIONS));
            operator.runForSeconds(2);
        }
        assertThat(listWrittenSequences()).hasSize(ERASURE_COUNT);
        files.clear();
        for (String nodeId : List.of("n1", "n2", "n3")) {
            scenario.getNode(nodeId)
                    .getMachine()
                    .setMaxWorkerDelayNanos(Duration.ofMillis(200).toNanos());
        }
        if (isFlushing) {
            scenario.cluster.addStartListener(this::flushPeriodically);
        }

        operator.recover("n6");
        deleteUser(ERASURE_COUNT);
        operator.runForSeconds(2);

        assertThat(listWrittenSequences()).containsExactly(ERASURE_COUNT + 1L);
    }

    @Test
    void flushOfAStaleFollowerAfterARecoveryWritesNoConfirmedErasure() {
        isLocationResponding = false;
        deleteUser(1);
        operator.runForSeconds(2);
        operator.killNodes("n3");
        isLocationResponding = true;
        scenario.getNode("n1").restart();
        operator.runForSeconds(10);
        assertThat(countPendingErasures("n2")).isZero();
        scenario.dropEnvelopes((_, receiverNodeId, _) -> receiverNodeId.equals("n3"));
        operator.startNodes("n3");
        operator.waitUntilInstalled(operator.commitRecovery("n6", ScenarioOperator.createOptions(true)));
        operator.runForSeconds(3);
        assertThat(countPendingErasures("n3")).isOne();
        files.clear();

        var _ = shippers.get("n3").flushErasures();

        assertThat(listWrittenSequences()).isEmpty();
    }

    @Test
    void flushOfAFollowerWritesItsPendingErasures() {
        operator.recover("n6");
        isLocationResponding = false;
        deleteUser(1);
        operator.runForSeconds(2);
        files.clear();

        String leaderNodeId = scenario.cluster.findLeader(0).getNodeId();
        var _ = shippers.get(leaderNodeId.equals("n3") ? "n2" : "n3").flushErasures();

        assertThat(listWrittenSequences()).containsExactly(1L);
    }

    private void startShipper(SimulatedNode node) {
        NodeCore core = node.findCore();
        ErasureShipper shipper = new ErasureShipper(getEnvironment(node), core.getReplicas(), core.getView(), file -> {
            files.add(file);
            return isLocationResponding ? CompletableFuture.completedFuture(null) : new CompletableFuture<>();
        });
        shippers.put(node.getNodeId(), shipper);
        shipper.start();
    }

    private void flushPeriodically(SimulatedNode node) {
        getEnvironment(node).loop().repeat(Duration.ofMillis(20).toNanos(), () -> {
            var _ = shippers.get(node.getNodeId()).flushErasures();
        });
    }

    private static Environment getEnvironment(SimulatedNode node) {
        return node.getMachine().findProcess().getEnvironment();
    }

    private void deleteUser(long userId) {
        UpdateBatch batch = new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.DELETE_USERS, UpdateBatch.NO_TAG, IdSet.of(userId))
                .build();
        scenario.simulation.awaitResult(
                operator.getCore("n6").getWrites().update(batch, ScenarioOperator.WRITE_OPTIONS));
    }

    private int countPendingErasures(String nodeId) {
        return scenario.getNode(nodeId)
                .findReplica(0)
                .getView()
                .attributes()
                .erasures()
                .listPending()
                .size();
    }

    private List<Long> listWrittenSequences() {
        return files.stream()
                .flatMap(file -> file.parts().stream())
                .flatMap(part -> part.erasures().stream())
                .map(Erasure::sequence)
                .distinct()
                .toList();
    }
}
