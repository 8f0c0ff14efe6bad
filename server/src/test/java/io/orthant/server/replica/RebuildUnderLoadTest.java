package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.replica.protocol.ReplicaMessages.ChunkRequest;
import io.orthant.server.replica.protocol.ReplicaMessages.ChunkResponse;
import io.orthant.server.replica.protocol.ReplicaMessages.RaftFrame;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.simulated.SimulatedNetwork;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A transfer takes at least 2 s. The leader's log keeps 1 MiB for lagging members, and may spill 16 MiB for one that it rebuilds. */
class RebuildUnderLoadTest extends AdmissionFixture {
    private final Set<Long> transferIds = new HashSet<>();
    private int refusalCount;

    @Test
    void rebuildEndsAlthoughUpdatesOutgrowTheRetainedLogDuringEachTransfer() {
        startRebuild();

        sendUpdatesUntilInSync(Duration.ofSeconds(20));

        assertThat(isInSync()).isTrue();
        assertThat(transferIds).hasSize(1);
        assertThat(refusalCount).isZero();
        assertSpillIsReleased();
    }

    @Test
    void updatesContinueWhenTheRebuiltNodeFails() {
        startRebuild();
        sendUpdatesUntilSpilled();

        stopNode("n3");
        sendUpdates(40);

        assertThat(refusalCount).isZero();
        simulation.runFor(Duration.ofSeconds(30));
        assertSpillIsReleased();
    }

    @Test
    void memberThatFallsBehindAgainDelaysNoFurtherUpdates() {
        startRebuild();
        sendUpdatesUntilInSync(Duration.ofSeconds(20));
        simulation.runFor(Duration.ofSeconds(2));

        simulation.getNetwork().setInterceptor((_, _, _) -> 0);
        startRebuild();
        simulation.runFor(Duration.ofSeconds(1));
        sendUpdatesUntilInSync(Duration.ofSeconds(20));

        assertThat(isInSync()).isTrue();
        assertThat(refusalCount).isZero();
        assertThat(transferIds).hasSize(2);
    }

    @Test
    void slowMemberDelaysNoUpdateOfAHealthyMajority() {
        startRebuild();

        sendUpdates(400);

        assertThat(refusalCount).isZero();
    }

    @Test
    void memberThatStaysSlowerThanTheUpdatesDelaysNoneAndTakesBoundedDiskSpace() {
        startRebuild();
        simulation.getNetwork().setBandwidth("n1", "n3", 1_000_000);
        long maxSpilledMib = 0;
        for (int step = 0; step < 800; step++) {
            sendUpdate();
            maxSpilledMib = Math.max(maxSpilledMib, getSpilledMib());
        }

        assertThat(refusalCount).isZero();
        assertThat(transferIds).hasSizeGreaterThan(1);
        // A file has the entries of one checkpoint, 2 MiB, and is kept until the member has all of them.
        assertThat(maxSpilledMib).isBetween(12L, 18L);
    }

    @Test
    void catchUpFromSpilledEntriesSurvivesLostMessages() {
        startRebuild();
        sendUpdatesUntilSpilled();
        simulation.getNetwork().setFaults(new SimulatedNetwork.Faults(0.1, 0.1, 0.1, 100_000_000));

        simulation.waitUntil(this::isInSync, TIMEOUT);

        assertThat(transferIds).hasSize(1);
    }

    @Test
    void leaderWithALowDiskSpillsNothing() {
        startRebuild();
        sendUpdatesUntilSpilled();

        getDisk("n1").setFreeBytes(LARGER_HEAP_BYTES / 2);
        simulation.runFor(Duration.ofMillis(1500));

        assertThat(getSpilledMib()).isZero();
        // A node with a low disk gives up its leadership if another replica is in sync.
        simulation.waitUntil(() -> isInSyncWith("n1") || isInSyncWith("n2"), TIMEOUT);
    }

    @Test
    void spilledEntriesLeaveAsMuchSpareDiskSpaceAsTheyTake() {
        startRebuild();
        simulation.getNetwork().setBandwidth("n1", "n3", 1_000_000);
        long maxSpilledMib = 0;
        for (int step = 0; step < 400; step++) {
            // Bulk writes need as much free space as the heap has, so 20 MiB are spare.
            getDisk("n1")
                    .setFreeBytes(LARGER_HEAP_BYTES + (20 << 20) - getDisk("n1").getOpenDeletedBytes());
            sendUpdate();
            maxSpilledMib = Math.max(maxSpilledMib, getSpilledMib());
        }

        assertThat(refusalCount).isZero();
        // The free space is read once a second, in which 2 MB arrive.
        assertThat(maxSpilledMib).isBetween(6L, 12L);
    }

    private long getSpilledMib() {
        return getDisk("n1").getOpenDeletedBytes() >> 20;
    }

    private void assertSpillIsReleased() {
        simulation.runFor(Duration.ofSeconds(12));
        assertThat(getSpilledMib()).isZero();
    }

    private void sendUpdatesUntilSpilled() {
        for (int step = 0; step < 40 && getSpilledMib() == 0; step++) {
            sendUpdate();
        }
        assertThat(getSpilledMib()).isPositive();
    }

    private void sendUpdates(int updateCount) {
        for (int step = 0; step < updateCount; step++) {
            sendUpdate();
        }
    }

    private void startRebuild() {
        addUsers(0, 1);
        stopNode("n3");
        getDisk("n3").deleteAllFiles();
        sendUpdates(40);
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
        return isInSyncWith("n1");
    }

    private boolean isInSyncWith(String leaderNodeId) {
        return hosts.get(leaderNodeId)
                .findReplica(0)
                .getStatus()
                .inSyncNodeIds()
                .contains("n3");
    }
}
