package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.ids.UpdateBatch;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A leader of commit 69a9d54 appends each write to its log, and leaves the detection of duplicates to the state machine. */
class LegacyLeaderTest extends ReplicaHostFixture {
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void repetitionOfAnImportUnderALegacyLeaderDoesNotApplyAgain() {
        Operation add = createWrite(IdInterval.ALL, 0, UpdateBatch.Kind.ADD, 7).operation();
        long laneSequence = ImportLanes.toLaneSequence(1, 0);
        assertThat(propose(0, new Write(IdInterval.ALL, ImportLanes.toLaneProducerId("loader", 0), laneSequence, add)))
                .isEqualTo(Outcome.DONE);
        assertThat(propose(0, createWrite(IdInterval.ALL, 1, UpdateBatch.Kind.REMOVE, 7)))
                .isEqualTo(Outcome.DONE);
        Replica leader = hosts.values().stream()
                .map(host -> (Replica) host.findReplica(0))
                .filter(replica -> replica.isLeader())
                .findFirst()
                .orElseThrow();

        Write repetition = new Write(IdInterval.ALL, "loader/import-0", laneSequence, add);
        leader.getRaft()
                .getLeaderRole()
                .append(null, RangeState.encodeCommand(new Command.ApplyWrite(repetition, 0, 1_000)));
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(Evaluator.getForCurrentThread().count(PLAN, leader.getView().data(), IdInterval.ALL))
                .as("users after the repetition")
                .isZero();
    }
}
