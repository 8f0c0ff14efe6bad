package io.orthant.server.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.placement.cluster.PlacementMessages.SplitDirective;
import io.orthant.server.replica.protocol.ReplicaMessages.LimitReport;
import io.orthant.server.replica.range.DiskLevel;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Write;
import io.orthant.server.simulated.SimulatedNetwork.Interceptor;
import io.orthant.server.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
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

    @Test
    void splitThatALimitRefusesNamesTheLimit() {
        PlacementCluster cluster = createClusterAtTheProducerLimit(Duration.ofMinutes(10));

        assertThatThrownBy(() -> cluster.await(cluster.getAdmin().split(1 << 16, Duration.ofSeconds(10))))
                .hasMessageContaining("limit of producers");
    }

    @Test
    void splitWaitsForALimitThatEndsWithinSeconds() {
        PlacementCluster cluster = createClusterAtTheProducerLimit(Duration.ofMillis(1500));

        cluster.await(cluster.getAdmin().split(1 << 16, Duration.ofSeconds(10)));

        assertThat(cluster.listRanges()).hasSize(2);
    }

    @Test
    void importStopsWaitingForASplitThatALimitRefuses() {
        PlacementCluster cluster = createClusterAtTheProducerLimit(Duration.ofMinutes(10));

        CompletableFuture<?> preparation =
                cluster.getAdmin().prepareImport(new IdInterval(0, (1 << 24) - 1), 1L << 30, 1);
        cluster.runFor(10);

        assertThat(preparation).isCompleted();
        assertThat(cluster.listRanges()).hasSize(1);
    }

    /** A follower of range 0 reports for {@code duration} that it has no space for a copy of the range's producer table. */
    private static PlacementCluster createClusterAtTheProducerLimit(Duration duration) {
        PlacementCluster cluster = PlacementCluster.found(1, 3, 0);
        cluster.runFor(10);
        LocalReplica leader = cluster.streamLeaders()
                .filter(replica -> replica.getDescriptor().getRangeId() == 0)
                .findFirst()
                .orElseThrow();
        Operation update = new Operation.Update(new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, "tag", IdSet.of(1))
                .build()
                .getBytes());
        // A smaller table never keeps a range from splitting.
        for (int index = 0; index < 1_000; index++) {
            leader.proposeWrite(
                    new Write(leader.getDescriptor().interval(), index + "x".repeat(60), 1, update), (_, _) -> {});
        }
        cluster.runFor(2);
        String leaderNodeId =
                Objects.requireNonNull(cluster.listRanges().getFirst().leaderNodeId());
        PlacementCluster.TestNode follower = cluster.getNode(leaderNodeId.equals("n1") ? "n2" : "n1");
        LimitReport report = new LimitReport(DiskLevel.AMPLE, 200, Long.MAX_VALUE, Long.MAX_VALUE, 1, null, false);
        long endNanos = cluster.simulation.getNanoTime() + duration.toNanos();
        follower.process().getEnvironment().loop().repeat(Duration.ofMillis(100).toNanos(), () -> {
            if (cluster.simulation.getNanoTime() < endNanos) {
                follower.process().getTransport().send(leaderNodeId, Transport.Lane.INTERACTIVE, report);
            }
        });
        cluster.runFor(1);
        return cluster;
    }

    private static List<String> getVoters(PlacementCluster cluster) {
        return cluster.listRanges().getFirst().getVoterNodeIds();
    }
}
