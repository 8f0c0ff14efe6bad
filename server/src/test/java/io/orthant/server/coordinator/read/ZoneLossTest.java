package io.orthant.server.coordinator.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.write.protocol.WriteMessages;
import io.orthant.server.rpc.FailureDetector;
import io.orthant.server.simulated.*;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cuts off one of three zones of a large cluster, while counts and scattered updates enter at the other nodes. */
class ZoneLossTest {
    private static final int CLUSTER_SIZE = Integer.getInteger("nodes", 96);
    private static final int RANGE_COUNT = CLUSTER_SIZE;
    private static final long RANGE_SIZE = 1 << 19;

    private final ReadCluster cluster = new ReadCluster(1, CLUSTER_SIZE, FanOut.DEFAULT, true, 3);
    private final Simulation simulation = cluster.simulation;

    private record Delegate(String nodeId, Request.DelegateRole role) {}

    private final Set<Delegate> delegates = new HashSet<>();

    private final Map<String, Integer> probeCountsByNodeId = new HashMap<>();
    private long maxLatencyNanos;
    private int stallNoticeCount;

    @ParameterizedTest
    @ValueSource(strings = {"z0", "z1", "z2"})
    void warmSubstitutesTakeOverWithFewProbesUntilTheZoneHasRecovered(String lostZone) {
        cluster.loadOneUserPerRange("a", RANGE_COUNT, RANGE_SIZE, 50L << 20);
        simulation.runFor(Duration.ofSeconds(15));
        Map<Boolean, List<String>> nodeIdsByLoss = cluster.nodes.stream()
                .map(ReadCluster.TestNode::getNodeId)
                .collect(Collectors.partitioningBy(
                        nodeId -> cluster.getZone(nodeId).equals(lostZone)));
        List<String> survivors = nodeIdsByLoss.getOrDefault(false, List.of());
        observeTraffic(_ -> true);
        runLoad(survivors);
        Set<Delegate> warmDelegates = Set.copyOf(delegates);
        probeCountsByNodeId.clear();
        observeTraffic(Set.copyOf(survivors)::contains);

        cluster.cutLinks(nodeIdsByLoss.getOrDefault(true, List.of()), survivors);
        runLoad(survivors);

        assertThat(delegates).isSubsetOf(warmDelegates);
        assertThat(Collections.max(probeCountsByNodeId.values())).isLessThan(5 * CLUSTER_SIZE);
        assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofMillis(150));

        // The controller marks the lost nodes as down, and later as up. Their roles return only after a delay.
        simulation.runFor(Duration.ofSeconds(5));
        runLoad(survivors);
        simulation.getNetwork().healLinks();
        simulation.runFor(Duration.ofSeconds(3));
        observeTraffic(_ -> true);
        assertThat(findDelegateZones(survivors)).doesNotContain(lostZone);
        simulation.runFor(Duration.ofSeconds(15));
        assertThat(findDelegateZones(survivors)).contains(lostZone);
        assertThat(stallNoticeCount).isZero();
    }

    private List<String> findDelegateZones(List<String> entryNodeIds) {
        delegates.clear();
        entryNodeIds.forEach(nodeId ->
                simulation.awaitResult(cluster.getNode(nodeId).queries().count("a", ReadCluster.EVERYWHERE)));
        return delegates.stream()
                .map(delegate -> cluster.getZone(delegate.nodeId()))
                .toList();
    }

    private void observeTraffic(Predicate<String> isObserved) {
        simulation.getNetwork().setObserver((sender, receiver, _, message, _) -> {
            if (!isObserved.test(sender) || !isObserved.test(receiver)) {
                return;
            }
            if (message instanceof Message.Call call && call.request() instanceof Request.Delegate request) {
                delegates.add(new Delegate(receiver, request.role()));
            } else if (message instanceof FailureDetector.Ping || message instanceof WriteMessages.LeaderProbe) {
                probeCountsByNodeId.merge(receiver, 1, Integer::sum);
            } else if (message instanceof Message.StallNotice) {
                stallNoticeCount++;
            }
        });
    }

    /** Sends 800 counts and 100 updates per second, for two seconds. */
    private void runLoad(List<String> entryNodeIds) {
        List<CompletableFuture<?>> requests = new ArrayList<>();
        for (int index = 0; index < 1_600; index++) {
            ReadCluster.TestNode entry =
                    cluster.getNode(entryNodeIds.get(simulation.getRandom().nextInt(entryNodeIds.size())));
            long startNanos = simulation.getNanoTime();
            requests.add(entry.queries().count("a", ReadCluster.EVERYWHERE).thenAccept(response -> {
                assertThat(response.count()).isEqualTo(RANGE_COUNT);
                maxLatencyNanos = Math.max(maxLatencyNanos, simulation.getNanoTime() - startNanos);
            }));
            if (index % 8 == 0) {
                requests.add(ReadCluster.startAdd(entry, "b", listFirstIds()));
            }
            simulation.runFor(Duration.ofNanos(1_250_000));
        }
        requests.forEach(simulation::awaitResult);
    }

    private static long[] listFirstIds() {
        return LongStream.range(0, RANGE_COUNT).map(index -> index * RANGE_SIZE).toArray();
    }
}
