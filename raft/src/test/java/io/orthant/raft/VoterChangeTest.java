package io.orthant.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.raft.RaftMessage.Append;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One lost disk during a change of voters must not lose a committed entry. */
class VoterChangeTest {
    private static final Configuration WITH_LEARNER = new Configuration(
            1, List.of(new Member(1, "n1", true), new Member(2, "n2", true), new Member(3, "n3", false)), 4);

    private static final Configuration PROMOTED = WITH_LEARNER.withVoter(WITH_LEARNER.findMember(3));
    private static final byte[] NO_COMMAND = new byte[0];

    private final TestGroup group = new TestGroup(WITH_LEARNER);
    private final Leader leader = group.elect(1);

    @Test
    void promotionAndItsNeighborsDoNotCommitWithoutTheOldFollower() {
        group.isolatedIds.add(2);
        long firstIndex = group.append(leader);
        leader.append(PROMOTED, NO_COMMAND);
        group.append(leader);
        group.runTicks(12);
        assertThat(group.getNode(1).getCommitIndex()).isLessThan(firstIndex);
        assertThat(leader.hasLiveQuorum()).isFalse();

        group.isolatedIds.clear();
        group.runTicks(6);
        assertThat(leader.getAcknowledgedIndex()).isEqualTo(firstIndex + 2);
    }

    @Test
    void promotionDoesNotCommitBeforeTheFsyncOfTheLeader() {
        group.stalledDiskIds.add(1);
        long index = leader.append(PROMOTED, NO_COMMAND);
        group.runTicks(6);
        assertThat(group.getNode(1).getCommitIndex()).isLessThan(index);
    }

    /** The entries of such a leader would later outrank those that the two old voters commit in a lower term. */
    @Test
    void uncommittedPromotionElectsNoLeaderWithoutTheOldFollower() {
        group.isolatedIds.add(2);
        leader.append(PROMOTED, NO_COMMAND);
        group.settle();
        group.restart(1, group.copyDisk(1), StateLoss.NONE);
        group.runTicks(100);
        assertThat(group.getLeaderIds()).isEmpty();

        group.isolatedIds.clear();
        group.runTicks(60);
        assertThat(group.getNode(2).getCommitIndex()).isGreaterThan(2);
    }

    @Test
    void uncommittedPromotionSurvivesTheLossOfTheOldFollowersDisk() {
        group.isolatedIds.add(2);
        long index = leader.append(PROMOTED, NO_COMMAND);
        group.settle();
        group.restart(2, List.of(), StateLoss.CERTAIN);
        group.isolatedIds.clear();
        group.runTicks(100);
        assertThat(group.getNode(2).isRecovering()).isFalse();
        assertThat(group.getNode(2).getCommitIndex()).isGreaterThan(index);
    }

    @Test
    void committedPromotionNeedsOnlyOneSurvivorThatKnowsOfTheCommit() {
        long index = leader.append(PROMOTED, NO_COMMAND);
        group.dropFilter = packet ->
                packet.recipientId() == 2 && packet.message() instanceof Append append && append.commitIndex() >= index;
        group.settle();
        assertThat(group.getNode(2).getCommitIndex()).isLessThan(index);

        group.isolatedIds.add(1);
        group.dropFilter = _ -> false;
        group.runTicks(100);
        assertThat(group.getNode(2).getCommitIndex()).isGreaterThan(index);
    }

    @Test
    void voterThatMissedItsRemovalDoesNotWinWithALostDisk() {
        leader.append(PROMOTED, NO_COMMAND);
        group.runTicks(2);
        leader.append(PROMOTED.withoutMember(PROMOTED.findMember(3)), NO_COMMAND);
        long index = group.append(leader);
        group.runTicks(2);
        assertThat(leader.getAcknowledgedIndex()).isEqualTo(index);

        group.restart(1, List.of(), StateLoss.CERTAIN);
        group.isolatedIds.add(2);
        group.runTicks(100);
        assertThat(group.getLeaderIds()).isEmpty();

        group.isolatedIds.clear();
        group.runTicks(100);
        assertThat(group.getLeaderIds()).containsExactly(2);
        assertThat(group.getNode(1).getLog().getTerm(index)).isEqualTo(1);
    }
}
