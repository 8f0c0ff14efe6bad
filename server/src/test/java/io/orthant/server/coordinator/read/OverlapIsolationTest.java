package io.orthant.server.coordinator.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.api.OverlapResponse;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.fanout.FanOut;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Four ranges are on n1 to n3. The last range is on n4, n5 and n1, and only it has the tag {@code remote} (I7). */
class OverlapIsolationTest {
    private static final long RANGE_SIZE = 1 << 20;
    private static final long LAST_RANGE_START = 4 * RANGE_SIZE;
    private static final IdInterval HEALTHY_INTERVAL = new IdInterval(0, LAST_RANGE_START - 1);

    /** An overlap of 64 expressions on four ranges takes a grant of 512 KiB, so 32 leases fit the limit of 16 MiB. */
    private static final int CLIENT_COUNT = 300;

    private final ReadCluster cluster =
            new ReadCluster(1, 5, FanOut.DEFAULT, false, 0, 128 << 20).createRanges(2, LAST_RANGE_START);

    @BeforeEach
    void splitFirstRangeAndAddUsers() {
        for (long start = RANGE_SIZE; start < LAST_RANGE_START; start += RANGE_SIZE) {
            cluster.simulation.awaitResult(cluster.getNode("n1").admin().split(start, ReadCluster.ADMIN_TIMEOUT));
        }
        cluster.simulation.runFor(Duration.ofSeconds(3));
        cluster.addUsers("local", 1, 2);
        cluster.addUsers("remote", LAST_RANGE_START);
    }

    @Test
    void tagChecksInAnAvailableRangeDoNotFailOtherOverlaps() {
        assertOverlapSucceedsBehindOverlapsOf("remote");
    }

    @Test
    void overlapsWithoutATagCheckDoNotFailOtherOverlaps() {
        cutOffMajorityOfLastRange();

        assertOverlapSucceedsBehindOverlapsOf("local");
    }

    @Test
    void tagChecksInAnUnavailableRangeDoNotFailOtherOverlaps() {
        cutOffMajorityOfLastRange();

        assertOverlapSucceedsBehindOverlapsOf("remote");
    }

    private void cutOffMajorityOfLastRange() {
        cluster.cutLinks(List.of("n4", "n5"), List.of("n1", "n2", "n3"));
        cluster.simulation.runFor(Duration.ofSeconds(5));
    }

    private void assertOverlapSucceedsBehindOverlapsOf(String tag) {
        assertThat(IntStream.rangeClosed(1, CLIENT_COUNT)
                        .mapToObj(clientId -> startOverlap(tag, clientId, 30_000))
                        .toList())
                .hasSize(CLIENT_COUNT);
        cluster.simulation.runFor(Duration.ofMillis(100));

        OverlapResponse response = cluster.simulation.awaitResult(startOverlap("local", CLIENT_COUNT + 1, 2_000));

        assertThat(response.counts()[0]).containsOnly(2);
    }

    private CompletableFuture<OverlapResponse> startOverlap(String tag, int clientId, long timeoutMillis) {
        return cluster.getNode("n2")
                .queries()
                .computeOverlap(
                        Collections.nCopies(64, tag),
                        new ReadOptions(HEALTHY_INTERVAL, false, timeoutMillis).withClientId(clientId));
    }
}
