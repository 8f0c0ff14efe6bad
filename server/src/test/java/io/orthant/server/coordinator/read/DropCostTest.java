package io.orthant.server.coordinator.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.server.ExpectedToFail;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.tags.TagCoordinator;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.runtime.EventLoop;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DropCostTest {
    private static final long DELAY_NANOS = 5_000_000;
    private static final WriteOptions WRITE = WriteOptions.withTimeout(Duration.ofSeconds(30));
    private static final TagSet TARGETS = new TagSet(
            IntStream.range(0, 2000).mapToObj(index -> "visited:" + index).toList(), List.of());

    /** A node stages in two ranges at a time. The others retry after each, and must not decode their entries again. */
    @Test
    void costOfADropPerRangeDoesNotGrowWithTheRangeCount() {
        assertThat(measureAllocatedBytesPerRange(64)).isLessThan(2 * measureAllocatedBytesPerRange(8));
    }

    /** A prefix drop holds a page of names from every range until they are merged. */
    @Test
    void smallHeapReadsOnePageOfNamesAtATime() {
        ReadCluster cluster = new ReadCluster(1, 3, FanOut.DEFAULT, false, 0, 256L << 20);
        cluster.addUsers("visited:1", 1);
        cluster.simulation.getNetwork().setInterceptor((_, _, _) -> DELAY_NANOS);
        ReadCluster.TestNode node = cluster.nodes.getFirst();
        EventLoop loop = node.process().getEnvironment().loop();

        List<CompletableFuture<Long>> endTimes = IntStream.range(0, 4)
                .mapToObj(_ -> node.queries()
                        .readIdleTimes("visited:", "visited:", 5000)
                        .thenApply(_ -> loop.getNanoTime()))
                .toList();
        List<Long> endNanos =
                endTimes.stream().map(cluster.simulation::awaitResult).sorted().toList();

        for (int index = 1; index < endNanos.size(); index++) {
            assertThat(endNanos.get(index) - endNanos.get(index - 1)).isGreaterThanOrEqualTo(2 * DELAY_NANOS);
        }
    }

    @Test
    @ExpectedToFail(
            reason = "every range logs every name of a drop",
            message = "bytes sent with more ranges.*to be less than")
    void dropOfLongNamesSendsNoCopyOfThemPerRange() {
        TagSet targets = new TagSet(
                IntStream.range(0, 4000).mapToObj("%0250d"::formatted).toList(), List.of());
        Function<TagCoordinator, CompletableFuture<?>> drop = tags -> tags.dropTags(targets, WRITE);

        assertThat(measureSentBytes(12, drop))
                .as("bytes sent with more ranges")
                .isLessThan(2 * measureSentBytes(3, drop));
    }

    @Test
    @ExpectedToFail(
            reason = "every range logs every name of a drop",
            message = "bytes sent with more ranges.*to be less than")
    void dropOfARetentionRuleSendsNoCopyOfItsNamesPerRange() {
        Function<TagCoordinator, CompletableFuture<?>> drop =
                tags -> tags.dropIdleTags(TARGETS, 1, () -> CompletableFuture.completedFuture(true), WRITE);

        assertThat(measureSentBytes(12, drop))
                .as("bytes sent with more ranges")
                .isLessThan(2 * measureSentBytes(3, drop));
    }

    /** Returns the bytes that three nodes exchange during {@code drop}, whose tags no range contains. */
    private static long measureSentBytes(int rangeCount, Function<TagCoordinator, CompletableFuture<?>> drop) {
        ReadCluster cluster = createCluster(3, rangeCount);
        AtomicLong sentBytes = new AtomicLong();
        cluster.simulation.getNetwork().setObserver((_, _, _, _, byteCount) -> sentBytes.addAndGet(byteCount));
        cluster.simulation.awaitResult(drop.apply(cluster.nodes.getFirst().tags()));
        return sentBytes.get();
    }

    private static ReadCluster createCluster(int nodeCount, int rangeCount) {
        ReadCluster cluster = new ReadCluster(1, nodeCount, FanOut.DEFAULT);
        for (long index = 1; index < rangeCount; index++) {
            cluster.simulation.awaitResult(
                    cluster.nodes.getFirst().admin().split(index << 20, ReadCluster.ADMIN_TIMEOUT));
        }
        cluster.simulation.runFor(Duration.ofSeconds(1));
        return cluster;
    }

    /** The simulation runs all nodes on the calling thread. */
    private static long measureAllocatedBytesPerRange(int rangeCount) {
        ReadCluster cluster = createCluster(1, rangeCount);
        ReadCluster.TestNode node = cluster.nodes.getFirst();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        assertThat(cluster.simulation.awaitResult(node.tags()
                        .dropIdleTags(
                                TARGETS,
                                1,
                                () -> CompletableFuture.completedFuture(true),
                                WriteOptions.withTimeout(Duration.ofSeconds(30)))))
                .isTrue();
        return (threads.getCurrentThreadAllocatedBytes() - startBytes) / rangeCount;
    }
}
