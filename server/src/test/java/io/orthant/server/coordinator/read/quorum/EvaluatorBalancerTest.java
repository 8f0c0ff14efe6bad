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
import io.orthant.server.simulated.SimulatedProcess;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Several coordinators balance twelve ranges that one of three nodes leads. */
class EvaluatorBalancerTest {
    private static final int RANGE_COUNT = 12;
    private static final int COORDINATOR_COUNT = 5;
    private static final Duration STEP = Duration.ofMillis(100);
    private static final List<String> NODE_IDS = List.of("n1", "n2", "n3");
    private static final Configuration MEMBERS = new Configuration(
            1, List.of(new Member(1, "n1", true), new Member(2, "n2", true), new Member(3, "n3", true)), 4);

    private final Simulation simulation = new Simulation(1, new RecordCodec(List.of()));
    private final SimulatedProcess process =
            simulation.addMachine("coordinator").startProcess();
    private final Environment environment = process.getEnvironment();
    private final List<EvaluatorBalancer> balancers = Stream.generate(
                    () -> new EvaluatorBalancer(environment, new RpcClient(environment, process.getTransport())))
            .limit(COORDINATOR_COUNT)
            .toList();

    @Test
    void spreadsABusyLeadersRangesAndReturnsThemWhenItIsIdle() {
        assertThat(runLoad(0.1)).containsOnlyKeys("n1");
        assertThat(runLoad(1.5).values())
                .hasSize(3)
                .allSatisfy(share -> assertThat(share).isBetween(0.35, 0.65));
        assertThat(runLoad(0.1)).containsOnlyKeys("n1");
    }

    /** Applies {@code totalShare} nodes' worth of work for ten seconds, and returns each node's final utilization. */
    private Map<String, Double> runLoad(double totalShare) {
        double share = totalShare / RANGE_COUNT / COORDINATOR_COUNT;
        Map<String, Double> sharesByNodeId = new TreeMap<>();
        List<Route> routes = LongStream.range(0, RANGE_COUNT)
                .mapToObj(index -> new Route(
                        new RangeDescriptor(new IdInterval(index << 16, ((index + 1) << 16) - 1), MEMBERS), "n1"))
                .toList();
        List<Evaluation> evaluations = routes.stream()
                .map(route -> new Evaluation(
                        route.descriptor(),
                        route.getInterval(),
                        1,
                        1,
                        new long[0],
                        new long[0],
                        List.of(),
                        List.of(),
                        (long) (share * STEP.toNanos()),
                        0))
                .toList();
        for (int step = 0; step < 100; step++) {
            sharesByNodeId.clear();
            for (EvaluatorBalancer balancer : balancers) {
                routes.forEach(route -> sharesByNodeId.merge(
                        balancer.chooseEvaluator(route, environment.loop().getNanoTime()), share, Double::sum));
            }
            simulation.runFor(STEP);
            for (String nodeId : NODE_IDS) {
                int busyPermille = (int) (1_000 * Math.min(1, sharesByNodeId.getOrDefault(nodeId, 0.0)));
                Response.FrameResult result = new Response.FrameResult(
                        List.of(), nodeId.equals("n1") ? evaluations : List.of(), List.of(), busyPermille);
                balancers.forEach(balancer -> balancer.recordResult(nodeId, result));
            }
        }
        return sharesByNodeId;
    }
}
