package io.orthant.testkit.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.node.NodeCore;
import io.orthant.server.node.WireFormat;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.PlacementOptions;
import io.orthant.server.placement.cluster.Release;
import io.orthant.server.recovery.RecoveryOptions;
import io.orthant.server.recovery.RecoveryPlan;
import io.orthant.server.replica.ReplicaLogs;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.recovery.RangePlan;
import io.orthant.server.simulated.ReplicaData;
import io.orthant.server.simulated.SimulatedMachine;
import io.orthant.server.simulated.SimulatedProcess;
import io.orthant.server.simulated.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts the clusters that {@code testkit/write-cluster-fixtures} wrote with release 0.3.0. The logs of "moves" have splits, moves and the
 * removal of n5. Those of "data-loss" have a forced recovery that repeated a lost split. In "lost" and "diverged", n2 was rolled back
 * while n3 lagged, so only n1 has the tag "sevenths". In the first n2 knows that; in the second it has written "elevenths" with n3.
 */
class ClusterUpgradeTest {
    private static final Duration START_TIME = Duration.ofSeconds(10);
    private static final List<String> NODE_IDS = List.of("n1", "n2", "n3", "n4");
    private static final int USER_COUNT = 200_000;
    private static final Map<String, LongPredicate> MEMBERS_BY_EXPRESSION = Map.of(
            "thirds", userId -> userId % 3 == 0,
            "sevenths", userId -> userId % 7 == 0,
            "both", userId -> userId % 15 == 0,
            "fifths", _ -> false,
            "ALL", userId -> userId % 3 == 0 || userId % 5 == 0 || userId % 7 == 0);

    private final Map<String, SimulatedMachine> machines = new TreeMap<>();
    private final Map<String, NodeCore> cores = new TreeMap<>();
    private Simulation simulation;

    @ParameterizedTest
    @CsvSource({"moves, 3", "data-loss, 2"})
    void everyReplicaKeepsItsDataAndItsVote(String clusterName, int rangeCount) throws IOException {
        extractCluster(clusterName, 1);

        startNodes(NODE_IDS);

        assertDataIsWhole();
        assertThat(cores.get("n1").getView().getRoutes(IdInterval.ALL)).hasSize(rangeCount);
        assertThat(cores.get("n1").getView().getNodes())
                .extracting(NodeInfo::release)
                .hasSize(NODE_IDS.size())
                .containsOnly(Release.CURRENT);
        machines.get("n1").killProcess();
        assertUpdateSucceeds();
    }

    @ParameterizedTest
    @ValueSource(strings = {"moves", "data-loss"})
    void keepsAllDataWhereverThePowerFailsDuringTheConversion(String clusterName) throws IOException {
        for (int operationNumber = 1; operationNumber <= 16; operationNumber++) {
            extractCluster(clusterName, operationNumber);
            for (String nodeId : List.of("n1", "n3")) {
                machines.get(nodeId).getDisk().cutPowerAfter(operationNumber);
            }
            startNodes(NODE_IDS);
            assertThat(machines.get("n1").findProcess()).isNull();
            machines.values().forEach(SimulatedMachine::cutPower);

            startNodes(NODE_IDS);

            assertDataIsWhole();
        }
    }

    @Test
    void rangeWaitsForAllItsNodesOnce() throws IOException {
        extractCluster("data-loss", 1);
        startNodes(List.of("n1", "n2", "n4"));
        assertThatThrownBy(this::assertUpdateSucceeds).hasMessageContaining("no leader with a majority");

        startNodes(List.of("n3"));

        assertUpdateSucceeds();
    }

    @Test
    void removedNodeStaysRemovedUntilItsDiskIsErased() throws IOException {
        extractCluster("moves", 1);
        extractNode("moves", "n5");
        startNodes(List.copyOf(machines.keySet()));
        assertThat(cores.get("n1").getView().findNode("n5")).isNull();

        machines.get("n5").killProcess();
        machines.get("n5").getDisk().deleteAllFiles();
        startNodes(List.of("n5"));

        assertThat(cores.get("n1").getView().findNode("n5")).isNotNull();
    }

    @Test
    void replicaThatHadLostStateElectsNoLeaderAndARecoveryLosesNothing() throws IOException {
        extractCluster("lost", 1);
        startNodes(NODE_IDS);
        assertThat(ReplicaLogs.hasNewStore(cores.get("n2").getReplicas().findReplica(0)))
                .isTrue();
        assertThatThrownBy(this::assertUpdateSucceeds).hasMessageContaining("range_unavailable");

        assertThat(recoverCluster(Set.of()).ranges()).allMatch(RangePlan::isComplete);

        assertDataIsWhole();
        assertUpdateSucceeds();
    }

