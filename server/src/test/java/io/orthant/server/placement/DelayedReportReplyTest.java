package io.orthant.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.placement.cluster.PlacementMessages.Cursor;
import io.orthant.server.placement.cluster.PlacementMessages.NodeReport;
import io.orthant.server.placement.cluster.PlacementMessages.ReportReply;
import io.orthant.server.simulated.SimulatedNetwork.Interceptor;
import io.orthant.server.transport.Transport.Lane;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** See journal/bugs/reply-to-earlier-process-hides-directory.md. */
class DelayedReportReplyTest {
    private final PlacementCluster cluster = PlacementCluster.found(1, 5, 0);

    @Test
    void nodeRequestsTheWholeDirectoryAfterAReplyToItsEarlierProcess() {
        List<ReportReply> replies = new ArrayList<>();
        List<Cursor> requestedCursors = new ArrayList<>();
        cluster.simulation.getNetwork().setInterceptor((senderNodeId, receiverNodeId, message) -> {
            if (receiverNodeId.equals("n4") && message instanceof ReportReply reply) {
                replies.add(reply);
            } else if (senderNodeId.equals("n4") && message instanceof NodeReport report) {
                requestedCursors.add(report.request().cursor());
            }
            return 0;
        });
        cluster.runFor(5);
        cluster.killNode("n4");
        cluster.getNode("n4").machine().getDisk().flipBit("cluster-directory");
        requestedCursors.clear();

        cluster.restartNode("n4");
        assertThat(cluster.getNode("n0").process().getTransport().send("n4", Lane.INTERACTIVE, replies.getLast()))
                .isTrue();
        cluster.runFor(5);

        assertThat(requestedCursors.getFirst()).isEqualTo(Cursor.NONE);
        assertThat(requestedCursors.getLast()).isNotEqualTo(Cursor.NONE);
        assertThat(cluster.getView("n4").isReady()).isTrue();
    }

    @Test
    void replyToAnEarlierProcessDoesNotReplaceTheLostReplyToTheFirstReport() {
        List<ReportReply> replies = new ArrayList<>();
        cluster.simulation.getNetwork().setInterceptor((_, receiverNodeId, message) -> {
            if (receiverNodeId.equals("n4") && message instanceof ReportReply reply) {
                replies.add(reply);
            }
            return 0;
        });
        cluster.runFor(5);
        ReportReply earlierReply = replies.getLast();
        cluster.killNode("n4");
        cluster.getNode("n4").machine().getDisk().flipBit("cluster-directory");
        List<Cursor> requestedCursors = new ArrayList<>();
        cluster.simulation.getNetwork().setInterceptor((senderNodeId, receiverNodeId, message) -> {
            if (senderNodeId.equals("n4") && message instanceof NodeReport report) {
                requestedCursors.add(report.request().cursor());
            }
            return receiverNodeId.equals("n4") && message instanceof ReportReply && !message.equals(earlierReply)
                    ? Interceptor.DROP
                    : 0;
        });
        cluster.restartNode("n4");
        cluster.runFor(2);
        assertThat(requestedCursors).isNotEmpty();

        assertThat(cluster.getNode("n0").process().getTransport().send("n4", Lane.INTERACTIVE, earlierReply))
                .isTrue();
        cluster.runFor(2);

        assertThat(requestedCursors).containsOnly(Cursor.NONE);
    }
}
