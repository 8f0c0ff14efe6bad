package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.placement.policy.SplitPolicy;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.Write;
import io.orthant.server.simulated.ReplicaData;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A range has at most 32,256 direct tiles, and a full chunk takes 6 bytes of a batch. */
class RowLimitTest extends ReplicaHostFixture {
    /** With the default, the memory budget would refuse the batches and truncate the log. */
    @Override
    long getHeapBytes() {
        return 512 << 20;
    }

    @Test
    void refusesBatchesThatTogetherExceedTheRowsOfARange() {
        addUsers(0, 1);
        CompletableFuture<Outcome> first = startProposal("n1", createAddition(IdInterval.ALL, 1, 22_000));
        CompletableFuture<Outcome> second = startProposal("n1", createAddition(IdInterval.ALL, 22_000, 33_000));

        assertThat(simulation.awaitResult(second)).isEqualTo(Outcome.BUSY);
        assertThat(simulation.awaitResult(first)).isEqualTo(Outcome.DONE);
        assertThat(simulation.awaitResult(startProposal("n1", createAddition(IdInterval.ALL, 22_000, 33_000))))
                .isEqualTo(Outcome.BUSY);
        assertThat(addUser(0, 5 * CHUNK_SIZE)).isEqualTo(Outcome.DONE);
        assertThat(hosts.get("n1").findReplica(0).getStatus().storedBytes())
                .isGreaterThan(SplitPolicy.MAX_DEFAULT_RANGE_BYTES);
    }

    @Test
    void replicaDropsTheRowsOfASplitBeforeItAppliesABatchThatNeedsThem() {
        assertThat(propose(0, createAddition(IdInterval.ALL, 1_000, 33_000))).isEqualTo(Outcome.DONE);
        simulation.runFor(Duration.ofSeconds(1));
        // A checkpoint of n3 takes longer than the leader's renumbering.
        getDisk("n3").setSyncLatencyNanos(Duration.ofSeconds(3).toNanos());
        split(1_010);
        IdInterval left = new IdInterval(0, 1_010 * CHUNK_SIZE - 1);

        assertThat(propose(0, createAddition(left, 0, 1_000))).isEqualTo(Outcome.DONE);

        Replica slowReplica = hosts.get("n3").findReplica(0);
        long index = hosts.get("n1").findReplica(0).getAppliedIndex();
        simulation.waitUntil(() -> slowReplica.getAppliedIndex() >= index, TIMEOUT);
        assertThat(ReplicaData.getData(slowReplica).getDictionary().getByteCount())
                .isZero();
        awaitCount(0, 1_010 * CHUNK_SIZE, "n1", "n2", "n3");
    }

    private Write createAddition(IdInterval interval, long fromChunk, long toChunk) {
        IdSet.Builder ids = new IdSet.Builder();
        LongStream.range(fromChunk, toChunk).forEach(ids::addFullChunk);
        UpdateBatch batch = new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, "a", ids.build())
                .build();
        return new Write(interval, "producer", ++sequence, new Operation.Update(batch.getBytes()));
    }
}
