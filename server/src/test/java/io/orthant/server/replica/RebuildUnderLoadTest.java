package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.replica.ReplicaMessages.ChunkRequest;
import io.orthant.server.replica.ReplicaMessages.ChunkResponse;
import io.orthant.server.replica.ReplicaMessages.RaftFrame;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A transfer takes at least 2 s. The leader's log keeps 1 MiB for lagging members, and 2.7 MiB for a transfer. */
class RebuildUnderLoadTest extends AdmissionFixture {
    private final Set<Long> transferIds = new HashSet<>();
    private int refusalCount;

    @Test
    void rebuildEndsAlthoughUpdatesOutgrowTheRetainedLogDuringEachTransfer() {
        startRebuild();

        sendUpdatesUntilInSync(Duration.ofSeconds(20));

        assertThat(isInSync()).isTrue();
        assertThat(transferIds).hasSize(2);
    }

    @Test
    void updatesResumeWhenTheRebuiltNodeFails() {
        startRebuild();
        sendUpdatesUntilRefused();
        assertThat(refusalCount).isPositive();

        stopNode("n3");
        simulation.runFor(Duration.ofMillis(1500));

        assertThat(proposeOnce(createLargeUpdate(0, 100_000))).isEqualTo(Outcome.DONE);
    }

    @Test
    void smallUpdatesContinueWhileLargeOnesAreRefused() {
        startRebuild();
        sendUpdatesUntilRefused();
        assertThat(refusalCount).isPositive();

        assertThat(proposeOnce(createLargeUpdate(0, 1))).isEqualTo(Outcome.DONE);
    }

    @Test
    void memberThatFallsBehindAgainDelaysNoFurtherUpdates() {
        startRebuild();
        sendUpdatesUntilInSync(Duration.ofSeconds(20));
        assertThat(refusalCount).isPositive();
        simulation.runFor(Duration.ofSeconds(2));
        refusalCount = 0;
        transferIds.clear();

        simulation.getNetwork().setInterceptor((_, _, _) -> 0);
        startRebuild();
        sendUpdatesUntilRefused();

        assertThat(refusalCount).isZero();
        assertThat(transferIds).hasSizeGreaterThan(2);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void slowMemberDelaysNoUpdateOfAHealthyMajority() {
        startRebuild();

        sendUpdatesUntilRefused();

        assertThat(refusalCount).isZero();
    }

    private void sendUpdatesUntilRefused() {
        for (int step = 0; step < 400 && refusalCount == 0; step++) {
            sendUpdate();
        }
    }

    private void startRebuild() {
        addUsers(0, 1);
        stopNode("n3");
        getDisk("n3").deleteAllFiles();
        for (int step = 0; step < 40; step++) {
            sendUpdate();
        }
        assertThat(refusalCount).isZero();
        simulation.getNetwork().setInterceptor((senderNodeId, _, message) -> {
            if (message instanceof ChunkRequest request) {
                transferIds.add(request.transferId());
            }
            // The leader learns of an installed snapshot only after its next offer is due.
            if (senderNodeId.equals("n3") && message instanceof RaftFrame) {
                return Duration.ofMillis(250).toNanos();
            }
            return message instanceof ChunkResponse ? Duration.ofSeconds(2).toNanos() : 0;
        });
        startNode("n3");
    }

    private void sendUpdatesUntilInSync(Duration timeout) {
        long deadlineNanos = simulation.getNanoTime() + timeout.toNanos();
        while (!isInSync() && simulation.getNanoTime() < deadlineNanos) {
            sendUpdate();
        }
    }

    /** Sends 2 MB/s. */
    private void sendUpdate() {
        refusalCount += proposeOnce(createLargeUpdate(0, 100_000)) == Outcome.BUSY ? 1 : 0;
        simulation.runFor(Duration.ofMillis(50));
    }

    private boolean isInSync() {
        return hosts.get("n1").findReplica(0).getStatus().inSyncNodeIds().contains("n3");
    }
}
