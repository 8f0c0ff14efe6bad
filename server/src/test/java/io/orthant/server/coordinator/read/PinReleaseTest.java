package io.orthant.server.coordinator.read;

import static io.orthant.server.coordinator.read.ReadCluster.EVERYWHERE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.coordinator.read.export.PinnedRange;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.simulated.SimulatedNetwork.Interceptor;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Under updates, a pin that is left to expire costs a copy of its tags for two minutes. */
class PinReleaseTest {
    private static final int RANGE_COUNT = 4;

    private final ReadCluster cluster = new ReadCluster(1, 4, FanOut.DEFAULT).createRanges(RANGE_COUNT, 1 << 20);
    private final Simulation simulation = cluster.simulation;
    private final QueryCoordinator queries = cluster.getNode("n4").queries();

    @Test
    void aHedgedEvaluatorReleasesItsPin() {
        simulation
                .getNetwork()
                .setInterceptor((sender, _, message) ->
                        sender.equals("n1") && message instanceof Message ? Interceptor.DROP : 0);
        simulation.awaitResult(startListing());
        assertNothingIsPinned();
    }

    @Test
    void aQueryThatIsCancelledAtAnyMomentReleasesItsPins() {
        cluster.nodes.forEach(node -> node.machine().setMaxWorkerDelayNanos(MILLISECONDS.toNanos(5)));
        for (int delayMillis = 0; delayMillis < 40; delayMillis++) {
            CompletableFuture<?> listing = startListing();
            simulation.runFor(Duration.ofMillis(delayMillis));
            listing.cancel(false);
            assertNothingIsPinned();
        }
    }

    @Test
    void aBackupTakesEachVersionOutOfItsPin() {
        List<PinnedRange> ranges = simulation.awaitResult(queries.pinRanges(EVERYWHERE));
        assertThat(countPinnedVersions()).isEqualTo(RANGE_COUNT);
        ranges.forEach(range -> cluster.getNode(range.nodeId())
                .queries()
                .takePinnedVersion(range)
                .release());
        assertNothingIsPinned();
    }

    private CompletableFuture<?> startListing() {
        return queries.listTags("", null, 10, EVERYWHERE);
    }

    private void assertNothingIsPinned() {
        simulation.runFor(Duration.ofMillis(500));
        assertThat(countPinnedVersions()).isZero();
    }

    private double countPinnedVersions() {
        return cluster.nodes.stream()
                .map(node -> node.process().getEnvironment().metrics())
                .mapToDouble(metrics ->
                        metrics.get("orthant.read.pinned.versions").gauge().value())
                .sum();
    }
}
