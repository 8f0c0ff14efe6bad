package io.orthant.server.coordinator.read;

import static io.orthant.server.coordinator.read.ReadCluster.EVERYWHERE;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.server.coordinator.read.export.PinnedRange;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.simulated.ReplicaData;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Pins may hold 16 MiB. A version with 30,000 tags has a list of 120 KB, which each new tag replaces. */
class PinHeapTest {
    private static final int PIN_COUNT = 200;

    private final ReadCluster cluster = new ReadCluster(1, 1, FanOut.DEFAULT, false, 0, 96 << 20);
    private final Simulation simulation = cluster.simulation;
    private final ReadCluster.TestNode node = cluster.nodes.getFirst();

    @Test
    void releasesTheOldestPinsOnlyIfTheyHoldTooMuchHeapOfTheirOwn() {
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        IntStream.range(0, 30_000).forEach(index -> batch.append(UpdateBatch.Kind.ADD, "t" + index, IdSet.of(1)));
        simulation.awaitResult(node.writes().update(batch.build(), WriteOptions.withTimeout(Duration.ofSeconds(30))));

        assertThat(listSurvivingPins(false)).hasSize(PIN_COUNT);
        assertThat(listSurvivingPins(true))
                .hasSizeBetween(30, 150)
                .contains(PIN_COUNT - 1)
                .doesNotContain(0);
    }

    private List<Integer> listSurvivingPins(boolean addsTags) {
        List<PinnedRange> pins = new ArrayList<>();
        for (int index = 0; index < PIN_COUNT; index++) {
            cluster.addUsers(addsTags ? "new" + index : "t0", index);
            pins.addAll(simulation.awaitResult(node.queries().pinRanges(EVERYWHERE)));
            ReplicaData.getData(node.replicas().findReplica(0)).hasTagWithPrefix("t");
        }
        List<Integer> indexes = new ArrayList<>();
        for (int index = 0; index < PIN_COUNT; index++) {
            RangeVersion version = node.queries().takePinnedVersion(pins.get(index));
            if (version != null) {
                indexes.add(index);
                version.release();
            }
        }
        return indexes;
    }
}
