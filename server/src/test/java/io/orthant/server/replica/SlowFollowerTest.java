package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The link to n3 carries 100 KB/s of the 200 KB/s of updates, so n3 keeps storing entries and falls further behind. */
class SlowFollowerTest extends AdmissionFixture {
    @Test
    void splitWaitsForALaggingFollowerOnlyForABoundedTime() {
        simulation.getNetwork().setBandwidth("n1", "n3", 100_000);
        sendUpdates(4);
        assertThat(proposeSplit()).isEqualTo(Outcome.BUSY);

        sendUpdates(13);

        assertThat(proposeSplit()).isEqualTo(Outcome.DONE);
        simulation.getNetwork().setBandwidth("n1", "n3", 100_000_000);
        simulation.waitUntil(() -> isInSync(0) && isInSync(1), Duration.ofSeconds(60));
    }

    private void sendUpdates(int durationSeconds) {
        for (int step = 0; step < 50 * durationSeconds; step++) {
            startOperation("n1", 0, createLargeUpdate(0, 4_000));
            simulation.runFor(Duration.ofMillis(20));
        }
    }

    private Outcome proposeSplit() {
        CompletableFuture<Outcome> result = new CompletableFuture<>();
        hosts.get("n1").findReplica(0).proposeSplit(CHUNK_SIZE, result::complete);
        return awaitOutcome(result);
    }

    private boolean isInSync(long rangeId) {
        Replica replica = hosts.get("n1").findReplica(rangeId);
        return replica != null && replica.getStatus().inSyncNodeIds().contains("n3");
    }
}
