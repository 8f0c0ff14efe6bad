package io.orthant.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.raft.Member.Status;
import io.orthant.raft.RaftMessage.AppendAccepted;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A vote belongs to the identity that the configuration names, and only log entries transfer it. */
class IdentityTest {
    private final TestGroup group = new TestGroup();

    @Test
    void leaderAdmitsANewIdentityWithTwoEntries() {
        group.elect(1);
        long generation = group.getNode(1).getLog().getLatestConfiguration().generation();
        group.replaceDisk(2);

        group.runTicks(10);

        RaftLog log = group.getNode(1).getLog();
        assertThat(log.getLatestConfiguration().generation()).isEqualTo(generation + 2);
        assertThat(log.getConfigurationAt(log.getLastIndex() - 1).findMember(2))
                .isEqualTo(new Member(
                        2, "n2", Status.PENDING_NEW_STORE, group.getNode(2).getIdentity()));
        assertThat(group.getNode(2).isSettledVoter()).isTrue();
    }

    @Test
    void oldDiskAndLaggingReplicaDoNotElectALeader() {
        Leader leader = group.elect(1);
        List<LogWrite> oldDisk = group.copyDisk(2);
        group.isolatedIds.add(3);
        long index = group.append(leader);
        assertThat(leader.getAcknowledgedIndex()).isEqualTo(index);

        group.rebootFrom(2, oldDisk);
        group.isolatedIds.clear();
        group.isolatedIds.add(1);
        group.runTicks(200);
        assertThat(group.getLeaderIds()).isEmpty();

        group.isolatedIds.clear();
        group.runTicks(60);
        assertThat(group.getLeaderIds()).containsExactly(1);
        assertThat(group.getNode(2).isSettledVoter()).isTrue();
        assertThat(group.getNode(2).getLog().getTerm(index)).isEqualTo(1);
    }

    @Test
    void unnamedIdentityGivesAStaleLeaderNoQuorumAndInfersNoCommit() {
        Leader staleLeader = deposeLeaderAndRollBackVoter();

        long index = group.append(staleLeader);
        group.runTicks(6);

        assertThat(group.getNode(2).getLog().getLastIndex()).isGreaterThanOrEqualTo(index);
        assertThat(group.getNode(2).getCommitIndex()).isLessThan(index);
        assertThat(group.getNode(1).getCommitIndex()).isLessThan(index);
        assertThat(group.getNode(2).isRecovering()).isTrue();
    }

    @Test
    void delayedResponseOfTheNamedIdentityDoesNotVouchForAnother() {
        Leader staleLeader = deposeLeaderAndRollBackVoter();
        long index = group.append(staleLeader);
        group.runTicks(6);

        group.getNode(1).handleMessage(2, new AppendAccepted(1, 1, 1, 0, false, 0, TestGroup.getInitialIdentity(2)));
        group.settle();

        assertThat(group.getNode(1).getCommitIndex()).isLessThan(index);
    }

    @Test
    void pendingVoterFormsNoMajority() {
        Leader leader = group.elect(1);
        group.reboot(2);
        while (!group.getMember(1, 2).isPending()) {
            group.runTicks(1);
        }
        assertThat(leader.isInSync(2)).isFalse();
        group.isolatedIds.add(3);

        assertThat(group.append(leader)).isGreaterThan(group.getNode(1).getCommitIndex());
    }

    @Test
    void rebootedGroupElectsUnanimously() {
        long index = group.append(group.elect(1));
        IntStream.rangeClosed(1, 3).forEach(group::reboot);
        group.isolatedIds.add(3);
        group.runTicks(100);
        assertThat(group.getLeaderIds()).isEmpty();

        group.isolatedIds.clear();
        group.runTicks(60);

        for (int replicaId = 1; replicaId <= 3; replicaId++) {
            assertThat(group.getNode(replicaId).isSettledVoter()).isTrue();
            assertThat(group.getNode(replicaId).getCommitIndex()).isGreaterThan(index);
        }
    }

    @Test
    void rebootedReplicaWithTheNewestLogWins() {
        Leader leader = group.elect(1);
        group.isolatedIds.add(1);
        long index = group.append(leader);
        group.reboot(1);
        group.reboot(2);
        group.isolatedIds.clear();

        group.runTicks(60);

        assertThat(group.getLeaderIds()).containsExactly(1);
        assertThat(group.getNode(3).getCommitIndex()).isGreaterThan(index);
    }

    @Test
    void emptyDiskDoesNotVoteUnanimously() {
        Leader leader = group.elect(1);
        List<LogWrite> oldDisk = group.copyDisk(2);
        group.isolatedIds.add(3);
        group.append(leader);
        group.replaceDisk(1);
        group.rebootFrom(2, oldDisk);
        group.isolatedIds.clear();

        group.runTicks(200);

        assertThat(group.getLeaderIds()).isEmpty();
    }

    @Test
    void twoEmptyDisksStopTheGroup() {
        group.append(group.elect(1));
        group.replaceDisk(1);
        group.replaceDisk(2);

        group.runTicks(200);

        assertThat(group.getLeaderIds()).isEmpty();
    }

    @Test
    void replacedStoreStopsCountingAtOnce() {
        Leader leader = group.elect(1);
        group.isolatedIds.add(3);

        group.getNode(2).replaceStore(77);

        assertThat(group.append(leader)).isGreaterThan(group.getNode(1).getCommitIndex());
        assertThat(group.copyDisk(2).getLast().hardState().storeId()).isEqualTo(77);
    }

