package io.orthant.server.coordinator.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.placement.cluster.RangeInfo;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts in a large cluster of three zones whose delegates answer probes, but cannot finish their requests. */
class StalledDelegateTest {
    private static final int CLUSTER_SIZE = Integer.getInteger("nodes", 48);
    private static final int RANGE_COUNT = 2 * CLUSTER_SIZE;
    private static final long RANGE_SIZE = 1 << 19;

    private final ReadCluster cluster = new ReadCluster(1, CLUSTER_SIZE, FanOut.DEFAULT, true, 3);
    private final Simulation simulation = cluster.simulation;
    private int stallNoticeCount;

    @BeforeEach
    void loadRanges() {
        cluster.loadOneUserPerRange("a", RANGE_COUNT, RANGE_SIZE, 50L << 20);
        simulation.runFor(Duration.ofSeconds(15));
        simulation.getNetwork().setObserver((_, _, _, message, _) -> {
            if (message instanceof Message.StallNotice) {
                stallNoticeCount++;
            }
        });
        runLoad(listNodeIds(_ -> true), this::countAllUsers);
    }

    @ParameterizedTest
    @CsvSource({"z0, z1", "z0, z2", "z1, z0", "z1, z2", "z2, z0", "z2, z1"})
    void countsAvoidAZoneThatOnlySomeNodesStillReach(String lostZone, String lateZone) {
        List<String> lostNodeIds = listZone(lostZone);
        List<String> lateNodeIds = listZone(lateZone).stream()
                .filter(_ -> simulation.getRandom().nextInt(3) > 0)
                .toList();
        cluster.cutLinks(
                lostNodeIds, listNodeIds(nodeId -> !lostNodeIds.contains(nodeId) && !lateNodeIds.contains(nodeId)));

        Duration maxLatency = runLoad(listNodeIds(nodeId -> !lostNodeIds.contains(nodeId)), this::countAllUsers);

        assertThat(maxLatency).isLessThan(Duration.ofMillis(750));
    }

    /** Each limit is within 4% of the latency without stall notices. */
    @ParameterizedTest
    @CsvSource({"0, 1550", "1, 1650", "2, 3000"})
    void substitutesDoNotDelayTheErrorForALostMajority(int lostZoneCount, long maxLatencyMillis) {
        List<RangeInfo> ranges = cluster.listRanges();
        List<String> lostNodeIds = new ArrayList<>();
        for (int index = 0; index < 2; index++) {
            String voter = ranges.get(RANGE_COUNT / 2).getVoterNodeIds().get(index);
            lostNodeIds.addAll(index < lostZoneCount ? listZone(cluster.getZone(voter)) : List.of(voter));
        }
        List<Long> lostFirstIds = ranges.stream()
                .filter(range -> range.getVoterNodeIds().stream()
                                .filter(lostNodeIds::contains)
                                .count()
                        > 1)
                .map(range -> range.descriptor().interval().firstId())
                .toList();
        List<String> survivors = listNodeIds(nodeId -> !lostNodeIds.contains(nodeId));
        cluster.cutLinks(lostNodeIds, survivors);

        Duration maxLatency = runLoad(
                survivors,
                queries -> queries.count("a", ReadCluster.EVERYWHERE).handle((_, failure) -> {
                    assertThat(failure instanceof OrthantException ? failure : failure.getCause())
                            .isInstanceOfSatisfying(OrthantException.class, error -> {
                                assertThat(error.getCode()).isEqualTo(ErrorCode.RANGE_UNAVAILABLE);
                                assertThat(error.getFailedRanges())
                                        .map(range -> range.fromId())
                                        .isEqualTo(lostFirstIds);
                            });
                    return null;
                }));

        assertThat(maxLatency).isLessThan(Duration.ofMillis(maxLatencyMillis));
    }

    @Test
    void overloadCausesNoStallNotice() {
        cluster.nodes.forEach(node ->
                node.machine().setMaxWorkerDelayNanos(Duration.ofMillis(100).toNanos()));

        Duration maxLatency = runLoad(listNodeIds(_ -> true), this::countAllUsers);

        assertThat(maxLatency).isGreaterThan(Duration.ofSeconds(1));
        assertThat(stallNoticeCount).isZero();
    }

    private CompletableFuture<?> countAllUsers(QueryCoordinator queries) {
        return queries.count("a", ReadCluster.EVERYWHERE)
                .thenAccept(response -> assertThat(response.count()).isEqualTo(RANGE_COUNT));
    }

    private List<String> listZone(String zone) {
        return listNodeIds(nodeId -> cluster.getZone(nodeId).equals(zone));
    }

    private List<String> listNodeIds(Predicate<String> filter) {
        return cluster.nodes.stream()
                .map(ReadCluster.TestNode::getNodeId)
                .filter(filter)
                .toList();
    }

    /** Sends 400 requests per second for 1.5 s, and returns the maximum latency. */
    private Duration runLoad(List<String> entryNodeIds, Function<QueryCoordinator, CompletableFuture<?>> sender) {
        List<CompletableFuture<Long>> latencies = new ArrayList<>();
        for (int index = 0; index < 600; index++) {
            String nodeId = entryNodeIds.get(simulation.getRandom().nextInt(entryNodeIds.size()));
            long startNanos = simulation.getNanoTime();
            latencies.add(sender.apply(cluster.getNode(nodeId).queries())
                    .thenApply(_ -> simulation.getNanoTime() - startNanos));
            simulation.runFor(Duration.ofNanos(2_500_000));
        }
        return Duration.ofNanos(
                latencies.stream().mapToLong(simulation::awaitResult).max().orElseThrow());
    }
}
