package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.simulated.SimulatedNetwork;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Only the link between the followers n2 and n3 is cut (journal/bug-cut-link-after-reboot.md). */
class RebootWithCutLinkScenarioTest {
    private final Scenario scenario = new Scenario();
    private final SimulatedNetwork network = scenario.simulation.getNetwork();

    @BeforeEach
    void cutLink() {
        network.cutLink("n2", "n3");
        network.cutLink("n3", "n2");
        scenario.runForMillis(5000);
        assertThat(scenario.clients.tryUpdate(scenario.getNode("n2"), IdInterval.ALL))
                .isTrue();
        assertThat(scenario.clients.tryCount(scenario.getNode("n2"), IdInterval.ALL))
                .isTrue();
    }

    @Test
    @ExpectedToFail(value = "neither follower can reach its second witness", withExceptions = AssertionError.class)
    void updateSucceedsAfterARebootOfAllMembers() {
        rebootNodes(List.of("n1", "n2", "n3"));

        assertThat(scenario.clients.tryUpdate(scenario.getNode("n1"), IdInterval.ALL))
                .as("update through n1")
                .isTrue();
    }

    @Test
    @ExpectedToFail(value = "n2 reaches only one replica that attests", withExceptions = AssertionError.class)
    void countSucceedsThroughTheRebootedNode() {
        rebootNodes(List.of("n2"));

        assertThat(scenario.clients.tryCount(scenario.getNode("n2"), IdInterval.ALL))
                .as("count through n2")
                .isTrue();
    }

    @Test
    void otherNodesServeAfterARebootOfOneMember() {
        rebootNodes(List.of("n2"));

        scenario.updateInterval(IdInterval.ALL);
        scenario.countInterval(IdInterval.ALL);
        scenario.healAndCheck();
    }

    @Test
    void errorNamesTheLinkAndItsRepairEndsTheWait() {
        rebootNodes(List.of("n1", "n2", "n3"));

        assertThat(scenario.getNode("n1").describeRebootWait()).contains("wait for nodes [n2, n3]", "network links");
        scenario.healAndCheck();
    }

    @Test
    @ExpectedToFail(value = "n2 reaches only one replica that attests", withExceptions = AssertionError.class)
    void countSucceedsThroughTheNodeWithAReplacedDisk() {
        replaceDisk("n2");

        assertThat(scenario.clients.tryCount(scenario.getNode("n2"), IdInterval.ALL))
                .as("count through n2")
                .isTrue();
    }

    @Test
    @ExpectedToFail(value = "only unverified replicas report their wait", withExceptions = AssertionError.class)
    void errorNamesTheLinkAfterADiskReplacement() {
        replaceDisk("n2");

        assertThat(scenario.getNode("n2").describeRebootWait()).contains("network links");
    }

    @Test
    void repairOfTheLinkEndsTheWaitAfterADiskReplacement() {
        replaceDisk("n2");

        scenario.countInterval(IdInterval.ALL);
        network.healLinks();
        scenario.runForMillis(5000);
        assertThat(scenario.clients.tryCount(scenario.getNode("n2"), IdInterval.ALL))
                .as("count through n2")
                .isTrue();
    }

    private void replaceDisk(String nodeId) {
        SimulatedNode node = scenario.getNode(nodeId);
        node.getMachine().cutPower();
        node.getMachine().getDisk().deleteAllFiles();
        node.start();
        scenario.runForMillis(30_000);
    }

    private void rebootNodes(List<String> nodeIds) {
        nodeIds.forEach(nodeId -> scenario.getNode(nodeId).getMachine().cutPower());
        nodeIds.forEach(nodeId -> scenario.getNode(nodeId).start());
        scenario.runForMillis(30_000);
    }
}
