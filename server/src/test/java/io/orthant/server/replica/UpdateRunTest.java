package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.storage.TagKey;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.ViewLease;
import io.orthant.server.replica.range.Write;
import io.orthant.server.simulated.ReplicaData;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shared entries, and the turns of runs and readers. */
class UpdateRunTest extends ReplicaHostFixture {
    private Replica leader;

    @Override
    long getHeapBytes() {
        return 256 << 20;
    }

    @BeforeEach
    void writeFirstUser() {
        addUsers(0, 1);
        simulation.runFor(Duration.ofMillis(500));
        leader = hosts.get("n1").findReplica(0);
    }

    @Test
    void writesThatArriveTogetherShareAnEntryAndKeepTheirOwnOutcomes() {
        long firstIndex = leader.getRaft().getLog().getLastIndex();
        List<CompletableFuture<Outcome>> outcomes = List.of(
                startWrite("p", 5, Kind.ADD, 10, 11),
                startWrite("p", 4, Kind.ADD, 12),
                startWrite("q", 1, Kind.REMOVE, 10),
                startWrite("p", 5, Kind.ADD, 10, 11));

        assertThat(outcomes.stream().map(simulation::awaitResult))
                .containsExactly(Outcome.DONE, Outcome.STALE_SEQUENCE, Outcome.DONE, Outcome.DONE);
        assertThat(leader.getRaft().getLog().getLastIndex()).isEqualTo(firstIndex + 1);
        awaitCount(0, 2, "n1", "n2", "n3");
    }

    @Test
    void aWriteThatPrecedesASplitAppliesBeforeIt() {
        CompletableFuture<Outcome> write = startWrite("p", 1, Kind.ADD, CHUNK_SIZE);
        CompletableFuture<Outcome> split = new CompletableFuture<>();
        leader.proposeSplit(CHUNK_SIZE, split::complete);

        assertThat(simulation.awaitResult(write)).isEqualTo(Outcome.DONE);
        assertThat(simulation.awaitResult(split)).isEqualTo(Outcome.DONE);
        awaitCount(1, 1, "n1");
    }

    @Test
    void aWriteThatIsNotAppendedWhenATransferBeginsIsRefused() {
        long lastIndex = leader.getRaft().getLog().getLastIndex();
        CompletableFuture<Outcome> write = startWrite("p", 1, Kind.ADD, 10);
        leader.transferLeadership("n2");

        assertThat(simulation.awaitResult(write)).isEqualTo(Outcome.BUSY);
        assertThat(leader.getRaft().getLog().getLastIndex()).isEqualTo(lastIndex);
    }

    @Test
    void aRunWaitsForAReaderAndLaterReadersGetItsVersion() {
        ViewLease running = leader.leaseView(0).join();
        CompletableFuture<Outcome> write = startWrite("p", 1, Kind.ADD, 10);
        simulation.waitUntil(() -> leader.getRaft().getCommitIndex() > leader.getAppliedIndex(), TIMEOUT);
        simulation.runFor(Duration.ofMillis(60));
        CompletableFuture<ViewLease> waiting = leader.leaseView(0);
        assertThat(write).isNotDone();
        assertThat(waiting).isNotDone();

        running.close();

        try (ViewLease lease = simulation.awaitResult(waiting)) {
            assertThat(countMembers(lease)).isEqualTo(2);
        }
        assertThat(simulation.awaitResult(write)).isEqualTo(Outcome.DONE);
    }

    @Test
    void aReaderThatNeverEndsDelaysOneRunAndKeepsItsVersion() {
        try (ViewLease stuck = leader.leaseView(0).join()) {
            assertThat(simulation.awaitResult(startWrite("p", 1, Kind.ADD, 10))).isEqualTo(Outcome.DONE);
            assertThat(simulation.awaitResult(startWrite("p", 2, Kind.ADD, 11))).isEqualTo(Outcome.DONE);

            assertThat(countMembers(stuck)).isEqualTo(1);
            assertThat(processes
                            .get("n1")
                            .getEnvironment()
                            .metrics()
                            .counter("orthant.apply.lock.timeouts")
                            .count())
                    .isEqualTo(1);
        }
    }

    @Test
    void aReplicaThatCatchesUpInLongRunsEndsWithTheSameContent() {
        killNode("n3");
        for (int round = 1; round <= 12; round++) {
            List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
            for (String producerId : List.of("p", "q")) {
                UpdateBatch.Builder batch = new UpdateBatch.Builder();
                for (int tag = 0; tag < 1_000; tag++) {
                    Kind kind = (tag + round) % 3 == 0 ? Kind.REMOVE : Kind.ADD;
                    batch.append(kind, "t" + tag, IdSet.of((tag + (long) producerId.hashCode() * round) % 5));
                }
                outcomes.add(startProposal("n1", createUpdate(producerId, round, batch.build())));
            }
            assertThat(outcomes.stream().map(simulation::awaitResult)).containsOnly(Outcome.DONE);
        }

        startNode("n3");
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(ReplicaData.getData(hosts.get("n3").findReplica(0)).computeDigest())
                .isEqualTo(ReplicaData.getData(leader).computeDigest());
    }

    private CompletableFuture<Outcome> startWrite(String producerId, long sequence, Kind kind, long... userIds) {
        UpdateBatch batch =
                new UpdateBatch.Builder().append(kind, "a", IdSet.of(userIds)).build();
        return startProposal("n1", createUpdate(producerId, sequence, batch));
    }

    private static Write createUpdate(String producerId, long sequence, UpdateBatch batch) {
        return new Write(IdInterval.ALL, producerId, sequence, new Operation.Update(batch.getBytes()));
    }

    private static long countMembers(ViewLease lease) {
        return lease.getView().data().readRows(TagKey.of("a")).countRows();
    }
}
