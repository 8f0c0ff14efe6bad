package io.orthant.server.coordinator.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.ErrorCode;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.write.protocol.WriteMessages;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.replica.protocol.ReplicaMessages;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.trace.Stage;
import io.orthant.server.trace.Trace;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Delays one kind of message, and checks that the entry node attributes the delay to the right stage. */
class StageTimesTest {
    private static final long DELAY_NANOS = Duration.ofMillis(15).toNanos();
    private static final long RANGE_SIZE = 1 << 20;

    private final ReadCluster cluster = new ReadCluster(1, 6, FanOut.FORWARD_TREE).createRanges(2, RANGE_SIZE);
    private final ReadCluster.TestNode entry = cluster.nodes.getLast();
    private final EventLoop loop = entry.process().getEnvironment().loop();

    @Test
    void attributesADelayToItsHopOfACount() {
        cluster.addUsers("a", 1, RANGE_SIZE);
        Function<Trace, CompletableFuture<?>> count =
                trace -> entry.queries().count("a", ReadCluster.EVERYWHERE.withTrace(trace));
        assertSlowestStage(
                count,
                Stage.REPLICA_NETWORK,
                message -> message instanceof Message.Call call && call.request() instanceof Request.Frame);
        assertSlowestStage(count, Stage.ROOT_NETWORK, message -> isDelegation(message, Request.DelegateRole.ROOT));
        assertSlowestStage(
                count, Stage.CELL_NETWORK, message -> isDelegation(message, Request.DelegateRole.AGGREGATOR));
    }

    @Test
    void attributesADelayToItsHopOfAnUpdate() {
        UpdateBatch batch = new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, "a", IdSet.of(1, RANGE_SIZE))
                .build();
        Function<Trace, CompletableFuture<?>> update =
                trace -> entry.writes().update(batch, new WriteOptions(null, 0, Duration.ofSeconds(5), trace));
        assertSlowestStage(update, Stage.REPLICA_NETWORK, WriteMessages.WriteFrame.class::isInstance);
        assertSlowestStage(update, Stage.REPLICATION, message -> ReplicaMessages.TYPES.contains(message.getClass()));
    }

    @Test
    void namesTheStageAndTheNodesOfATimeout() {
        cluster.addUsers("a", 1, RANGE_SIZE);
        cluster.simulation
                .getNetwork()
                .setInterceptor((_, _, message) ->
                        message instanceof Message.Call ? Duration.ofSeconds(2).toNanos() : 0);
        Trace trace = new Trace(loop.getNanoTime());
        cluster.awaitError(
                entry.queries()
                        .count(
                                "a",
                                ReadCluster.EVERYWHERE.withTimeoutMillis(1000).withTrace(trace)),
                ErrorCode.TIMEOUT);
        assertThat(trace.findTimeoutWait()).matches("replicas\\(n\\d:working.*\\)");
        assertThat(trace.toString()).containsPattern("replicas:(9..|1000)\\.");
    }

    private static boolean isDelegation(Record message, Request.DelegateRole role) {
        return message instanceof Message.Call call
                && call.request() instanceof Request.Delegate delegate
                && delegate.role() == role;
    }

    private void assertSlowestStage(
            Function<Trace, CompletableFuture<?>> request, Stage expectedStage, Predicate<Record> isDelayed) {
        cluster.simulation.getNetwork().setInterceptor((_, _, message) -> isDelayed.test(message) ? DELAY_NANOS : 0);
        long startNanos = loop.getNanoTime();
        Trace trace = new Trace(startNanos);
        long latencyNanos =
                cluster.simulation.awaitResult(request.apply(trace).thenApply(_ -> loop.getNanoTime() - startNanos));

        Map<Stage, Long> nanosByStage = new EnumMap<>(Stage.class);
        trace.forEachStage(nanosByStage::put);
        assertThat(nanosByStage.values().stream().mapToLong(Long::longValue).sum())
                .as("%s", trace)
                .isEqualTo(latencyNanos);
        assertThat(nanosByStage.get(expectedStage))
                .as("%s", trace)
                .isGreaterThanOrEqualTo(DELAY_NANOS)
                .isEqualTo(Collections.max(nanosByStage.values()));
    }
}
