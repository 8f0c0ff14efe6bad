package io.orthant.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.replica.protocol.ReplicaMessages.SnapshotOffer;
import io.orthant.server.simulated.SimulatedNetwork.Interceptor;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The check behind {@code /readyz/voters}, and {@code safe-to-stop}, after a restart of n2 in a cluster of three. */
class VoterReadinessTest {
    private final PlacementCluster cluster = PlacementCluster.found(1, 3, 0);

    @BeforeEach
    void waitForReplication() {
        cluster.runFor(3);
    }

    @Test
    void restartedNodeVotesAlsoWhileAnotherIsDown() {
        cluster.killNode("n1");
        cluster.killNode("n2");
        cluster.restartNode("n2");
        cluster.runFor(5);

        assertThat(listRangesWithoutVote()).isEmpty();
    }

    @Test
    void rebootedNodeIsReadyButDoesNotVoteUntilTheThirdReturns() {
        cluster.killNode("n1");
        cluster.getNode("n2").machine().cutPower();
        cluster.restartNode("n2");
        cluster.runFor(10);
        assertThat(cluster.getView("n2").isReady()).isTrue();
        assertThat(listRangesWithoutVote()).containsExactlyInAnyOrder(-1L, 0L);

        cluster.restartNode("n1");

        cluster.waitUntil(() -> listRangesWithoutVote().isEmpty());
    }

    @Test
    void emptyNodeDoesNotVoteUntilItHasItsReplicas() {
        cluster.killNode("n2");
        cluster.getNode("n2").machine().getDisk().deleteAllFiles();
        cluster.simulation
                .getNetwork()
                .setInterceptor((_, _, message) -> message instanceof SnapshotOffer ? Interceptor.DROP : 0);
        cluster.restartNode("n2");
        cluster.runFor(10);
        assertThat(cluster.getView("n2").isReady()).isTrue();
        assertThat(listRangesWithoutVote()).containsExactlyInAnyOrder(-1L, 0L);
        assertThat(isSafeToStop("n1")).isFalse();

        cluster.simulation.getNetwork().setInterceptor(null);

        cluster.waitUntil(() -> listRangesWithoutVote().isEmpty());
        cluster.waitUntil(() -> isSafeToStop("n1"));
    }

    /** The rollout stops the next node in the very moment at which the check passes. */
    @Test
    void rolloutOfRebootsKeepsEveryRangeWritable() {
        List<String> nodeIds = List.of("n0", "n1", "n2", "n0", "n1", "n2");
        for (int index = 0; index < nodeIds.size(); index++) {
            String nodeId = nodeIds.get(index);
            cluster.getNode(nodeId).machine().cutPower();
            cluster.runFor(3);
            assertThat(cluster.await(cluster.addUsers("a", new long[] {index}))).hasSize(1);
            cluster.restartNode(nodeId);
            ClusterView view = cluster.getView(nodeId);
            while (!view.isReady()
                    || !cluster.await(view.listRangesWithoutVote()).isEmpty()) {
                cluster.simulation.runFor(Duration.ofMillis(1));
            }
        }
    }

    private boolean isSafeToStop(String nodeId) {
        return cluster.await(cluster.getAdmin("n0").checkSafeToStop(nodeId)).isSafe();
    }

    private List<Long> listRangesWithoutVote() {
        return cluster.await(cluster.getView("n2").listRangesWithoutVote());
    }
}
