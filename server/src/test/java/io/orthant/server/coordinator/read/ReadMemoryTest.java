package io.orthant.server.coordinator.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Gauge;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.api.TagSelection;
import io.orthant.server.coordinator.read.ReadCluster.TestNode;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReadMemoryTest {
    private static final long HEAP_BYTES = 128 << 20;
    private static final int CHUNK_COUNT = 600;
    private static final ReadOptions OPTIONS = new ReadOptions(IdInterval.ALL, false, 60_000);

    private final ReadCluster cluster = new ReadCluster(1, 1, FanOut.DEFAULT, false, 0, HEAP_BYTES);
    private final TestNode node = cluster.nodes.getFirst();
    private double maxWaitingCount;

    /** Each audience takes 5 MiB and each threshold 4 MiB, of 16 MiB per class. */
    @Test
    void concurrentQueriesWaitForMemoryAndStayExact() {
        IdSet.Builder ids = new IdSet.Builder();
        LongStream.range(0, CHUNK_COUNT).forEach(ids::addFullChunk);
        UpdateBatch batch = new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, "all", ids.build())
                .build();
        cluster.simulation.awaitResult(node.writes().update(batch, WriteOptions.withTimeout(Duration.ofSeconds(30))));
        cluster.addUsers("few", 1, 2, 30_000_000);
        List<CompletableFuture<Long>> counts = new ArrayList<>();
        for (int index = 0; index < 12; index++) {
            counts.add(node.queries().count("AT_LEAST(2, all, few)", OPTIONS).thenApply(response -> response.count()));
            counts.add(node.queries()
                    .computeBreakdown("all", TagSelection.ofTags(List.of("few")), OPTIONS)
                    .thenApply(response -> response.tags().getFirst().count()));
        }

        cluster.simulation.waitUntil(
                () -> {
                    assertThat(readGauges("orthant.read.memory.bytes")).isLessThanOrEqualTo(2.0 * HEAP_BYTES / 8);
                    maxWaitingCount = Math.max(maxWaitingCount, readGauges("orthant.read.memory.waiting.tasks"));
                    return counts.stream().allMatch(CompletableFuture::isDone);
                },
                Duration.ofSeconds(60));

        assertThat(counts).extracting(CompletableFuture::join).containsOnly(3L);
        assertThat(maxWaitingCount).isPositive();
        assertThat(readGauges("orthant.read.memory.bytes")).isZero();
    }

    private double readGauges(String name) {
        return node.process().getEnvironment().metrics().get(name).gauges().stream()
                .mapToDouble(Gauge::value)
                .sum();
    }
}
