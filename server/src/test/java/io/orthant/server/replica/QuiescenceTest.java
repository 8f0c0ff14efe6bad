package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.raft.RaftMessage;
import io.orthant.server.ExpectedToFail;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.protocol.ReplicaMessages.RaftFrame;
import io.orthant.server.replica.range.RangeDescriptor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Range 0 is idle, and n1 leads it. */
class QuiescenceTest extends ReplicaHostFixture {
    private long term;

    @BeforeEach
    void awaitQuiescence() {
        addUsers(0, 1);
        simulation.runFor(Duration.ofSeconds(1));
        term = getReplica("n1").getRaft().getTerm();
        assertThat(hosts.keySet())
                .allMatch(nodeId -> getReplica(nodeId) == null
                        || getReplica(nodeId).getRaft().isQuiescent());
    }

    @Test
    void idleRangeSendsMessagesOnlyToAdvanceItsClock() {
        AtomicLong messageCount = new AtomicLong();
        simulation.getNetwork().setObserver((_, _, _, message, _) -> {
            if (message instanceof RaftFrame frame) {
                messageCount.addAndGet(frame.envelopes().stream()
                        .filter(envelope -> envelope.rangeId() != RangeDescriptor.SYSTEM_RANGE_ID)
                        .count());
            }
        });

        simulation.runFor(Duration.ofSeconds(60));

        // Heartbeats and their responses would be 2,400.
        assertThat(messageCount).hasValueBetween(1, 150);
        assertThat(getReplica("n1").getView().clockMillis()).isGreaterThan(50_000);
        assertThat(getReplica("n2").getRaft().getTerm()).isEqualTo(term);
    }

    @Test
    void followersReplaceAPausedLeaderWithinTheElectionTimeout() {
        processes.get("n1").pause();
        assertThatNewLeaderIsElected();
    }

    @Test
    void followersReplaceALeaderWhoseReplicaIsDiscarded() {
        hosts.get("n1").discardReplica(getReplica("n1"), "a test");
        assertThatNewLeaderIsElected();
    }

    @Test
    void leaderNoticesAPausedFollower() {
        processes.get("n3").pause();

        simulation.runFor(Duration.ofMillis(600));

        assertThat(getReplica("n1").getStatus().inSyncNodeIds()).containsExactlyInAnyOrder("n1", "n2");
    }

    @Test
    void shortPauseOfTheLeaderCausesNoElection() {
        processes.get("n1").pause();
        simulation.runFor(Duration.ofMillis(500));
        processes.get("n1").resume();
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(getReplica("n2").getRaft().getTerm()).isEqualTo(term);
        assertThat(getReplica("n2").getRaft().isQuiescent()).isTrue();
    }

    @Test
    void lostNoticesCauseNoElection() {
        dropEnvelopes((_, envelope) -> envelope.message() instanceof RaftMessage.Quiesce);
        addUser(0, 7);

        simulation.runFor(Duration.ofSeconds(5));

        assertThat(getReplica("n2").getRaft().getTerm()).isEqualTo(term);
    }

    @Test
    @ExpectedToFail(reason = "the election timeout does not grow", message = "leaders beside the slow link")
    void twoVotersKeepALeaderWhenTheirRoundTripGrows() {
        changeMembers(0, "n1", "n2");
        simulation.runFor(Duration.ofSeconds(3));

        simulation
                .getNetwork()
                .setInterceptor((_, _, _) -> Duration.ofMillis(750).toNanos());
        simulation.runFor(Duration.ofSeconds(60));

        assertThat(List.of(getReplica("n1"), getReplica("n2")))
                .as("leaders beside the slow link")
                .anyMatch(Replica::isLeader);
    }

    private void assertThatNewLeaderIsElected() {
        simulation.runFor(Duration.ofMillis(1400));
        assertThat(getReplica("n2").getLeaderNodeId()).isIn("n2", "n3");
    }

    private Replica getReplica(String nodeId) {
        return hosts.get(nodeId).findReplica(0);
    }
}
