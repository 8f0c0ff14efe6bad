package io.orthant.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.placement.cluster.PlacementMessages.DirectoryReply;
import io.orthant.server.placement.cluster.PlacementMessages.JoinReply;
import io.orthant.server.placement.cluster.PlacementMessages.NodeReport;
import io.orthant.server.placement.cluster.PlacementMessages.ReportReply;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class MetadataExchangeTest {
    @Test
    void nodeThatHasLostItsMemberListStillNamesAStoppedNode() {
        PlacementCluster cluster = PlacementCluster.found(1, 3, 0);
        cluster.killNode("n1");
        cluster.killNode("n2");
        cluster.getNode("n2").machine().getDisk().makeUnreadable("cluster-directory");
        cluster.simulation
                .getNetwork()
                .setInterceptor((_, receiverNodeId, message) -> receiverNodeId.equals("n2")
                                && (message instanceof JoinReply
                                        || message instanceof NodeReport
                                        || message instanceof ReportReply
                                        || message instanceof DirectoryReply)
                        ? Duration.ofHours(1).toNanos()
                        : 0);
        cluster.restartNode("n2");
        cluster.runFor(5);
        assertThat(cluster.getView("n2").getNodes()).hasSize(1);

        assertThat(cluster.await(cluster.getAdmin("n2").storeMetadataOnAllNodes(Duration.ofSeconds(2))))
                .contains("n1");
    }
}
