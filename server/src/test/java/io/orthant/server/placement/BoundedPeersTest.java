package io.orthant.server.placement;

import static io.orthant.server.placement.PlacementCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.NodeState;
import io.orthant.server.placement.cluster.PlacementMessages.DirectoryReply;
import io.orthant.server.placement.cluster.PlacementMessages.Metadata;
import io.orthant.server.placement.cluster.PlacementMessages.MetadataRequest;
import io.orthant.server.placement.cluster.PlacementMessages.ReportReply;
import io.orthant.server.placement.cluster.PlacementMessages.Scope;
import io.orthant.server.placement.cluster.PlacementMessages.StoreMetadataRequest;
import io.orthant.server.placement.directory.MetadataKeys;
import io.orthant.server.simulated.SimulatedNetwork.Interceptor;
import io.orthant.server.transport.Transport.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The control traffic of a cluster that is too large for its nodes to contact all others. */
class BoundedPeersTest {
    private static final int NODE_COUNT = 60;
    private static final int SOURCE_COUNT = 15;

    private final PlacementCluster cluster = PlacementCluster.found(1, NODE_COUNT, 3);

    BoundedPeersTest() {
        cluster.runFor(3);
    }

    @Test
    void fetchesSurveysAndRefreshesWithoutAControllerReachFewPeers() {
        pauseSystemVoters();
        Map<String, Set<String>> peersByNodeId = new HashMap<>();
        cluster.simulation
                .getNetwork()
                .setObserver((sender, receiver, _, _, _) -> peersByNodeId
                        .computeIfAbsent(sender, _ -> new HashSet<>())
                        .add(receiver));

        for (int round = 0; round < 3; round++) {
            runOnUnpausedNodes(nodeId -> cluster.getAdmin(nodeId).fetchMetadata());
            runOnUnpausedNodes(nodeId -> cluster.getAdmin(nodeId).listRanges());
            for (int refresh = 0; refresh < 20; refresh++) {
                runOnUnpausedNodes(nodeId -> CompletableFuture.runAsync(
                        () -> cluster.getView(nodeId).requestRefresh(IdInterval.ALL),
                        cluster.getNode(nodeId).process().getEnvironment().loop()));
            }
        }

        List<Integer> peerCounts =
                peersByNodeId.values().stream().map(Set::size).sorted().toList();
        assertThat(peerCounts.get(peerCounts.size() / 2)).isLessThan(12);
    }

    @Test
    void fetchFindsMetadataThatOnlyOneDistantNodeHas() {
        pauseSystemVoters();
        cluster.simulation
                .getNetwork()
                .setInterceptor((_, _, message) -> message instanceof DirectoryReply ? Interceptor.DROP : 0);
        Metadata newer = new Metadata(Long.MAX_VALUE, Map.of(MetadataKeys.USER_PREFIX + "key", "value"));
        cluster.getNode("n59")
                .process()
                .getTransport()
                .send("n59", Lane.INTERACTIVE, new StoreMetadataRequest(1, newer));

        cluster.await(cluster.getAdmin("n15").fetchMetadata());

        assertThat(cluster.getView("n15").getMetadata()).containsEntry("key", "value");
    }

    @Test
    void fetchFailsOnlyIfNeitherTheControllerNorAnyHubAnswers() {
        pauseSystemVoters();
        Set<String> silentHubNodeIds = new HashSet<>();
        for (int silentHubCount : List.of(5, 6)) {
            cluster.simulation.getNetwork().setInterceptor((_, receiver, message) -> {
                if (message instanceof MetadataRequest request && request.scope() == Scope.ALL_MEMBERS) {
                    if (silentHubNodeIds.size() < silentHubCount) {
                        silentHubNodeIds.add(receiver);
                    }
                    return silentHubNodeIds.contains(receiver) ? Interceptor.DROP : 0;
                }
                return 0;
            });
            CompletableFuture<Void> fetch = cluster.getAdmin("n59").fetchMetadata();
            if (silentHubCount == 5) {
                cluster.await(fetch);
            } else {
                assertThatThrownBy(() -> cluster.await(fetch)).hasMessageContaining("may have missed a revocation");
            }
        }
    }

    @Test
    void surveyThroughAHubFindsAStoppedNode() {
        pauseSystemVoters();
        cluster.killNode("n58");
        cluster.runFor(3);

        assertThat(cluster.await(cluster.getAdmin("n59").surveyNodes()))
                .filteredOn(node -> node.state() != NodeState.UP)
                .map(NodeInfo::nodeId)
                .hasSize(4)
                .contains("n58");
    }

    @Test
    void routesReachAllNodesThroughTheSourcesAlsoAfterTheirFailure() {
        Set<String> directNodeIds = new HashSet<>();
        cluster.simulation.getNetwork().setObserver((_, receiver, _, message, _) -> {
            if (message instanceof ReportReply reply && !reply.delta().routes().isEmpty()) {
                directNodeIds.add(receiver);
            }
        });
        splitAndAwaitRoutes(2);
        assertThat(directNodeIds).hasSizeLessThanOrEqualTo(SOURCE_COUNT);

        List<String> sourceNodeIds = new ArrayList<>(directNodeIds);
        cluster.listRanges().forEach(range -> sourceNodeIds.removeAll(range.getVoterNodeIds()));
        sourceNodeIds.removeAll(cluster.getSystemVoters());
        sourceNodeIds.forEach(cluster::killNode);
        splitAndAwaitRoutes(3);
    }

    private void splitAndAwaitRoutes(int rangeCount) {
        cluster.await(cluster.getAdmin().split((rangeCount - 1) * PlacementCluster.CHUNK, TIMEOUT));
        cluster.runFor(7);
        assertThat(cluster.getRunningNodeIds())
                .allSatisfy(nodeId -> assertThat(cluster.getView(nodeId).getRoutes(IdInterval.ALL))
                        .hasSize(rangeCount));
    }

    private void pauseSystemVoters() {
        cluster.getSystemVoters()
                .forEach(nodeId -> cluster.getNode(nodeId).process().pause());
    }

    private void runOnUnpausedNodes(Function<String, CompletableFuture<?>> operation) {
        cluster.await(CompletableFuture.allOf(cluster.getRunningNodeIds().stream()
                .filter(nodeId -> !cluster.getNode(nodeId).process().isPaused())
                .map(operation)
                .toArray(CompletableFuture<?>[]::new)));
        cluster.simulation.runFor(Duration.ofMillis(100));
    }
}