    @Test
    void twoVotersReplaceADiskOnlyWhileTheOtherIsNamed() {
        TestGroup pair = new TestGroup(TestGroup.createConfiguration(2, 0));
        long index = pair.append(pair.elect(1));
        pair.replaceDisk(1);
        pair.runTicks(60);
        assertThat(pair.getNode(1).isSettledVoter()).isTrue();
        assertThat(pair.getNode(1).getCommitIndex()).isGreaterThan(index);

        pair.replaceDisk(1);
        pair.reboot(2);
        pair.runTicks(200);
        assertThat(pair.getLeaderIds()).isEmpty();
    }

    @Test
    void rebootedOnlyVoterNeedsItsLearner() {
        TestGroup single = new TestGroup(TestGroup.createConfiguration(1, 1));
        Leader leader = single.elect(1);
        single.stalledDiskIds.add(1);
        single.append(leader);
        single.runTicks(4);
        single.reboot(1);
        single.stalledDiskIds.clear();
        single.isolatedIds.add(2);
        single.runTicks(100);
        assertThat(single.getLeaderIds()).isEmpty();

        single.isolatedIds.clear();
        single.runTicks(60);
        assertThat(single.getNode(1).isSettledVoter()).isTrue();
    }

    @Test
    void onlyVoterWithANewStoreNeverWins() {
        TestGroup single = new TestGroup(TestGroup.createConfiguration(1, 0));
        single.append(single.elect(1));

        single.getNode(1).replaceStore(77);
        single.runTicks(100);

        assertThat(single.getLeaderIds()).isEmpty();
    }

    @Test
    void orderlyStopDemotesTheAbsentVoterUntilTheRebootIsOver() {
        group.elect(1);
        group.isolatedIds.add(3);
        group.getNode(2).setAbsentVoterId(3);
        group.runTicks(40);
        assertThat(group.getMember(2, 3).status()).isEqualTo(Status.DEMOTED);

        group.reboot(2);
        group.runTicks(100);

        assertThat(group.getNode(2).isSettledVoter()).isTrue();
        assertThat(group.getMember(2, 3)).isEqualTo(TestGroup.THREE_VOTERS.findMember(3));
    }

    @Test
    void successorOfAStoppingLeaderKeepsTheDemotion() {
        Leader leader = group.elect(1);
        group.isolatedIds.add(3);
        group.getNode(1).setAbsentVoterId(3);
        group.runTicks(40);

        leader.transferLeadership(2);
        group.runTicks(40);

        assertThat(group.getLeaderIds()).containsExactly(2);
        assertThat(group.getMember(2, 3).status()).isEqualTo(Status.DEMOTED);
    }

    @Test
    void leaderDoesNotDemoteAVoterThatItReaches() {
        group.elect(1);
        group.getNode(2).setAbsentVoterId(3);

        group.runTicks(40);

        assertThat(group.getNode(1).getLog().getLatestConfiguration()).isEqualTo(TestGroup.THREE_VOTERS);
    }

    @Test
    void reportOfAVoterThatHasExitedDemotesNobody() {
        group.elect(1);
        group.getNode(2).setAbsentVoterId(3);
        group.runTicks(10);
        group.isolatedIds.add(2);
        group.runTicks(40);

        group.isolatedIds.add(3);
        group.runTicks(15);

        assertThat(group.getNode(1).getLog().getLatestConfiguration()).isEqualTo(TestGroup.THREE_VOTERS);
    }

    @Test
    void delayedResponseOfTheStoppedVoterDoesNotEndTheDemotion() {
        group.elect(1);
        RaftNode leader = group.getNode(1);
        long index = leader.getCommitIndex();
        RaftMessage delayed = new RaftMessage.AppendAccepted(
                leader.getTerm(), index, index, 0, false, 0, group.getNode(2).getIdentity());
        group.isolatedIds.add(3);
        group.getNode(2).setAbsentVoterId(3);
        group.runTicks(40);
        group.isolatedIds.add(2);

        leader.handleMessage(2, delayed);
        group.runTicks(2);

        assertThat(group.getMember(1, 3).status()).isEqualTo(Status.DEMOTED);
    }

    /** Replica 1 equals a replaced machine that still runs, and has missed the writes of its successor and replica 2. */
    @Test
    void twoVotersBesideADemotedOneAdmitNoEmptyDisk() {
        group.elect(1);
        group.isolatedIds.add(3);
        group.getNode(2).setAbsentVoterId(3);
        group.runTicks(40);
        assertThat(group.getMember(2, 3).status()).isEqualTo(Status.DEMOTED);

        group.replaceDisk(2);
        group.runTicks(200);

        assertThat(group.getLeaderIds()).isEmpty();
    }

    /** Returns replica 1, which replica 3 has replaced. It reaches only replica 2, which has forgotten its vote. */
    private Leader deposeLeaderAndRollBackVoter() {
        Leader staleLeader = group.elect(1);
        List<LogWrite> oldDisk = group.copyDisk(2);
        group.isolatedIds.add(1);
        group.append(group.elect(3));
        group.rebootFrom(2, oldDisk);
        group.isolatedIds.clear();
        group.isolatedIds.add(3);
        return staleLeader;
    }
}
