package io.orthant.server.coordinator.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.ErrorCode;
import io.orthant.client.api.OverlapResponse;
import io.orthant.server.coordinator.read.ReadCluster.TestNode;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.read.protocol.Computation;
import io.orthant.server.coordinator.read.protocol.CostClass;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.trace.Stage;
import io.orthant.server.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An overlap of 64 expressions on 32 ranges holds 1 MiB, and each limit is 16 MiB. */
class ResultMemoryTest {
    private static final int RANGE_COUNT = 32;
    private static final long RANGE_SIZE = 1 << 20;
    private static final int MAX_ACTIVE_COUNT = 16;
    private static final int CLIENT_COUNT = 40;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final List<String> EXPRESSIONS = Collections.nCopies(64, "a");
    private static final ReadOptions OPTIONS = new ReadOptions(IdInterval.ALL, false, TIMEOUT.toMillis());

    private record Period(long startNanos, long endNanos) {}

    private final ReadCluster cluster =
            new ReadCluster(1, 3, FanOut.DEFAULT, false, 0, 128 << 20).createRanges(RANGE_COUNT, RANGE_SIZE);
    private final TestNode node = cluster.getNode("n1");

    @BeforeEach
    void addOneUserPerRange() {
        cluster.addUsers(
                "a",
                LongStream.range(0, RANGE_COUNT)
                        .map(index -> index * RANGE_SIZE)
                        .toArray());
    }

    @Test
    void entryNodeLimitsItsOverlapsButNotItsSmallQueries() {
        // Each round sends one frame to another node, at least for its attestations, and cannot end without the reply.
        List<Message.Call> bulkCalls = new ArrayList<>();
        cluster.simulation.getNetwork().setInterceptor((_, receiver, message) -> {
            if (!receiver.equals("n1")
                    && message instanceof Message.Call call
                    && call.request() instanceof Request.Frame frame
                    && frame.isBulk()) {
                bulkCalls.add(call);
                return TimeUnit.MILLISECONDS.toNanos(100);
            }
            return 0;
        });
        List<CompletableFuture<OverlapResponse>> overlaps = startOverlaps(OPTIONS);
        cluster.simulation.waitUntil(() -> !bulkCalls.isEmpty(), Duration.ofMillis(50));
        cluster.simulation.runFor(Duration.ofMillis(3));

        assertThat(bulkCalls).hasSizeBetween(MAX_ACTIVE_COUNT / 2, MAX_ACTIVE_COUNT);
        cluster.simulation.awaitResult(node.queries().count("a", OPTIONS));
        cluster.simulation.awaitResult(node.queries().computeOverlap(EXPRESSIONS.subList(0, 12), OPTIONS));
        assertThat(overlaps).filteredOn(CompletableFuture::isDone).hasSizeLessThanOrEqualTo(MAX_ACTIVE_COUNT);
        overlaps.forEach(this::checkMatrix);
    }

