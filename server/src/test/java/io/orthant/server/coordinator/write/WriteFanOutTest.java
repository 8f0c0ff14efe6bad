package io.orthant.server.coordinator.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.coordinator.write.dispatch.RelaySelector;
import io.orthant.server.coordinator.write.protocol.WriteMessages;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Counts the messages and connections of scattered requests in large clusters. */
class WriteFanOutTest {
    private static final int RANGE_COUNT = 400;
    private static final int REQUEST_COUNT = 100;

    @Test
    void relaysShareFramesAndLimitConnections() {
        int nodeCount = 200;
        FakeCluster cluster = new FakeCluster(1, nodeCount, RANGE_COUNT, RelaySelector.DEFAULT_MINIMUM_NODE_COUNT);
        Map<String, Set<String>> receiversBySender = new HashMap<>();
        AtomicLong frameCount = new AtomicLong();
        cluster.simulation.getNetwork().setObserver((sender, receiver, _, message, _) -> {
            if (message instanceof WriteMessages.WriteFrame) {
                receiversBySender.computeIfAbsent(sender, _ -> new HashSet<>()).add(receiver);
                frameCount.incrementAndGet();
            }
        });
        List<CompletableFuture<Long>> futures = new ArrayList<>();
        for (int index = 0; index < REQUEST_COUNT; index++) {
            long offset = index;
            IdSet ids = IdSet.of(LongStream.range(0, RANGE_COUNT)
                    .map(range -> range * FakeCluster.RANGE_SIZE + offset)
                    .toArray());
            futures.add(cluster.coordinators
                    .get("n" + cluster.simulation.getRandom().nextInt(nodeCount))
                    .update(
                            new UpdateBatch.Builder()
                                    .append(UpdateBatch.Kind.ADD, "a", ids)
                                    .build(),
                            WriteOptions.withTimeout(Duration.ofSeconds(5))));
            cluster.simulation.runFor(Duration.ofMillis(1));
        }
        futures.forEach(cluster.simulation::awaitResult);

        assertThat(cluster.addCounts).hasSize(REQUEST_COUNT * RANGE_COUNT);
        assertThat(frameCount.get() / REQUEST_COUNT).isLessThan(150);
        assertThat(receiversBySender.values()).allMatch(receivers -> receivers.size() < 50);
    }
}
