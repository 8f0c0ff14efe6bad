package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamPosition;
import io.orthant.server.ExpectedToFail;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.streams.StreamTable;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StreamLimitTest extends ReplicaHostFixture {
    private long lastSequence;

    /** The streams must not reach the limit of their memory first. */
    @Override
    long getHeapBytes() {
        return 1L << 30;
    }

    @Test
    void refusesOnlyNewStreamsAtTheLimit() {
        assertThat(seekStreams(0, StreamTable.MAX_STREAM_COUNT - 1)).isEqualTo(Outcome.DONE);

        assertThat(seekStreams(StreamTable.MAX_STREAM_COUNT, 2)).isEqualTo(Outcome.PRODUCER_LIMIT);
        assertThat(seekStreams(StreamTable.MAX_STREAM_COUNT, 1)).isEqualTo(Outcome.DONE);
        assertThat(seekStreams(StreamTable.MAX_STREAM_COUNT + 1, 1)).isEqualTo(Outcome.PRODUCER_LIMIT);
        assertThat(seekStreams(0, 1)).isEqualTo(Outcome.DONE);
    }

    @Test
    @ExpectedToFail(reason = "all namespaces share one limit", message = "but was: PRODUCER_LIMIT")
    void streamsOfOneNamespaceLeaveRoomForOthers() {
        seekStreams("0123456789abcdef/", 0, StreamTable.MAX_STREAM_COUNT);

        assertThat(seekStreams("s", 0, 1)).isEqualTo(Outcome.DONE);
    }

    private Outcome seekStreams(int firstIndex, int streamCount) {
        return seekStreams("s", firstIndex, streamCount);
    }

    private Outcome seekStreams(String prefix, int firstIndex, int streamCount) {
        List<StreamChange> seeks = IntStream.range(firstIndex, firstIndex + streamCount)
                .mapToObj(index -> StreamChange.ofSeek(prefix + index, new StreamPosition(1, 10, "")))
                .toList();
        return propose(0, new Write(IdInterval.ALL, "leader", ++lastSequence, new Operation.Ingest(seeks, null)));
    }
}