    @ParameterizedTest
    @CsvSource({"n1, 0, 18182", "n2 n3, 28572, 0"})
    void divergedRangeStaysStoppedUntilOneHistoryIsExcluded(
            String excludedNodeIds, long expectedSeventhCount, long expectedEleventhCount) throws IOException {
        extractCluster("diverged", 1);
        // Alone, a node cannot detect the divergence again.
        for (String nodeId : List.of("n1", "n2", "n3")) {
            startNodes(List.of(nodeId));
            assertThat(ReplicaLogs.hasDiverged(cores.get(nodeId).getReplicas().findReplica(0)))
                    .isTrue();
            machines.get(nodeId).killProcess();
        }
        startNodes(NODE_IDS);
        assertThatThrownBy(() -> countUsers("thirds")).hasMessageContaining("range_unavailable");
        assertThatThrownBy(() -> recoverCluster(Set.of())).hasMessageContainingAll("two histories", "[n1]", "[n2, n3]");

        Set<String> exclusions = Set.of(excludedNodeIds.split(" "));
        exclusions.forEach(nodeId -> machines.get(nodeId).killProcess());
        recoverCluster(exclusions);

        assertThat(countUsers("thirds")).isEqualTo(66_667);
        assertThat(countUsers("sevenths")).isEqualTo(expectedSeventhCount);
        assertThat(countUsers("elevenths")).isEqualTo(expectedEleventhCount);
    }

    private RecoveryPlan recoverCluster(Set<String> excludedNodeIds) {
        RecoveryOptions options = new RecoveryOptions(excludedNodeIds, Set.of(), true, START_TIME);
        RecoveryPlan plan = simulation.awaitResult(cores.get("n4").getRecovery().recover(options));
        // The others commit once they reach the restarted coordinator.
        for (String nodeId : NODE_IDS.reversed()) {
            if (!excludedNodeIds.contains(nodeId)) {
                simulation.awaitResult(cores.get(nodeId).getRecovery().getRestartRequest());
                machines.get(nodeId).killProcess();
                startNodes(List.of(nodeId));
            }
        }
        return plan;
    }

    private long countUsers(String expression) {
        ReadOptions options = new ReadOptions(IdInterval.ALL, true, 5000);
        return simulation
                .awaitResult(cores.get("n4").getQueries().count(expression, options))
                .count();
    }

    private void extractCluster(String clusterName, long seed) throws IOException {
        simulation = new Simulation(seed, WireFormat.CODEC);
        simulation.getNetwork().requireJoin();
        for (String nodeId : NODE_IDS) {
            extractNode(clusterName, nodeId);
        }
    }

    private void extractNode(String clusterName, String nodeId) throws IOException {
        machines.put(nodeId, simulation.addMachine(nodeId));
        MigrationCrashTest.extractArchive(
                machines.get(nodeId), "src/test/resources/release-0.3.0/" + clusterName + "-" + nodeId + ".zip");
    }

    private void startNodes(List<String> nodeIds) {
        for (String nodeId : nodeIds) {
            SimulatedProcess process = machines.get(nodeId).startProcess();
            PlacementOptions placement = new PlacementOptions(
                    machines.get(nodeId).getAddress(),
                    "http://" + nodeId,
                    "",
                    List.of(machines.get("n1").getAddress()),
                    PlacementOptions.DEFAULT_RANGE_BYTES,
                    false);
            NodeCore core = new NodeCore(
                    process.getEnvironment(), process.getTransport(), new NodeCore.Options(placement, false, null));
            process.getEnvironment().loop().execute(core::start);
            cores.put(nodeId, core);
        }
        simulation.runFor(START_TIME);
    }

    private void assertDataIsWhole() {
        MEMBERS_BY_EXPRESSION.forEach((expression, isMember) -> {
            assertThat(countUsers(expression)).as(expression).isEqualTo(countMembers(isMember, IdInterval.ALL));
            Plan plan = Plan.compile(ExpressionParser.parse(expression));
            for (NodeCore core : cores.values()) {
                for (LocalReplica replica : core.getReplicas().getReplicas()) {
                    assertThat(Evaluator.getForCurrentThread()
                                    .count(plan, ReplicaData.getData(replica), IdInterval.ALL))
                            .as("%s in %s", expression, replica.getDescriptor())
                            .isEqualTo(countMembers(
                                    isMember, replica.getDescriptor().interval()));
                }
            }
        });
        assertThat(cores.values())
                .allMatch(core -> simulation
                        .awaitResult(core.getView().listRangesWithoutVote())
                        .isEmpty());
        assertThat(machines.values())
                .flatMap(machine -> machine.getDisk().listFiles())
                .noneMatch(name -> name.startsWith("quarantine-"));
    }

    private void assertUpdateSucceeds() {
        UpdateBatch batch = new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, "added", IdSet.of(1, 70_000, 140_000))
                .build();
        simulation.awaitResult(cores.get("n4").getWrites().update(batch, WriteOptions.withTimeout(START_TIME)));
    }

    private static long countMembers(LongPredicate isMember, IdInterval interval) {
        return LongStream.range(0, USER_COUNT)
                .filter(isMember.and(interval::contains))
                .count();
    }
}