    /** The frames bypass the limit of their sender, as do those of many entry nodes. */
    @Test
    void evaluatorLimitsTheFramesThatHoldValues() {
        List<Request.Target> targets = List.copyOf(cluster.listRanges().stream()
                .map(range -> new Request.Target(
                        range.descriptor().interval(), range.descriptor().getGeneration(), true, false, false))
                .toList());
        List<Period> periods = new ArrayList<>();
        cluster.simulation.getNetwork().setObserver((_, _, _, message, _) -> {
            if (message instanceof Message.Reply reply
                    && reply.response() instanceof Response.FrameResult result
                    && result.evaluations().size() == RANGE_COUNT) {
                List<Integer> micros = Objects.requireNonNull(reply.times()).micros();
                long endNanos = node.process().getEnvironment().loop().getNanoTime();
                int heldMicros = micros.get(Stage.EVALUATION.ordinal()) + micros.get(Stage.REPLY_QUEUE.ordinal());
                periods.add(new Period(endNanos - TimeUnit.MICROSECONDS.toNanos(heldMicros), endNanos));
            }
        });
        TestNode sender = cluster.getNode("n2");
        for (int clientId = 1; clientId <= CLIENT_COUNT; clientId++) {
            Job job = new Job(new Computation.Overlap(EXPRESSIONS)).withClientId(clientId);
            Message.Call call = new Message.Call(
                    clientId,
                    TIMEOUT.toNanos(),
                    new Request.Frame(List.of(job), IdInterval.ALL, CostClass.BULK, targets));
            sender.process()
                    .getEnvironment()
                    .loop()
                    .execute(() -> sender.process().getTransport().send("n1", Transport.Lane.INTERACTIVE, call));
        }
        cluster.simulation.waitUntil(() -> periods.size() == CLIENT_COUNT, TIMEOUT);

        for (Period period : periods) {
            assertThat(periods)
                    .filteredOn(other ->
                            other.startNanos() <= period.startNanos() && period.startNanos() < other.endNanos())
                    .hasSizeLessThanOrEqualTo(MAX_ACTIVE_COUNT);
        }
    }

    /** An overlap of 10 tags is cheap and shares frames. On 96 ranges it holds 75 KiB, and takes a grant of 512 KiB. */
    @Test
    void entryNodeLimitsCheapOverlapsOfManyRanges() {
        for (long index = RANGE_COUNT; index < 3 * RANGE_COUNT; index++) {
            cluster.simulation.awaitResult(node.admin().split(index * RANGE_SIZE, ReadCluster.ADMIN_TIMEOUT));
        }
        cluster.simulation.runFor(Duration.ofSeconds(3));
        List<Integer> evaluatedJobCounts = new ArrayList<>();
        cluster.simulation.getNetwork().setObserver((_, _, _, message, _) -> {
            if (message instanceof Message.Call call && call.request() instanceof Request.Frame frame) {
                evaluatedJobCounts.add((int) frame.jobs().stream()
                        .filter(job -> job.computation() instanceof Computation.Overlap)
                        .count());
            }
        });

        IntStream.rangeClosed(1, 200)
                .mapToObj(clientId -> cluster.getNode("n2")
                        .queries()
                        .computeOverlap(EXPRESSIONS.subList(0, 10), OPTIONS.withClientId(clientId)))
                .toList()
                .forEach(this::checkMatrix);

        assertThat(Collections.max(evaluatedJobCounts)).isBetween(1, 2 * MAX_ACTIVE_COUNT);
    }

    @Test
    void failedAndCancelledOverlapsReturnTheirMemory() {
        for (int round = 0; round < 3; round++) {
            List<CompletableFuture<OverlapResponse>> cancelled = startOverlaps(OPTIONS);
            cluster.simulation.runFor(Duration.ofMillis(1 + round));
            cancelled.forEach(overlap -> overlap.cancel(false));
        }
        cluster.cutLinks(List.of("n1"), List.of("n2", "n3"));
        cluster.simulation.runFor(Duration.ofSeconds(5));
        List<CompletableFuture<OverlapResponse>> failing = startOverlaps(OPTIONS);
        failing.forEach(overlap -> cluster.awaitError(overlap, ErrorCode.RANGE_UNAVAILABLE));
        cluster.simulation.getNetwork().healLinks();
        cluster.simulation.runFor(Duration.ofSeconds(5));

        startOverlaps(OPTIONS).forEach(this::checkMatrix);
    }

    private List<CompletableFuture<OverlapResponse>> startOverlaps(ReadOptions options) {
        return IntStream.rangeClosed(1, CLIENT_COUNT)
                .mapToObj(clientId -> node.queries().computeOverlap(EXPRESSIONS, options.withClientId(clientId)))
                .toList();
    }

    private void checkMatrix(CompletableFuture<OverlapResponse> overlap) {
        for (long[] row : cluster.simulation.awaitResult(overlap).counts()) {
            assertThat(row).containsOnly(RANGE_COUNT);
        }
    }
}
