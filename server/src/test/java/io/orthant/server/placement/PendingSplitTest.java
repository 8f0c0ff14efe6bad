package io.orthant.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.placement.PlacementMessages.SplitDirective;
import io.orthant.server.simulated.SimulatedNetwork.Interceptor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PendingSplitTest {
    @Test
    void splitThatTheLeaderNeverStartsDoesNotBlockRepair() {
        PlacementCluster cluster = PlacementCluster.found(1, 7, 0);
        cluster.runFor(10);
        List<String> systemVoters = cluster.getSystemVoters();
        // A directive to the controller's own node would pass no interceptor.
        for (String nodeId : systemVoters) {
            List<String> voters = getVoters(cluster);
            if (voters.contains(nodeId)) {
                String targetId = cluster.getRunningNodeIds().stream()
                        .filter(other -> !voters.contains(other) && !systemVoters.contains(other))
                        .findFirst()
                        .orElseThrow();
                cluster.await(cluster.getAdmin().move(0, nodeId, targetId, Duration.ofMinutes(1)));
            }
        }
        cluster.simulation
                .getNetwork()
                .setInterceptor((_, _, message) -> message instanceof SplitDirective ? Interceptor.DROP : 0);
        CompletableFuture<?> split = cluster.getAdmin(systemVoters.getFirst()).split(1 << 16, Duration.ofMinutes(10));
        String failedId = getVoters(cluster).getFirst();

        cluster.killNode(failedId);
        cluster.runFor(120);

        assertThat(split).isNotDone();
        assertThat(getVoters(cluster)).hasSize(3).doesNotContain(failedId);
    }

    private static List<String> getVoters(PlacementCluster cluster) {
        return cluster.listRanges().getFirst().getVoterNodeIds();
    }
}
