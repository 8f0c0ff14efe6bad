package io.orthant.server.coordinator.read;

import static io.orthant.server.coordinator.read.ReadCluster.EVERYWHERE;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.server.coordinator.read.export.PinnedRange;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Pins may hold 16 MiB. The deleted rows of 15 tiles take 120 KB, which a deletion in each tile replaces. */
class PinHeapTest {
    private static final int PIN_COUNT = 200;
    private static final long USER_COUNT = 15L * IdSet.CHUNK_SIZE;

    private final ReadCluster cluster = new ReadCluster(1, 1, FanOut.DEFAULT, false, 0, 96 << 20);
    private final Simulation simulation = cluster.simulation;
    private final ReadCluster.TestNode node = cluster.nodes.getFirst();

    @Test
    void releasesTheOldestPinsOnlyIfTheyHoldTooMuchHeapOfTheirOwn() {
        update(UpdateBatch.Kind.ADD, "t", 0, 1);
        update(UpdateBatch.Kind.DELETE_USERS, UpdateBatch.NO_TAG, 0, 16);

        assertThat(listSurvivingPins(false)).hasSize(PIN_COUNT);
        assertThat(listSurvivingPins(true))
                .hasSizeBetween(30, 150)
                .contains(PIN_COUNT - 1)
                .doesNotContain(0);
    }

    private void update(UpdateBatch.Kind kind, String tag, long firstId, long stride) {
        long[] userIds = LongStream.iterate(firstId, id -> id < USER_COUNT, id -> id + stride)
                .toArray();
        UpdateBatch batch =
                new UpdateBatch.Builder().append(kind, tag, IdSet.of(userIds)).build();
        simulation.awaitResult(node.writes().update(batch, WriteOptions.withTimeout(Duration.ofSeconds(30))));
    }

    private List<Integer> listSurvivingPins(boolean deletesUsers) {
        List<PinnedRange> pins = new ArrayList<>();
        for (int index = 0; index < PIN_COUNT; index++) {
            if (deletesUsers) {
                update(UpdateBatch.Kind.DELETE_USERS, UpdateBatch.NO_TAG, 16L * index + 1, IdSet.CHUNK_SIZE);
            } else {
                update(UpdateBatch.Kind.ADD, "new" + index, 2, USER_COUNT);
            }
            pins.addAll(simulation.awaitResult(node.queries().pinRanges(EVERYWHERE)));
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
