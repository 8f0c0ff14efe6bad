package io.orthant.server.coordinator.read.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Configuration;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.replica.TestMembers;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.simulated.*;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Twelve equal ranges on three nodes, all led by n1. */
class NodeScoresTest {
    private static final List<String> NODE_IDS = List.of("n1", "n2", "n3");
    private static final Configuration MEMBERS = new Configuration(
            1,
            List.of(
                    TestMembers.createVoter(1, "n1"),
                    TestMembers.createVoter(2, "n2"),
                    TestMembers.createVoter(3, "n3")),
            4);
    private static final List<Route> ROUTES = LongStream.range(0, 12)
            .mapToObj(index ->
                    new Route(new RangeDescriptor(new IdInterval(index << 16, ((index + 1) << 16) - 1), MEMBERS), "n1"))
            .toList();
    private static final long UNIT_NANOS = 50_000;

    private final Simulation simulation = new Simulation(1, new RecordCodec(List.of()));
    private final Map<String, Long> penaltiesByNodeId = new HashMap<>();
    private final NodeScores scores = new NodeScores(
            simulation.addMachine("coordinator").startProcess().getEnvironment().loop(),
            nodeId -> penaltiesByNodeId.getOrDefault(nodeId, 0L));

    @Test
    void smallBatchStaysOnTheLeaderAndALargeOneSpreadsEvenly() {
        runRounds(30, 1);
        assertThat(countRanges(1)).containsExactly(12, 0, 0);
        assertThat(countRanges(128)).containsExactly(4, 4, 4);
    }

    @Test
    void largeBatchAvoidsASlowNodeBeforeItHasABacklogAndReturnsWhenItRecovers() {
        runRounds(300, 1);
        runRounds(30, 5);
        assertThat(countRanges(128).getFirst()).isEqualTo(1);
        runRounds(100, 1);
        assertThat(countRanges(128)).containsExactly(4, 4, 4);
    }

    @Test
    void rangesKeepTheirEvaluatorsWhileSmallBacklogsComeAndGo() {
        runRounds(30, 1);
        List<String> expected = chooseEvaluators(1_000);
        for (String nodeId : NODE_IDS) {
            NodeScores.Work work = scores.startWork(nodeId, 4, 8);
            assertThat(chooseEvaluators(1_000)).isEqualTo(expected);
            work.close();
        }
    }

    @Test
    void rangesLeaveAStalledNodeUntilItResponds() {
        runRounds(30, 1);
        NodeScores.Work work = scores.startWork("n1", 12, 1);
        simulation.runFor(Duration.ofMillis(10));
        assertThat(countRanges(1)).containsExactly(0, 6, 6);
        work.close();
        assertThat(countRanges(1)).containsExactly(12, 0, 0);
    }

    @Test
    void nodeThatDeclinedGetsNoRangesForHalfASecond() {
        runRounds(30, 1);
        scores.recordDecline("n2");
        assertThat(countRanges(128)).containsExactly(6, 0, 6);
        simulation.runFor(Duration.ofMillis(500));
        assertThat(countRanges(128)).containsExactly(4, 4, 4);
    }

    @Test
    void penalizedNodesStillRelieveAMuchSlowerOne() {
        runRounds(30, 1);
        penaltiesByNodeId.putAll(Map.of("n2", 20_000_000L, "n3", 20_000_000L));
        assertThat(countRanges(10)).containsExactly(12, 0, 0);
        runRounds(30, 10);
        assertThat(countRanges(10).getFirst()).isLessThan(6);
    }

    @Test
    void hedgeTargetNeedsAMuchShorterBacklog() {
        scores.startWork("n1", 1, 1);
        simulation.runFor(Duration.ofMillis(50));
        scores.startWork("n2", 1, 1);
        simulation.runFor(Duration.ofMillis(100));
        scores.startWork("n3", 1, 1);
        simulation.runFor(Duration.ofMillis(50));
        assertThat(scores.hasComparableBacklog("n2", "n1")).isTrue();
        assertThat(scores.hasComparableBacklog("n3", "n1")).isFalse();
    }

    private void runRounds(int roundCount, int leaderSlowdown) {
        for (int round = 0; round < roundCount; round++) {
            for (String nodeId : NODE_IDS) {
                NodeScores.Work work = scores.startWork(nodeId, 4, 8);
                work.recordCost(40 * UNIT_NANOS * (nodeId.equals("n1") ? leaderSlowdown : 1));
                work.close();
            }
            simulation.runFor(Duration.ofMillis(10));
        }
    }

    /** Returns the number of ranges of each node in a round of {@code jobCount} counts. */
    private List<Integer> countRanges(int jobCount) {
        List<String> evaluators = chooseEvaluators(jobCount);
        return NODE_IDS.stream()
                .map(nodeId -> Collections.frequency(evaluators, nodeId))
                .toList();
    }

    private List<String> chooseEvaluators(int jobCount) {
        String[] evaluators = ROUTES.stream().map(Route::leaderNodeId).toArray(String[]::new);
        scores.spreadRanges(ROUTES, evaluators, jobCount, 0);
        return List.of(evaluators);
    }
}
