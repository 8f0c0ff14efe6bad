package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.protocol.ReplicaMessages.ChunkResponse;
import io.orthant.server.replica.protocol.ReplicaMessages.SnapshotOffer;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.Write;
import io.orthant.server.simulated.SimulatedNetwork;
import io.orthant.server.transport.Transport.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlowLinkTest extends AdmissionFixture {
    /** 25 Mbit/s for each connection. */
    private static final long NANOS_PER_BYTE = 320;

    private record Connection(String senderNodeId, String receiverNodeId, Lane lane) {}

    private final List<Record> sentMessages = new ArrayList<>();
    private long delayNanos;

    @Override
    long getHeapBytes(String nodeId) {
        return 256 << 20;
    }

    @Test
    void leadersSendEachOtherLargeEntriesWithoutAnElection() {
        splitLeadersAndStopThirdNode();
        List<Long> terms = listTerms();
        limitBandwidth();

        CompletableFuture<Outcome> left = startOperation("n1", 0, createLargeUpdate(0, 8 << 20));
        CompletableFuture<Outcome> right = startOperation("n2", 1, createLargeUpdate(1, 8 << 20));

        assertThat(awaitOutcome(left)).isEqualTo(Outcome.DONE);
        assertThat(awaitOutcome(right)).isEqualTo(Outcome.DONE);
        assertThat(listTerms()).isEqualTo(terms);
    }

    @Test
    void largeImageIsOfferedOnceWhileItsFilesAreFetched() {
        long[] userIds = new SplittableRandom(1)
                .longs(500_000, 0, Long.MAX_VALUE)
                .sorted()
                .toArray();
        assertThat(propose(0, createWrite(IdInterval.ALL, ++sequence, UpdateBatch.Kind.ADD, userIds)))
                .isEqualTo(Outcome.DONE);
        hosts.get("n1").findReplica(0).getApplier().runExclusively(state -> {
            for (int index = 0; index < 5_000; index++) {
                state.getProducers().recordSequence("%0230d".formatted(index), 1, Write.MAX_PRODUCER_COUNT);
            }
        });
        limitBandwidth();

        hosts.get("n1").findReplica(0).changeMembers(Set.of("n1", "n2", "n4"), _ -> {});
        simulation.runFor(Duration.ofSeconds(4));

        assertThat(hosts.get("n4").findReplica(0)).isNotNull();
        assertThat(sentMessages).filteredOn(ChunkResponse.class::isInstance).hasSizeGreaterThan(2);
        assertThat(sentMessages.stream().filter(SnapshotOffer.class::isInstance).count())
                .isBetween(1L, 2L);
    }

    @Test
    void concurrentTransfersFetchEachChunkOnce() {
        long rangeChunkCount = 1L << 40;
        for (int index = 3; index > 0; index--) {
            split(index * rangeChunkCount);
        }
        for (int index = 0; index < 4; index++) {
            long rangeId = index * rangeChunkCount;
            IdInterval interval =
                    hosts.get("n1").findReplica(rangeId).getDescriptor().interval();
            long[] userIds = new SplittableRandom(1)
                    .longs(600_000, interval.firstId(), interval.lastId())
                    .sorted()
                    .toArray();
            assertThat(propose(rangeId, createWrite(interval, ++sequence, UpdateBatch.Kind.ADD, userIds)))
                    .isEqualTo(Outcome.DONE);
        }
        limitBandwidth();

        List<Replica> replicas = hosts.get("n1").getReplicas().stream()
                .filter(replica -> replica.getRangeId() >= 0)
                .toList();
        replicas.forEach(replica -> replica.changeMembers(Set.of("n1", "n2", "n4"), _ -> {}));
        simulation.runFor(Duration.ofSeconds(9));

        assertThat(hosts.get("n4").getReplicas()).hasSameSizeAs(replicas);
        assertThat(sentMessages.stream()
                        .flatMap(message -> message instanceof ChunkResponse chunk && chunk.bytes() != null
                                ? Stream.of(chunk.fileName() + "@" + chunk.offset())
                                : Stream.empty()))
                .hasSizeGreaterThan(12)
                .doesNotHaveDuplicates();
    }

    private List<Long> listTerms() {
        return hosts.values().stream()
                .flatMap(host -> host.getReplicas().stream())
                .filter(replica -> replica.getRangeId() >= 0)
                .map(replica -> replica.getRaft().getTerm())
                .toList();
    }

    private void limitBandwidth() {
        Map<Connection, Long> endNanosByConnection = new HashMap<>();
        SimulatedNetwork network = simulation.getNetwork();
        network.setObserver((senderNodeId, receiverNodeId, lane, message, byteCount) -> {
            sentMessages.add(message);
            Connection connection = new Connection(senderNodeId, receiverNodeId, lane);
            long nowNanos = simulation.getNanoTime();
            long startNanos = Math.max(nowNanos, endNanosByConnection.getOrDefault(connection, nowNanos));
            long endNanos = startNanos + byteCount * NANOS_PER_BYTE;
            endNanosByConnection.put(connection, endNanos);
            delayNanos = endNanos - nowNanos;
        });
        network.setInterceptor((_, _, _) -> delayNanos);
    }
}
