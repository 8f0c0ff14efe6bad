package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.replica.range.Operation;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The shared log stays short on a node whose checkpoints cannot keep up with the writes. */
class LogReleaseTest extends AdmissionFixture {
    private static final int RANGE_COUNT = 13;

    @Test
    void checkpointsThatReleaseMemoryDoNotStarveTheRangeThatPinsTheLog() {
        LongStream.range(1, RANGE_COUNT).forEach(index -> split(RANGE_COUNT - index));
        simulation.runFor(Duration.ofSeconds(2));
        machines.get("n3").setMaxWorkerDelayNanos(Duration.ofMillis(50).toNanos());
        addUsers(0, 1);

        List<Operation> updates = LongStream.range(1, RANGE_COUNT)
                .mapToObj(rangeId -> createLargeUpdate(rangeId, 50_000))
                .toList();
        Set<String> fileNames = new HashSet<>();
        int maxFileCount = 0;
        for (int step = 0; fileNames.size() < 25; step++) {
            assertThat(step).isLessThan(20_000);
            int index = step % updates.size();
            var _ = startOperation("n1", 1 + index, updates.get(index));
            simulation.runFor(Duration.ofMillis(10));
            fileNames.addAll(listFiles("n3", "wal-"));
            maxFileCount = Math.max(maxFileCount, listFiles("n3", "wal-").size());
        }

        assertThat(maxFileCount).isLessThanOrEqualTo(12);
    }
}
