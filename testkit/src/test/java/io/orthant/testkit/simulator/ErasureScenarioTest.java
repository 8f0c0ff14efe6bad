package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.expression.TagSet;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.node.NodeCore;
import io.orthant.server.replica.range.LocalReplica;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The record of a drop expires in every range, although no client's operation follows it. */
class ErasureScenarioTest {
    private final Scenario scenario = new Scenario();

    @Test
    void recordOfTheLastDropExpiresInAllReplicas() {
        scenario.splitRange(Scenario.RIGHT_RANGE_ID);
        NodeCore core = scenario.getNode("n1").findCore();
        WriteOptions options = WriteOptions.withTimeout(Duration.ofSeconds(5));
        scenario.simulation.awaitResult(core.getTagOperations().saveTag("dropped", "ALL", false, options));
        scenario.simulation.awaitResult(core.getTagOperations().dropTags(TagSet.ofName("dropped"), options));

        scenario.runForMillis(15 * 60_000);

        List<LocalReplica> replicas = scenario.cluster.getNodes().stream()
                .flatMap(node -> Stream.of(node.findReplica(0), node.findReplica(Scenario.RIGHT_RANGE_ID)))
                .filter(Objects::nonNull)
                .toList();
        assertThat(replicas)
                .hasSize(6)
                .allMatch(replica -> replica.getView().tagVersions().isEmpty());
        scenario.healAndCheck();
    }
}
