package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagKey;
import io.orthant.raft.Entry;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.replica.range.Command;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.state.RangeState;
import io.orthant.server.simulated.ReplicaData;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A right half keeps only the tags in which it has members, and those that it adds to later. */
class SparseSplitTest extends AdmissionFixture {
    @Test
    void aRightHalfOmitsItsEmptyTagsOnEveryReplicaAndOwnsTheSameAfterARestart() {
        UpdateBatch batch = new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, "both", IdSet.of(1, CHUNK_SIZE))
                .append(UpdateBatch.Kind.ADD, "empty", IdSet.EMPTY)
                .append(UpdateBatch.Kind.ADD, "left", IdSet.of(1))
                .append(UpdateBatch.Kind.ADD, "stamped", IdSet.of(1))
                .build();
        assertThat(proposeOnce(new Operation.Update(batch.getBytes()))).isEqualTo(Outcome.DONE);
        split(1);
        UpdateBatch stamp = new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, "stamped", IdSet.EMPTY)
                .build();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(awaitOutcome(startOperation("n1", 1, new Operation.Update(stamp.getBytes()))))
                .isEqualTo(Outcome.DONE);
        simulation.runFor(Duration.ofSeconds(20));
        stopNode("n3");
        startNode("n3");
        simulation.runFor(Duration.ofSeconds(5));

        for (String nodeId : List.of("n1", "n2", "n3")) {
            RangeVersion right = ReplicaData.getData(hosts.get(nodeId).findReplica(1));
            assertThat(right.listTags("", null, 10)).containsExactly("both", "stamped");
            assertThat(right.ownsTag(TagKey.of("both"))).isFalse();
            assertThat(right.ownsTag(TagKey.of("stamped"))).isTrue();
            assertThat(ReplicaData.getData(hosts.get(nodeId).findReplica(0)).listTags("", null, 10))
                    .containsExactly("both", "empty", "left", "stamped");
        }
    }

    @Test
    void aSplitOfAnEarlierReleaseKeepsAllTags() {
        byte[] payload = new RecordCodec(Command.TYPES).encode(new Command.Format3.Split(CHUNK_SIZE));

        assertThat(RangeState.decodeCommand(new Entry(1, null, payload)))
                .isEqualTo(new Command.Split(CHUNK_SIZE, false));
    }
}
