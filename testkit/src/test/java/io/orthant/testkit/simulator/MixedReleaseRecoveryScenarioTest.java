package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.coordinator.write.WriteOptions;
import io.orthant.server.replica.RecoveryMessages.RecoveryRequest;
import io.orthant.server.replica.ReplicaMessages.ChunkResponse;
import io.orthant.server.simulated.SimulatedNetwork.Interceptor;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Like a node of an earlier release, n1 takes part in Raft and ignores surveys. It would exit at the entry that ends a recovery. */
class MixedReleaseRecoveryScenarioTest {
    @Test
    void operatorStepWaitsUntilARunningMemberAnswers() {
        SimulatedCluster cluster =
                new SimulatedCluster(1, SimulatedCluster.Settings.ofManualPlacement(3, 16 << 20), _ -> "", 3);
        Simulation simulation = cluster.getSimulation();
        cluster.initialize();
        simulation.runFor(Duration.ofSeconds(3));
        cluster.getNode("n1").getMachine().killProcess();
        simulation.runFor(Duration.ofSeconds(3));
        UpdateBatch batch = new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, "a", IdSet.of(1))
                .build();
        simulation.awaitResult(cluster.getNode("n2")
                .findCore()
                .getWrites()
                .update(batch, WriteOptions.withTimeout(Duration.ofSeconds(5))));
        cluster.getNode("n2").getMachine().cutPower();
        cluster.getNode("n3").getMachine().cutPower();
        cluster.getNode("n3").getMachine().getDisk().deleteAllFiles();
        cluster.clearReplicaHistory();
        // Without a snapshot n3 has no replica, so n2 must trust its disk.
        simulation
                .getNetwork()
                .setInterceptor((_, receiverNodeId, message) ->
                        (message instanceof RecoveryRequest && receiverNodeId.equals("n1"))
                                        || message instanceof ChunkResponse
                                ? Interceptor.DROP
                                : 0);

        cluster.getNode("n1").start();
        cluster.getNode("n2").restart(true);
        cluster.getNode("n3").start();
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(cluster.findLeader(0)).isNull();
        simulation.getNetwork().setInterceptor(null);
        cluster.getNode("n2").restart(true);
        cluster.waitUntilRecovered();
        assertThat(cluster.findLeader(0)).isNotNull();
    }
}
