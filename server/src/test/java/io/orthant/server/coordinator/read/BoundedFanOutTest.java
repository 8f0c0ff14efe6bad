package io.orthant.server.coordinator.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.ErrorCode;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.rpc.FailureDetector;
import io.orthant.server.simulated.Simulation;
import io.orthant.server.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a large cluster, no lateness makes the entry nodes of counts contact most nodes. See journal/thousand-nodes.md. */
class BoundedFanOutTest {
    private static final int CLUSTER_SIZE = 72;
    private static final int RANGE_COUNT = CLUSTER_SIZE;

    private final ReadCluster cluster = new ReadCluster(1, CLUSTER_SIZE, FanOut.DEFAULT, true, 3);
    private final Simulation simulation = cluster.simulation;
    private final Map<String, Set<String>> peersByNodeId = new HashMap<>();
    private final Set<String> rootNodeIds = new HashSet<>();

    @BeforeEach
    void loadRanges() {
        cluster.loadOneUserPerRange("a", RANGE_COUNT, 1 << 19, 50L << 20);
        simulation.runFor(Duration.ofSeconds(15));
        simulation.getNetwork().setObserver((sender, receiver, _, message, _) -> {
            if (message instanceof Message.Call || message instanceof FailureDetector.Ping) {
                peersByNodeId.computeIfAbsent(sender, _ -> new HashSet<>()).add(receiver);
            }
            if (isDelegation(message, Request.DelegateRole.ROOT)) {
                rootNodeIds.add(receiver);
            }
        });
    }

    /** The first is as slow as the TLS handshakes of cold nodes. The second leaves the delegates responsive, so they report stalls. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void lateNodesAddFewPeersToTheMedianNode(boolean areRootsLate) {
        simulation.getNetwork().setInterceptor((sender, receiver, message) -> {
            boolean isProbe = message instanceof FailureDetector.Ping;
            boolean isLate = (isProbe || message instanceof Message.Call)
                    && (areRootsLate || !(rootNodeIds.contains(receiver) || isDelegation(message, null)));
            return isLate ? Duration.ofSeconds(2).toNanos() : 0;
        });

        startCounts(Duration.ofSeconds(4));

        List<Integer> peerCounts =
                peersByNodeId.values().stream().map(Set::size).sorted().toList();
        assertThat(peerCounts.get(CLUSTER_SIZE / 2)).isLessThanOrEqualTo(CLUSTER_SIZE / 4);
        assertThat(rootNodeIds).hasSizeLessThanOrEqualTo(6);

        simulation.getNetwork().setInterceptor((_, _, _) -> 0);
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(startCounts(Duration.ofSeconds(1)))
                .allSatisfy(count -> assertThat(simulation.awaitResult(count)).isEqualTo(RANGE_COUNT));
    }

    @Test
    void isolatedEntryNodeFailsItsCountBeforeTheTimeout() {
        ReadCluster.TestNode entry = cluster.nodes.getLast();
        simulation.getNetwork().isolateNode(entry.getNodeId());

        cluster.awaitError(entry.queries().count("a", ReadCluster.EVERYWHERE), ErrorCode.RANGE_UNAVAILABLE);

        assertThat(peersByNodeId.getOrDefault(entry.getNodeId(), Set.of())).hasSizeLessThanOrEqualTo(6);
    }

    @Test
    void countsOfAnIdleClusterNeedNoNewConnection() {
        Set<Set<String>> openPairs = new HashSet<>();
        simulation.getNetwork().setObserver((sender, receiver, lane, _, _) -> {
            if (lane == Transport.Lane.INTERACTIVE) {
                openPairs.add(Set.copyOf(List.of(sender, receiver)));
            }
        });
        simulation.runFor(Duration.ofMinutes(1));
        Set<Set<String>> usedPairs = new HashSet<>();
        simulation.getNetwork().setObserver((sender, receiver, _, message, _) -> {
            if (message instanceof Message.Call && !sender.equals(receiver)) {
                usedPairs.add(Set.of(sender, receiver));
            }
        });

        startCounts(Duration.ofSeconds(1)).forEach(simulation::awaitResult);

        assertThat(usedPairs).hasSizeGreaterThan(CLUSTER_SIZE).isSubsetOf(openPairs);
    }

    private static boolean isDelegation(Record message, Request.@Nullable DelegateRole role) {
        return message instanceof Message.Call call
                && call.request() instanceof Request.Delegate request
                && (role == null || request.role() == role);
    }

    /** Sends 100 counts per second, through each node in turn. */
    private List<CompletableFuture<Long>> startCounts(Duration duration) {
        List<CompletableFuture<Long>> counts = new ArrayList<>();
        for (int index = 0; index < duration.toMillis() / 10; index++) {
            counts.add(cluster.nodes
                    .get(index % CLUSTER_SIZE)
                    .queries()
                    .count("a", ReadCluster.EVERYWHERE)
                    .thenApply(response -> response.count()));
            simulation.runFor(Duration.ofMillis(10));
        }
        return counts;
    }
}
