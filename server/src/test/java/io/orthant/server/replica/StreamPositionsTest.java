package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamPosition;
import io.orthant.client.api.StreamSegment;
import io.orthant.raft.Entry;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.replica.range.Command;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.range.RestoreStep;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.state.RangeState;
import io.orthant.server.replica.streams.PositionMap;
import io.orthant.server.replica.streams.StreamTable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StreamPositionsTest extends ReplicaHostFixture {
    private static final StreamPosition START = new StreamPosition(1, 10, "start");

    @Test
    void cursorOfRelease030BecomesAStreamOfTheFirstRange() {
        StreamSegment expected = new StreamSegment("consumer", 0, CHUNK_SIZE, new StreamPosition(7, 0, "two words"));
        for (String key : List.of("cursor/deleted", "cursor/consumer")) {
            assertThat(proposeOperation(new Operation.PutMetadata(key, "7 two words")))
                    .isEqualTo(Outcome.DONE);
        }
        proposeOperation(new Operation.PutMetadata("cursor/deleted", null));
        split(1);
        simulation.runFor(Duration.ofSeconds(1));
        List.of("n1", "n2", "n3").forEach(this::restartNode);
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(listSegments(0)).containsExactly(expected);
        assertThat(listSegments(CHUNK_SIZE)).isEmpty();
        assertThat(StreamTable.readFrom(Map.of("cursor/consumer", "7 two words"))
                        .listSegments("", IdInterval.ALL))
                .as("the cursor in an image")
                .containsExactly(expected);
    }

    @Test
    void delayedChangesOfAnEarlierEpochHaveNoEffect() {
        StreamChange seek = StreamChange.ofSeek("s", new StreamPosition(2, 10, "moved"));
        StreamPosition advanced = new StreamPosition(2, 20, "advanced");
        proposeChange(StreamChange.ofSeek("s", START));
        proposeChange(seek);

        proposeChange(createAdvance(new StreamPosition(1, 30, "late")));
        proposeChange(createAdvance(advanced));
        proposeChange(seek);
        proposeChange(StreamChange.ofDelete("s", 1));

        assertThat(listSegments(0)).containsExactly(new StreamSegment("s", 0, null, advanced));
    }

    @Test
    void digestCoversThePositions() {
        RangeDescriptor descriptor = hosts.get("n1").findReplica(0).getDescriptor();
        RangeImage empty = RangeImage.createEmpty(descriptor);
        Map<String, String> metadata = StreamTable.EMPTY
                .withChanges(List.of(StreamChange.ofSeek("s", START)), IdInterval.ALL)
                .writeTo(Map.of(), IdInterval.ALL);

        assertThat(computeDigest(new RangeImage(0, 0, descriptor, 0, List.of(), metadata, List.of())))
                .isNotEqualTo(computeDigest(empty));
    }

    @Test
    void fullBudgetRefusesOnlyNewStreams() {
        StreamPosition large = new StreamPosition(1, 10, "x".repeat(512));
        proposeChange(StreamChange.ofSeek("s", START));
        // 8,000 of these take 9 MB, and the budget of a small heap is 8 MiB.
        assertThat(proposeOperation(new Operation.Ingest(createSeeks(8000, large), null)))
                .isEqualTo(Outcome.PRODUCER_LIMIT);
        List<StreamChange> seeks = createSeeks(8000, large);
        fillBudget(seeks);

        assertThat(proposeChange(StreamChange.ofSeek("new-stream", large))).isEqualTo(Outcome.PRODUCER_LIMIT);
        assertThat(proposeChange(createAdvance(new StreamPosition(1, 20, large.metadata()))))
                .isEqualTo(Outcome.DONE);

        proposeOperation(new Operation.Ingest(
                seeks.stream()
                        .map(seek -> StreamChange.ofDelete(seek.stream(), 1))
                        .toList(),
                null));
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(proposeChange(StreamChange.ofSeek("new-stream", large))).isEqualTo(Outcome.DONE);
    }

    @Test
    void budgetThatSmallStreamsHaveFilledRefusesASmallOne() {
        proposeChange(StreamChange.ofSeek("s", START));
        // Small streams alone would reach StreamTable.MAX_STREAM_COUNT first.
        assertThat(proposeOperation(new Operation.Ingest(
                        createSeeks(6000, new StreamPosition(1, 10, "x".repeat(512))), null)))
                .isEqualTo(Outcome.DONE);
        fillBudget(IntStream.range(0, 30_000)
                .mapToObj(index -> StreamChange.ofSeek("small-" + index, START))
                .toList());

        assertThat(proposeChange(StreamChange.ofSeek("small-stream", START))).isEqualTo(Outcome.PRODUCER_LIMIT);
        assertThat(listSegments(0)).hasSizeBetween(7000, StreamTable.MAX_STREAM_COUNT - 1);
        assertThat(proposeChange(createAdvance(new StreamPosition(1, 20, "advanced"))))
                .isEqualTo(Outcome.DONE);
    }

    @Test
    void metadataOfExistingStreamsCountsAgainstTheBudget() {
        proposeOperation(new Operation.Ingest(createSeeks(8000, START), null));
        StreamPosition large = new StreamPosition(2, 10, "x".repeat(509) + "€");

        assertThat(proposeOperation(new Operation.Ingest(createSeeks(8000, large), null)))
                .isEqualTo(Outcome.PRODUCER_LIMIT);
        assertThat(proposeOperation(new Operation.Ingest(createSeeks(1000, large), null)))
                .isEqualTo(Outcome.DONE);
    }

    /** Logs of release 0.4.0 hold such entries. */
    @Test
    void overlappingReadsInTheLogReturnEachStreamOnce() {
        StreamTable table = StreamTable.EMPTY.withChanges(createSeeks(20, START), IdInterval.ALL);
        List<StreamChange> reads = Stream.of("large-1", "l", "large-19", "large", "m")
                .map(StreamChange::ofRead)
                .toList();

        assertThat(table.listResults(reads, IdInterval.ALL)).hasSize(20).doesNotHaveDuplicates();
    }

    @Test
    void cursorDoesNotRefuseARestoreInALogOfFormat3() {
        RangeState state = new RangeState(
                RangeImage.createEmpty(hosts.get("n1").findReplica(0).getDescriptor()),
                RangeStore.create(processes.get("n1").getEnvironment().nativeHeap(), IdInterval.ALL));
        UpdateBatch users = new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, "a", IdSet.of(1, 2))
                .build();
        RecordCodec codec = new RecordCodec(Command.TYPES);

        for (Operation operation : List.of(
                new Operation.PutMetadata("cursor/consumer-0", "1 0"),
                new Operation.Restore(1, new RestoreStep.Claim()),
                new Operation.Restore(1, new RestoreStep.Close(7)),
                new Operation.Restore(1, new RestoreStep.Load(users.getBytes())),
                new Operation.Restore(1, new RestoreStep.Open(1)))) {
            Write write = new Write(IdInterval.ALL, "producer", ++sequence, operation);
            Entry entry = new Entry(1, null, codec.encode(new Command.Format3.ApplyWrite(write, 0, 100)));
            state.apply(entry, RangeState.decodeCommand(entry));
        }

        assertThat(state.getStore().countPairs(TagSet.ofName("a"))).isEqualTo(2);
        state.getStore().close();
    }

    private void fillBudget(List<StreamChange> seeks) {
        for (List<StreamChange> part :
                seeks.stream().gather(Gatherers.windowFixed(100)).toList()) {
            if (proposeOperation(new Operation.Ingest(part, null)) != Outcome.DONE) {
                part.forEach(this::proposeChange);
                break;
            }
        }
        simulation.runFor(Duration.ofSeconds(3));
    }

    private static List<StreamChange> createSeeks(int streamCount, StreamPosition position) {
        return IntStream.range(0, streamCount)
                .mapToObj(index -> StreamChange.ofSeek("large-" + index, position))
                .toList();
    }

    private long computeDigest(RangeImage image) {
        RangeState state = new RangeState(
                image, RangeStore.create(processes.get("n1").getEnvironment().nativeHeap(), IdInterval.ALL));
        RangeState.Result.DigestDue due = (RangeState.Result.DigestDue)
                state.apply(new Entry(1, null, new byte[0]), new Command.CompareDigests());
        long digest = due.computeDigest();
        due.version().release();
        state.getStore().close();
        return digest;
    }

    private static StreamChange createAdvance(StreamPosition next) {
        return PositionMap.of(IdInterval.ALL, START).createAdvance("s", IdInterval.ALL, next);
    }

    private Outcome proposeChange(StreamChange change) {
        return proposeOperation(new Operation.Ingest(List.of(change), null));
    }

    private Outcome proposeOperation(Operation operation) {
        Outcome outcome = propose(0, new Write(IdInterval.ALL, "leader", ++sequence, operation));
        simulation.runFor(Duration.ofMillis(200));
        return outcome;
    }

    private List<StreamSegment> listSegments(long userId) {
        return hosts.get("n2").findReplicaContaining(userId).getView().streams().listSegments("", IdInterval.ALL);
    }
}
