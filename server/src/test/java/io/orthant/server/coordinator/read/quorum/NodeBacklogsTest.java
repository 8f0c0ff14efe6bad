package io.orthant.server.coordinator.read.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Configuration;
import io.orthant.raft.Member;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.coordinator.read.protocol.Evaluation;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.read.rpc.RpcClient;
import io.orthant.server.placement.Route;
import io.orthant.server.replica.RangeDescriptor;
import io.orthant.server.runtime.Environment;
import io.orthant.server.simulated.*;
import io.orthant.server.simulated.SimulatedProcess;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Nine equal ranges on three nodes, each of which usually evaluates three. */
class NodeBacklogsTest {
    private static final List<String> NODE_IDS = List.of("n1", "n2", "n3");
    private static final Configuration MEMBERS = new Configuration(
            1, List.of(new Member(1, "n1", true), new Member(2, "n2", true), new Member(3, "n3", true)), 4);
    private static final List<Route> ROUTES = LongStream.range(0, 9)
            .mapToObj(index -> new Route(
                    new RangeDescriptor(new IdInterval(index << 16, ((index + 1) << 16) - 1), MEMBERS),
                    NODE_IDS.get((int) index % 3)))
            .toList();
    private static final long JOB_COST_NANOS = 50_000;

    private final Simulation simulation = new Simulation(1, new RecordCodec(List.of()));
    private final SimulatedProcess process = simulation.addMachine("aggregator").startProcess();
    private final Environment environment = process.getEnvironment();
    private final RpcClient rpc = new RpcClient(environment, process.getTransport());
    private final EvaluatorBalancer balancer = new EvaluatorBalancer(environment, rpc);
    private int busyPermille = 300;

    @Test
    void largeBatchAvoidsASlowNodeBeforeItHasABacklogAndReturnsWhenItRecovers() {
        NodeBacklogs backlogs = new NodeBacklogs("aggregator", balancer, rpc.getDetector());
        runRounds(backlogs, 300, 1);
        assertThat(assignLargeBatch(backlogs))
                .isEqualTo(ROUTES.stream().map(Route::getPreferredNodeId).toList());

        runRounds(backlogs, 30, 5);
        assertThat(assignLargeBatch(backlogs)).containsOnlyOnce("n1");

        runRounds(backlogs, 100, 1);
        assertThat(assignLargeBatch(backlogs)).filteredOn("n1"::equals).hasSize(3);
    }

    @Test
    void aggregatorLeavesItsOwnRangesToOtherReplicas() {
        NodeBacklogs backlogs = new NodeBacklogs("n1", balancer, rpc.getDetector());
        runRounds(backlogs, 300, 1);

        assertThat(assignRanges(backlogs, 10)).doesNotContain("n1");
    }

    @Test
    void busyNodesStillRelieveAMuchSlowerOne() {
        NodeBacklogs backlogs = new NodeBacklogs("aggregator", balancer, rpc.getDetector());
        busyPermille = 900;
        runRounds(backlogs, 300, 1);
        runRounds(backlogs, 30, 5);

        assertThat(assignLargeBatch(backlogs)).filteredOn("n1"::equals).hasSizeLessThan(3);
    }

    @Test
    void capacityIsSpareWhileFewNodesAreBehind() {
        NodeBacklogs backlogs = new NodeBacklogs("aggregator", balancer, rpc.getDetector());
        NodeBacklogs.Reservation reservation = backlogs.createReservation(1, 0);
        List.of("n1", "n2", "n3", "n4").forEach(nodeId -> reservation.addRange(ROUTES.getFirst(), nodeId, 0));
        long lateNanos = Duration.ofMillis(50).toNanos();
        reservation.releaseShare("n1");
        reservation.releaseShare("n2");
        assertThat(backlogs.hasSpareCapacity(lateNanos)).isFalse();

        reservation.releaseShare("n3");

        assertThat(backlogs.hasSpareCapacity(lateNanos)).isTrue();
    }

    @Test
    void hedgeTargetNeedsAMuchShorterBacklog() {
        NodeBacklogs backlogs = new NodeBacklogs("aggregator", balancer, rpc.getDetector());
        reserveRange(backlogs, "n1", Duration.ZERO);
        reserveRange(backlogs, "n2", Duration.ofMillis(50));
        reserveRange(backlogs, "n3", Duration.ofMillis(150));
        long now = Duration.ofMillis(200).toNanos();

        assertThat(backlogs.hasComparableBacklog("n2", "n1", now)).isTrue();
        assertThat(backlogs.hasComparableBacklog("n3", "n1", now)).isFalse();
    }

    private static void reserveRange(NodeBacklogs backlogs, String nodeId, Duration startTime) {
        backlogs.createReservation(1, startTime.toNanos()).addRange(ROUTES.getFirst(), nodeId, startTime.toNanos());
    }

    private void runRounds(NodeBacklogs backlogs, int roundCount, int firstNodeSlowdown) {
        for (int round = 0; round < roundCount; round++) {
            long now = environment.loop().getNanoTime();
            for (Route route : ROUTES) {
                String nodeId = route.getPreferredNodeId();
                long costNanos = JOB_COST_NANOS * 10 * (nodeId.equals("n1") ? firstNodeSlowdown : 1);
                List<Evaluation> evaluations = List.of(new Evaluation(
                        route.descriptor(),
                        route.getInterval(),
                        1,
                        1,
                        new long[0],
                        new long[0],
                        List.of(),
                        List.of(),
                        costNanos,
                        0));
                backlogs.createReservation(10, now).recordCosts(nodeId, evaluations, now);
                balancer.recordResult(
                        nodeId, new Response.FrameResult(List.of(), evaluations, List.of(), busyPermille));
            }
            simulation.runFor(Duration.ofMillis(10));
        }
    }

    private List<String> assignLargeBatch(NodeBacklogs backlogs) {
        return assignRanges(backlogs, 128);
    }

    private List<String> assignRanges(NodeBacklogs backlogs, int jobCount) {
        long now = environment.loop().getNanoTime();
        NodeBacklogs.Reservation reservation = backlogs.createReservation(jobCount, now);
        ROUTES.forEach(route -> reservation.addRange(route, route.getPreferredNodeId(), now));
        List<String> nodeIds = ROUTES.stream()
                .map(route -> reservation.divertRange(route, route.getPreferredNodeId()))
                .toList();
        reservation.releaseAll();
        return nodeIds;
    }
}
