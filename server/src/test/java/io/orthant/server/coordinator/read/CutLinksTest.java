package io.orthant.server.coordinator.read;

import static io.orthant.server.coordinator.read.ReadCluster.EVERYWHERE;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.api.TagCount;
import io.orthant.client.api.TagSelection;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that reaches every replica answers, whichever links between the nodes that work for it are cut. */
class CutLinksTest {
    private static final long RANGE_SIZE = 1 << 19;

    private ReadCluster cluster;
    private Simulation simulation;

    @ParameterizedTest
    @CsvSource({"1, 1, 0", "3, 1, 600", "0, 1, 600", "3, 2, 0"})
    void countsSucceedBesideDelegatesThatReachNoMajority(int zoneCount, int cutDelegateCount, long delayMillis) {
        cluster = new ReadCluster(1, 9, new FanOut(0, 12), false, zoneCount).createRanges(3, RANGE_SIZE);
        simulation = cluster.simulation;
        cluster.addUsers("a", 0, RANGE_SIZE, 2 * RANGE_SIZE);
        Set<String> delegateIds = new LinkedHashSet<>();
        simulation.getNetwork().setObserver((_, receiverId, _, message, _) -> {
            if (message instanceof Message.Call call && call.request() instanceof Request.Delegate) {
                delegateIds.add(receiverId);
            }
        });
        // The first substitute gets a copy of some counts.
        for (int index = 0; index < 2_000 && delegateIds.size() < 2; index++) {
            countUsers(cluster.nodes.getLast());
        }
        List<String> cutIds = List.copyOf(delegateIds).subList(0, cutDelegateCount);
        // The first node runs the controller, which would otherwise list the delegates as down.
        List<String> replicaIds = cluster.listRanges().stream()
                .map(range -> range.getVoterNodeIds().stream()
                        .filter(nodeId -> !nodeId.equals("n1") && !delegateIds.contains(nodeId))
                        .limit(2)
                        .toList())
                .filter(nodeIds -> nodeIds.size() == 2)
                .toList()
                .getLast();
        cluster.cutLinks(cutIds, replicaIds);
        // The error of a cut delegate overtakes the result of a healthy one.
        simulation
                .getNetwork()
                .setInterceptor((senderId, _, message) -> !cutIds.contains(senderId)
                                && message instanceof Message.Reply reply
                                && reply.response() instanceof Response.DelegateResult
                        ? Duration.ofMillis(delayMillis).toNanos()
                        : 0);

        simulation.getNetwork().setMaxLatencyNanos(Duration.ofMillis(20).toNanos());

        for (int round = 0; round < 10; round++) {
            for (ReadCluster.TestNode node : cluster.nodes) {
                if (!cutIds.contains(node.getNodeId())) {
                    assertThat(countUsers(node)).isEqualTo(3);
                }
            }
        }
    }

    /** With 81 nodes, the reduction tree has three levels. */
    @Test
    void breakdownsAndListingsSucceedThroughTheThirdZone() {
        int nodeCount = 81;
        int rangeCount = 2 * nodeCount;
        cluster = new ReadCluster(1, nodeCount, FanOut.DEFAULT, true, 3);
        simulation = cluster.simulation;
        cluster.loadOneUserPerRange("a", rangeCount, RANGE_SIZE, 50L << 20);
        simulation.runFor(Duration.ofSeconds(15));
        cluster.cutLinks(listZone("z0"), listZone("z2"));
        simulation.runFor(Duration.ofSeconds(1));

        for (String nodeId : listZone("z1").subList(0, 6)) {
            QueryCoordinator queries = cluster.getNode(nodeId).queries();
            long startNanos = simulation.getNanoTime();
            assertThat(simulation
                            .awaitResult(queries.computeBreakdown("a", new TagSelection("", null, null), EVERYWHERE))
                            .tags())
                    .containsExactly(new TagCount("a", rangeCount));
            assertThat(Duration.ofNanos(simulation.getNanoTime() - startNanos)).isLessThan(Duration.ofSeconds(1));
            assertThat(simulation
                            .awaitResult(queries.listTags("", null, 10, EVERYWHERE))
                            .tags())
                    .containsExactly(new TagCount("a", rangeCount));
        }
    }

    private long countUsers(ReadCluster.TestNode node) {
        return simulation.awaitResult(node.queries().count("a", EVERYWHERE)).count();
    }

    private List<String> listZone(String zone) {
        return cluster.nodes.stream()
                .map(ReadCluster.TestNode::getNodeId)
                .filter(nodeId -> cluster.getZone(nodeId).equals(zone))
                .toList();
    }
}
