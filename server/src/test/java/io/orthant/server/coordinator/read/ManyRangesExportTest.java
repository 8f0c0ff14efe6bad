package io.orthant.server.coordinator.read;

import static io.orthant.server.coordinator.read.ReadCluster.EVERYWHERE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.api.ExportFormat;
import io.orthant.client.api.UsersResponse;
import io.orthant.server.coordinator.read.export.ExportStream;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.placement.cluster.Release;
import io.orthant.server.simulated.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages and streams over 40 ranges on n1 to n3. Durations are in simulated time. */
class ManyRangesExportTest {
    private static final int RANGE_COUNT = 40;
    private static final long RANGE_SIZE = 1 << 20;
    private static final Duration ROUND_TRIP = Duration.ofMillis(4);

    private final ReadCluster cluster = new ReadCluster(1, 3, FanOut.DEFAULT).createRanges(RANGE_COUNT, RANGE_SIZE);
    private final Simulation simulation = cluster.simulation;

    @ParameterizedTest
    @CsvSource({"TEXT, false", "TEXT, true", "ROARING64, true"})
    void smallStreamTakesFewRoundTrips(ExportFormat format, boolean needsLength) throws IOException {
        long[] audience = addAudience(3);
        QueryCoordinator queries = getEntryWithLatency();
        long startNanos = simulation.getNanoTime();

        ExportStream stream = simulation.awaitResult(queries.openExport("a", format, needsLength, EVERYWHERE));

        assertThat(cluster.readExport(stream, format, () -> {})).isEqualTo(audience);
        assertThat(getElapsed(startNanos)).isLessThan(ROUND_TRIP.multipliedBy(RANGE_COUNT / 2));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 4, 100, 119, 120, 1000})
    void pageTakesFewRoundTrips(int limit) {
        long[] audience = addAudience(3);
        QueryCoordinator queries = getEntryWithLatency();
        long startNanos = simulation.getNanoTime();

        UsersResponse page = simulation.awaitResult(queries.listUsers("a", limit, EVERYWHERE, _ -> {}));

        assertThat(page.userIds()).isEqualTo(Arrays.copyOf(audience, Math.min(limit, audience.length)));
        assertThat(page.nextId()).isEqualTo(limit < audience.length ? audience[limit] : null);
        assertThat(getElapsed(startNanos)).isLessThan(ROUND_TRIP.multipliedBy(RANGE_COUNT / 2));
    }

    /** Full chunks take almost no bytes, so the sparse ranges after them exceed every estimate. */
    @ParameterizedTest
    @CsvSource({"TEXT, false", "TEXT, true", "ROARING64, true"})
    void rangesOfUnevenDensityAreReadWhole(ExportFormat format, boolean needsLength) throws IOException {
        long[] audience = LongStream.range(0, RANGE_COUNT)
                .flatMap(index -> LongStream.range(0, index % 20 < 2 ? 2_000 : index % 20 < 5 ? 65_536 : 9_000)
                        .map(offset -> index * RANGE_SIZE + offset * (index % 20 < 5 ? 1 : 101)))
                .toArray();
        cluster.addUsers("a", audience);

        ExportStream stream = simulation.awaitResult(
                cluster.getNode("n2").queries().openExport("a", format, needsLength, EVERYWHERE));

        assertThat(cluster.readExport(stream, format, () -> {})).isEqualTo(audience);
    }

    @Test
    void clusterBelowTheSecondFeatureVersionGetsOnlyRequestsForOneRange() {
        long[] audience = addAudience(3);
        cluster.maxFeatureVersion = Release.FIRST_FEATURE_VERSION;
        simulation
                .getNetwork()
                .setObserver((_, _, _, message, _) -> assertThat(!(message instanceof Message.Call call)
                                || call.request() instanceof Request.Frame
                                || call.request() instanceof Request.SelectIds)
                        .isTrue());

        assertThat(simulation
                        .awaitResult(getEntryWithLatency().listUsers("a", 1000, EVERYWHERE, _ -> {}))
                        .userIds())
                .isEqualTo(audience);
    }

    @ParameterizedTest
    @CsvSource({
        "TEXT, false, true", "TEXT, true, true", "ROARING64, true, true",
        "TEXT, false, false", "TEXT, true, false", "ROARING64, true, false"
    })
    void streamWaitsOnlyOnceForAFailedNode(ExportFormat format, boolean needsLength, boolean isPaused)
            throws IOException {
        long[] audience = addAudience(10_000);
        ExportStream stream = simulation.awaitResult(getEntry().openExport("a", format, needsLength, EVERYWHERE));
        simulation.runFor(Duration.ofSeconds(1));
        ReadCluster.TestNode faultyNode = getBusiestPeer();
        long startNanos = simulation.getNanoTime();

        long[] exported = cluster.readExport(
                stream, format, isPaused ? faultyNode.process()::pause : faultyNode.machine()::killProcess);

        assertThat(exported).isEqualTo(audience);
        assertThat(getElapsed(startNanos)).isLessThan(Duration.ofMillis(1_500));
    }

    @Test
    void streamWithALengthWaitsForAPausedNodeIfItsRangesHaveChanged() throws IOException {
        long[] audience = addAudience(10_000);
        ExportStream stream = simulation.awaitResult(getEntry().openExport("a", ExportFormat.TEXT, true, EVERYWHERE));
        simulation.runFor(Duration.ofSeconds(1));
        ReadCluster.TestNode faultyNode = getBusiestPeer();

        long[] exported = cluster.readExport(stream, ExportFormat.TEXT, () -> {
            cluster.addUsers(
                    "a",
                    LongStream.range(0, RANGE_COUNT)
                            .map(index -> index * RANGE_SIZE + 1)
                            .toArray());
            faultyNode.process().pause();
            simulation.schedule(MILLISECONDS.toNanos(3_500), faultyNode.process()::resume);
        });

        assertThat(exported).isEqualTo(audience);
    }

    private long[] addAudience(int countPerRange) {
        long[] audience = LongStream.range(0, RANGE_COUNT)
                .flatMap(index -> LongStream.range(0, countPerRange).map(offset -> index * RANGE_SIZE + 100 * offset))
                .toArray();
        cluster.addUsers("a", audience);
        return audience;
    }

    private QueryCoordinator getEntry() {
        return cluster.getNode("n2").queries();
    }

    private QueryCoordinator getEntryWithLatency() {
        simulation.getNetwork().setInterceptor((_, _, _) -> ROUND_TRIP.toNanos() / 2);
        return getEntry();
    }

    private ReadCluster.TestNode getBusiestPeer() {
        ReadCluster.TestNode first = cluster.getNode("n1");
        ReadCluster.TestNode third = cluster.getNode("n3");
        ReadCluster.TestNode busiest = countPinnedVersions(first) > countPinnedVersions(third) ? first : third;
        assertThat(countPinnedVersions(busiest)).isGreaterThanOrEqualTo(10);
        return busiest;
    }

    private static double countPinnedVersions(ReadCluster.TestNode node) {
        return node.process()
                .getEnvironment()
                .metrics()
                .get("orthant.read.pinned.versions")
                .gauge()
                .value();
    }

    private Duration getElapsed(long startNanos) {
        return Duration.ofNanos(simulation.getNanoTime() - startNanos);
    }
}
