package io.orthant.server.coordinator.read.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Configuration;
import io.orthant.server.coordinator.read.protocol.Evaluation;
import io.orthant.server.coordinator.read.protocol.Scope;
import io.orthant.server.coordinator.read.protocol.Tile;
import io.orthant.server.replica.TestMembers;
import io.orthant.server.replica.range.RangeDescriptor;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TilingTest {
    @Test
    void parentReplacesItsHalfAndIsNeverCombinedWithIt() {
        Tiling tiling = new Tiling(Scope.of(IdInterval.ALL));
        tiling.addTile(createTile(0, 9));
        tiling.addTile(createTile(0, 19));
        tiling.addTile(createTile(10, 19));
        assertThat(tiling.getGaps()).containsExactly(new IdInterval(20, Long.MAX_VALUE));
        tiling.addTile(createTile(20, Long.MAX_VALUE));
        assertThat(tiling.isComplete()).isTrue();
        assertThat(tiling.getTiles())
                .map(Tile::getInterval)
                .containsExactly(new IdInterval(0, 19), new IdInterval(20, Long.MAX_VALUE));
    }

    @Test
    void tilesAndGapsAlwaysPartitionTheScope() {
        Scope scope = Scope.ofPieces(List.of(new IdInterval(2, 9), new IdInterval(10, 19), new IdInterval(24, 29)));
        for (int seed = 0; seed < 300; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Tiling tiling = new Tiling(scope);
            for (int step = 0; step < 40; step++) {
                int firstId = random.nextInt(32);
                tiling.addTile(createTile(firstId, firstId + random.nextInt(8)));
                List<IdInterval> pieces = Stream.concat(
                                tiling.getGaps().stream(),
                                tiling.getTiles().stream().map(Tile::getInterval))
                        .sorted(Comparator.comparingLong(IdInterval::firstId))
                        .toList();
                assertThat(Scope.ofPieces(pieces)).as("seed %d", seed).isEqualTo(scope);
            }
        }
    }

    private static Tile createTile(long firstId, long lastId) {
        IdInterval interval = new IdInterval(firstId, lastId);
        RangeDescriptor descriptor = new RangeDescriptor(interval, Configuration.ofFounder("n1", TestMembers.IDENTITY));
        return new Tile(
                "n1", new Evaluation(descriptor, interval, 1, 1, new long[0], new long[0], List.of(), List.of(), 0, 0));
    }
}
