package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.range.Outcome;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The link to n3 carries at most half of the updates, so n3 keeps storing entries and falls further behind. */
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

    /** The updates are smaller here, since a snapshot would let n3 skip its lag once the leader trims the log. */
    @Test
    void moveWaitsForALaggingFollowerOnlyForABoundedTime() {
        simulation.getNetwork().setBandwidth("n1", "n3", 10_000);
        sendUpdates(9, 1_000);
        changeMembers(0, "n1", "n3", "n4");

        // n3 needs over 30 s more to reach the configuration that the first move has committed.
        CompletableFuture<Outcome> secondMove = new CompletableFuture<>();
        hosts.get("n1").findReplica(0).changeMembers(Set.of("n1", "n2", "n4"), secondMove::complete);
        sendUpdates(3, 1_000);
        assertThat(secondMove).isNotDone();

        sendUpdates(6, 1_000);

        assertThat(secondMove).isCompletedWithValue(Outcome.DONE);
    }

    private void sendUpdates(int durationSeconds) {
        sendUpdates(durationSeconds, 4_000);
    }

    private void sendUpdates(int durationSeconds, int updateBytes) {
        for (int step = 0; step < 50 * durationSeconds; step++) {
            startOperation("n1", 0, createLargeUpdate(0, updateBytes));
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
