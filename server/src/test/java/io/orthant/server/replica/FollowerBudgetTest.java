package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FollowerBudgetTest extends AdmissionFixture {
    private static final long LOW_DISK_BYTES = LARGER_HEAP_BYTES - (1 << 20);

    @Test
    void leaderRefusesBulkWritesWhileAFollowerIsLowOnDiskSpace() {
        addUsers(0, 1);
        getDisk("n2").setFreeBytes(LOW_DISK_BYTES);
        getDisk("n3").setFreeBytes(LOW_DISK_BYTES);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(proposeOnce(createLargeUpdate(0, 200_000))).isEqualTo(Outcome.LOW_DISK);
        assertThat(addUser(0, 1)).isEqualTo(Outcome.DONE);

        getDisk("n2").clearFaults();
        stopNode("n3");
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(proposeOnce(createLargeUpdate(0, 200_000))).isEqualTo(Outcome.DONE);
    }

    @Test
    void followerWithLowDiskSpaceTakesTheBulkEntryThatItsLeaderAdmittedBefore() {
        addUsers(0, 1);
        dropEnvelopes((receiverNodeId, _) -> receiverNodeId.equals("n3"));
        assertThat(proposeOnce(createLargeUpdate(0, 200_000))).isEqualTo(Outcome.DONE);
        getDisk("n3").setFreeBytes(LOW_DISK_BYTES);
        simulation.runFor(Duration.ofSeconds(2));

        stopNode("n2");
        dropEnvelopes((_, _) -> false);
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(proposeOnce(createLargeUpdate(0, 0))).isEqualTo(Outcome.DONE);
    }

    @Test
    void twoLeadersCommitEachOthersLargeEntries() {
        splitLeadersAndStopThirdNode();

        CompletableFuture<Outcome> left = startOperation("n1", 0, createLargeUpdate(0, 3 << 20));
        CompletableFuture<Outcome> right = startOperation("n2", 1, createLargeUpdate(1, 3 << 20));

        assertThat(awaitOutcome(left)).isEqualTo(Outcome.DONE);
        assertThat(awaitOutcome(right)).isEqualTo(Outcome.DONE);
    }

    @Test
    void snapshotWaitsUntilTheDiskHasSpaceForIt() {
        addUsers(0, 10);
        getDisk("n4").setFreeBytes(LARGER_HEAP_BYTES / 4);
        simulation.runFor(Duration.ofSeconds(2));

        hosts.get("n1").findReplica(0).changeMembers(Set.of("n1", "n2", "n4"), _ -> {});
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(hosts.get("n4").findReplica(0)).isNull();

        getDisk("n4").clearFaults();
        awaitCount(0, 10, "n4");
    }
}
