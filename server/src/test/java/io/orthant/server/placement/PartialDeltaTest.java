package io.orthant.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Configuration;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.NodeState;
import io.orthant.server.placement.cluster.PlacementMessages;
import io.orthant.server.placement.cluster.PlacementMessages.MemberRecord;
import io.orthant.server.placement.cluster.Release;
import io.orthant.server.placement.directory.Directory;
import io.orthant.server.replica.TestMembers;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.simulated.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartialDeltaTest {
    private final Simulation simulation = new Simulation(1, RecordCodec.createExtensible(PlacementMessages.TYPES));

    /** In a large cluster, a node may get a route many seconds before the controller's limit lets it have the member list. */
    @Test
    void recipientLearnsTheAddressesOfTheMembersOfItsRoutes() {
        Directory sender = createDirectory("controller");
        sender.mergeMembers(
                List.of(new MemberRecord(createNode("replica"), 1), new MemberRecord(createNode("other"), 1)));
        sender.getRoutes()
                .learnRoute(
                        new RangeDescriptor(IdInterval.ALL, Configuration.ofFounder("replica", TestMembers.IDENTITY)),
                        "replica",
                        1);
        Directory recipient = createDirectory("importer");

        recipient.mergeDelta(sender.createPartialDelta(IdInterval.ALL, Long.MAX_VALUE));

        assertThat(recipient.getNodes()).containsExactlyInAnyOrder(createNode("importer"), createNode("replica"));
    }

    private Directory createDirectory(String nodeId) {
        return new Directory(
                createNode(nodeId),
                1,
                simulation.addMachine(nodeId).startProcess().getTransport());
    }

    private static NodeInfo createNode(String nodeId) {
        return new NodeInfo(nodeId, nodeId + ":7701", "http://" + nodeId, "", NodeState.UP, 1, Release.CURRENT);
    }
}
