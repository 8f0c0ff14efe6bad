package io.orthant.server.coordinator.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.client.ErrorCode;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.tags.TagReplacement;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.replica.tags.TagOperationRegistry;
import io.orthant.server.simulated.Simulation;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With a heap of 64 MiB, a range may keep 256 KiB of records beside an open replace, or about 3,500 short names. */
class PendingTagRecordsTest {
    private static final WriteOptions WRITE = WriteOptions.withTimeout(Duration.ofSeconds(5));

    private final ReadCluster cluster = new ReadCluster(1, 3, FanOut.DEFAULT, false, 0, 64 << 20);
    private final Simulation simulation = cluster.simulation;
    private final ReadCluster.TestNode node = cluster.nodes.getFirst();
    private TagReplacement replacement;

    @BeforeEach
    void beginReplacement() {
        cluster.addUsers("source", 1, 2);
        replacement = simulation.awaitResult(node.tags().beginReplacement(TagSet.ofPrefix("city:"), WRITE));
    }

    @Test
    void largeDropsWaitForAnOpenReplaceAtTheLimitWhileSavesContinue() {
        simulation.awaitResult(startDrop(0, 2_000));
        simulation.awaitResult(startDrop(1, 4_000));

        assertThat(cluster.awaitError(startDrop(2, 2_000), ErrorCode.OVERLOADED).getDetail())
                .contains("too many later ones");
        assertThat(simulation
                        .awaitResult(node.tags().saveTag("copy", "source", false, WRITE))
                        .count())
                .isEqualTo(2);

        CompletableFuture<Integer> waiting = startDrop(2, 2_000);
        simulation.runFor(Duration.ofSeconds(1));
        simulation.awaitResult(replacement.commit());
        assertThat(simulation.awaitResult(waiting)).isZero();
    }

    @Test
    void dropThatWaitsAtTheLimitBlocksNoSaveOrPrefixDropOfItsTags() {
        cluster.addUsers("d2:0", 1, 2, 3);
        simulation.awaitResult(startDrop(0, 2_000));
        simulation.awaitResult(startDrop(1, 4_000));
        CompletableFuture<Integer> waiting = startDrop(2, 2_000);
        simulation.runFor(Duration.ofSeconds(1));
        WriteOptions options = WriteOptions.withTimeout(Duration.ofSeconds(1));

        assertThat(simulation
                        .awaitResult(node.tags().saveTag("copy", "d2:0", false, options))
                        .count())
                .isEqualTo(3);
        assertThat(simulation.awaitResult(node.tags().dropTags(TagSet.ofPrefix("d2:"), options)))
                .isEqualTo(1);

        assertThat(waiting).isNotDone();
        simulation.awaitResult(replacement.commit());
        assertThat(simulation.awaitResult(waiting)).isZero();
    }

    /** The simulation runs all nodes on the calling thread. A scan of the 6,000 records allocates over 100 KB. */
    @Test
    void pollsOfConflictingWaitersDoNotScanTheRecords() {
        simulation.awaitResult(startDrop(0, 2_000));
        simulation.awaitResult(startDrop(1, 4_000));

        assertThat(measureWaiterAllocation(30, _ -> "shared"))
                .as("allocated bytes per waiter and second")
                .isLessThan(1 << 20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void pollsAtTheLimitDoNotCompareWaiters(boolean sharesName) {
        simulation.awaitResult(startDrop(0, 2_000));
        simulation.awaitResult(startDrop(1, 4_000));

        assertWaiterAllocationBelow(384 << 10, 200, index -> sharesName ? "shared" : "own" + index);
    }

    @Test
    void pollsBehindAnEarlierOperationDoNotCompareWaiters() {
        assertWaiterAllocationBelow(768 << 10, 200, _ -> "city:shared");
    }

    @Test
    void waitersWithPrecedenceAreComparedOnce() {
        fillRegistry();

        assertWaiterAllocationBelow(640 << 10, 200, index -> "own" + index);
    }

    @Test
    void pollsBeyondTheQueueCapacityDoNotCompareWaiters() {
        fillRegistry();

        assertWaiterAllocationBelow(640 << 10, 600, index -> "own" + index);
    }

    private void fillRegistry() {
        for (int index = 1; index < TagOperationRegistry.MAX_OPEN_COUNT; index++) {
            simulation.awaitResult(node.tags().beginReplacement(TagSet.ofName("open" + index), WRITE));
        }
    }

    /** Each comparison of two operations allocates streams, so the allocated bytes count the comparisons. */
    private void assertWaiterAllocationBelow(long limitBytes, int waiterCount, IntFunction<String> getExtraName) {
        assertThat(measureWaiterAllocation(waiterCount, getExtraName))
                .as("allocated bytes per waiter and second")
                .isLessThan(limitBytes);
    }

    /** Starts {@code waiterCount} drops of 21 names that must wait, and returns the allocated bytes per drop and second. */
    private long measureWaiterAllocation(int waiterCount, IntFunction<String> getExtraName) {
        List<CompletableFuture<Integer>> drops = new ArrayList<>();
        for (int index = 0; index < waiterCount; index++) {
            List<String> names = new ArrayList<>(listNames("w" + index, 20));
            names.add(getExtraName.apply(index));
            // One node's budget for writes would not hold 600 drops.
            drops.add(cluster.nodes.get(index / 200).tags().dropTags(new TagSet(names, List.of()), WRITE));
        }
        simulation.runFor(Duration.ofSeconds(1));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        simulation.runFor(Duration.ofSeconds(1));

        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
        assertThat(drops).noneMatch(CompletableFuture::isDone);
        return allocatedBytes / waiterCount;
    }

    @Test
    void concurrentDropsShareTheLimit() {
        List<CompletableFuture<Integer>> drops = IntStream.range(0, 12)
                .mapToObj(index -> startDrop(index, 1_000))
                .toList();

        simulation.waitUntil(() -> drops.stream().allMatch(CompletableFuture::isDone), Duration.ofSeconds(10));

        assertThat(countRecords()).isEqualTo(4_000);
    }

    @Test
    void concurrentDropsAllSucceedWithoutAnOpenReplace() {
        simulation.awaitResult(replacement.commit());

        IntStream.range(0, 12)
                .mapToObj(index -> startDrop(index, 2_000))
                .toList()
                .forEach(simulation::awaitResult);
    }

    @Test
    void smallDropsHaveALimitOfTheirOwn() {
        for (int index = 0; index < 300; index++) {
            TagSet targets = new TagSet(listNames("x".repeat(230) + index, 3), List.of());
            CompletableFuture<Integer> drop = node.tags().dropTags(targets, WRITE);
            simulation.waitUntil(drop::isDone, Duration.ofSeconds(10));
            if (drop.isCompletedExceptionally()) {
                break;
            }
        }

        assertThat(countRecords()).isBetween(800, 870);
    }

    private int countRecords() {
        return node.replicas().findReplica(0).getView().tagVersions().records().size();
    }

    private CompletableFuture<Integer> startDrop(int dropIndex, int nameCount) {
        return node.tags().dropTags(new TagSet(listNames("d" + dropIndex, nameCount), List.of()), WRITE);
    }

    private static List<String> listNames(String prefix, int nameCount) {
        return IntStream.range(0, nameCount)
                .mapToObj(index -> prefix + ":" + index)
                .toList();
    }
}
