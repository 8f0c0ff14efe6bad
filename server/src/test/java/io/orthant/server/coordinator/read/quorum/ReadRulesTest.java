package io.orthant.server.coordinator.read.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Configuration;
import io.orthant.raft.Identity;
import io.orthant.raft.Member;
import io.orthant.server.coordinator.read.protocol.Evaluation;
import io.orthant.server.replica.TestMembers;
import io.orthant.server.replica.range.Attestation;
import io.orthant.server.replica.range.RangeDescriptor;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadRulesTest {
    private static final long SPLIT_ID = 1 << 20;
    private static final long GENERATION = 5;
    private static final long TERM = 3;
    private static final long INDEX = 100;
    private static final Configuration MEMBERS = new Configuration(
            GENERATION,
            List.of(
                    TestMembers.createVoter(1, "n1"),
                    TestMembers.createVoter(2, "n2"),
                    TestMembers.createVoter(3, "n3"),
                    new Member(4, "n4", Member.Status.LEARNER, Identity.UNKNOWN)),
            5);
    private static final RangeDescriptor RIGHT = new RangeDescriptor(new IdInterval(SPLIT_ID, Long.MAX_VALUE), MEMBERS);

    private final Evidence evidence = new Evidence();
    private RangeDescriptor descriptor = RIGHT;

    @Test
    void leaderNeedsMajority() {
        addAttestation("n1", 1, TERM, INDEX + 1, GENERATION);
        assertThat(isFresh(TERM)).isFalse();
        addAttestation("n2", 2, TERM - 1, INDEX + 1, GENERATION);
        assertThat(isFresh(TERM)).isTrue();
        assertThat(isFresh(0)).as("the same version on a follower").isFalse();
    }

    @Test
    void laterTermRefutesLeader() {
        addAttestation("n1", 1, TERM, INDEX, GENERATION);
        addAttestation("n2", 2, TERM + 1, INDEX + 1, GENERATION);
        assertThat(isFresh(TERM)).isFalse();
    }

    @Test
    void laterGenerationRefutesLeader() {
        addAttestation("n1", 1, TERM, INDEX, GENERATION);
        addAttestation("n2", 2, TERM, INDEX + 1, GENERATION + 1);
        assertThat(isFresh(TERM)).isFalse();
    }

    @Test
    void followerNeedsMajorityAtOrBelowItsIndex() {
        addAttestation("n1", 1, TERM + 1, INDEX, GENERATION);
        addAttestation("n2", 2, TERM + 1, INDEX + 1, GENERATION);
        assertThat(isFresh(0)).isFalse();
        addAttestation("n3", 3, TERM + 1, INDEX - 1, GENERATION);
        assertThat(isFresh(0)).isTrue();
    }

    @Test
    void supportersOfDifferentRulesDoNotAddUp() {
        addAttestation("n1", 1, TERM, INDEX + 1, GENERATION);
        addAttestation("n2", 2, TERM + 1, INDEX, GENERATION);
        assertThat(isFresh(TERM)).isFalse();
    }

    @Test
    void onlyVotersMatchedByNodeAndReplicaIdCount() {
        addAttestation("n1", 1, TERM, INDEX, GENERATION);
        addAttestation("n1", 1, TERM, INDEX, GENERATION);
        addAttestation("n4", 4, TERM, INDEX, GENERATION);
        addAttestation("n2", 7, TERM, INDEX, GENERATION);
        addAttestation("n5", 3, TERM, INDEX, GENERATION);
        assertThat(isFresh(TERM)).isFalse();
    }

    @Test
    void parentAttestsOnlyUntilItCommitsTheSplit() {
        addAttestation("n1", 1, TERM, INDEX, GENERATION);
        evidence.addReply(
                "n2", List.of(new Attestation(0, 2, TERM, 1, GENERATION, SPLIT_ID - 1, TestMembers.IDENTITY)));
        assertThat(isFresh(0)).isFalse();
        evidence.addReply(
                "n3",
                List.of(new Attestation(0, 3, TERM, INDEX + 9, GENERATION - 1, Long.MAX_VALUE, TestMembers.IDENTITY)));
        assertThat(isFresh(0)).isTrue();
    }

    @Test
    void onlyTheNamedIdentityCounts() {
        addAttestation("n1", 1, TERM, INDEX, GENERATION);
        Identity rebooted = new Identity(TestMembers.IDENTITY.storeId(), 99);
        for (Identity identity : List.of(rebooted, TestMembers.IDENTITY.withStoreId(99))) {
            evidence.addReply(
                    "n2",
                    List.of(new Attestation(RIGHT.getRangeId(), 2, TERM, INDEX, GENERATION, Long.MAX_VALUE, identity)));
        }
        assertThat(isFresh(TERM)).isFalse();
    }

    @Test
    void pendingVoterCountsOnlyTogetherWithAllOthers() {
        Configuration pending = MEMBERS.withMember(MEMBERS.findMember(2).withStatus(Member.Status.PENDING));
        descriptor = new RangeDescriptor(
                RIGHT.interval(), pending.withMember(pending.findMember(3).withStatus(Member.Status.PENDING)));
        addAttestation("n1", 1, TERM, INDEX, GENERATION);
        addAttestation("n2", 2, TERM, INDEX, GENERATION);
        assertThat(isFresh(TERM)).isFalse();
        addAttestation("n3", 3, TERM, INDEX, GENERATION);
        assertThat(isFresh(TERM)).isTrue();
    }

    private void addAttestation(String nodeId, int replicaId, long term, long commitIndex, long generation) {
        evidence.addReply(
                nodeId,
                List.of(new Attestation(
                        RIGHT.getRangeId(),
                        replicaId,
                        term,
                        commitIndex,
                        generation,
                        Long.MAX_VALUE,
                        TestMembers.IDENTITY)));
    }

    private boolean isFresh(long leaderTerm) {
        return ReadRules.isFresh(
                new Evaluation(
                        descriptor,
                        RIGHT.interval(),
                        INDEX,
                        leaderTerm,
                        new long[0],
                        new long[0],
                        List.of(),
                        List.of(),
                        0,
                        0),
                evidence);
    }
}
