package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.raft.Identity;
import io.orthant.raft.Member;
import io.orthant.raft.RaftMessage;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.protocol.ReplicaMessages.SnapshotOffer;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.simulated.SimulatedDisk;
import io.orthant.server.simulated.SimulatedNetwork.Interceptor;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The identities of replicas that a snapshot or a split creates, and the states of a voter that leaves. */
class VoterIdentityTest extends ReplicaHostFixture {
    @Test
    void replicaThatIsRebuiltFromALaggingOneDoesNotCount() {
        addUsers(0, 1000);
        awaitCount(0, 1000, "n3");
        killNode("n3");
        assertThat(addUser(0, 1000)).isEqualTo(Outcome.DONE);
        killNode("n1");
        damageSegmentFiles("n2");
        startNode("n3");

        simulation.waitUntil(() -> hosts.get("n2").findReplica(0) != null, TIMEOUT);
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(hosts.get("n3").findReplica(0).getLeaderNodeId()).isNull();
        startNode("n1");
        awaitCount(0, 1001, "n1", "n2", "n3");
    }

    @Test
    void rightHalfTakesTheStoreIdOfItsRebuiltParent() {
        addUsers(0, 1000);
        damageSegmentFiles("n2");
        awaitCount(0, 1000, "n2");
        simulation.runFor(Duration.ofSeconds(2));

        split(1);
        simulation.waitUntil(() -> hosts.get("n2").findReplica(1) != null, TIMEOUT);

        Replica rightHalf = hosts.get("n2").findReplica(1);
        assertThat(rightHalf.getRaft().getIdentity())
                .isNotEqualTo(hosts.get("n2").getStore().getIdentity());
        assertThat(rightHalf.getRaft().isSettledVoter()).isTrue();
    }

    @Test
    void rangeInsideAMissedSplitTakesTheStoreIdOfItsRebuiltAncestor() {
        addUsers(0, 1000);
        damageSegmentFiles("n2");
        awaitCount(0, 1000, "n2");
        simulation.runFor(Duration.ofSeconds(2));
        Identity identity = hosts.get("n2").findReplica(0).getRaft().getIdentity();
        killNode("n2");
        simulation.runFor(Duration.ofSeconds(1));
        split(2);
        split(1);
        addUsers(0, 3000);
        simulation
                .getNetwork()
                .setInterceptor((_, _, message) -> message instanceof SnapshotOffer offer
                                && offer.image().descriptor().getRangeId() == 1
                        ? Interceptor.DROP
                        : 0);

        startNode("n2");
        simulation.waitUntil(() -> hosts.get("n2").findReplica(2) != null, TIMEOUT);

        assertThat(hosts.get("n2").findReplica(1).isPreSplit()).isTrue();
        assertThat(hosts.get("n2").findReplica(2).getRaft().getIdentity()).isEqualTo(identity);
    }

    @Test
    void thirdVoterLeavesThroughThePendingState() {
        Set<List<Member.Status>> sentStatuses = new LinkedHashSet<>();
        dropEnvelopes((receiverNodeId, envelope) -> {
            if (receiverNodeId.equals("n2")
                    && envelope.rangeId() == 0
                    && envelope.message() instanceof RaftMessage.Append append) {
                append.entries().stream()
                        .map(entry -> entry.configuration())
                        .filter(Objects::nonNull)
                        .forEach(configuration -> sentStatuses.add(configuration.members().stream()
                                .map(Member::status)
                                .toList()));
            }
            return false;
        });

        changeMembers(0, "n1", "n2");

        assertThat(sentStatuses)
                .containsExactly(
                        List.of(Member.Status.SETTLED, Member.Status.SETTLED, Member.Status.PENDING),
                        List.of(Member.Status.SETTLED, Member.Status.SETTLED));
    }

    /** The machine does not reboot, so only the store ID of the replica can change. */
    private void damageSegmentFiles(String nodeId) {
        killNode(nodeId);
        SimulatedDisk disk = getDisk(nodeId);
        disk.listFiles().stream().filter(name -> name.startsWith("segment-")).forEach(disk::flipBit);
        startNode(nodeId);
    }
}
