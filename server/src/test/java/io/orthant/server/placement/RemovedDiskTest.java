package io.orthant.server.placement;

import static io.orthant.server.placement.PlacementCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.NodeState;
import io.orthant.server.placement.cluster.PlacementMessages.Cursor;
import io.orthant.server.placement.cluster.PlacementMessages.DirectoryReply;
import io.orthant.server.placement.cluster.PlacementMessages.DirectoryRequest;
import io.orthant.server.placement.cluster.PlacementMessages.NodeReport;
import io.orthant.server.placement.cluster.PlacementMessages.ReportReply;
import io.orthant.server.placement.cluster.Release;
import io.orthant.server.placement.membership.DuplicateMarker;
import io.orthant.server.replica.range.NodeHealth;
import io.orthant.server.simulated.SimulatedDisk;
import io.orthant.server.simulated.SimulatedNetwork;
import io.orthant.server.simulated.SimulatedNetwork.Interceptor;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The disk of the removed node n3, and a new node with that ID. */
class RemovedDiskTest {
    private final PlacementCluster cluster = PlacementCluster.found(1, 4, 0);
    private final SimulatedDisk disk = cluster.getNode("n3").machine().getDisk();

    @Test
    void removedDiskStaysOutAfterItsIdWasReused() {
        restoreRemovedDisk();

        cluster.restartNode("n3");

        assertProcessExits();
    }

    /** The damage changes its store ID. */
    @Test
    void removedDiskStaysOutIfItsLogIsDamaged() {
        restoreRemovedDisk();
        disk.listFiles().stream().filter(name -> name.startsWith("wal-")).forEach(disk::flipBit);

        cluster.restartNode("n3");

        assertProcessExits();
    }

    @Test
    void secondReuseEndsTheDiskOfTheFirst() {
        removeNodeAndReuseId();
        cluster.runFor(5);
        SimulatedDisk.Image removedDisk = removeNodeAndReuseId();
        cluster.killNode("n3");
        disk.restoreImage(removedDisk);

        cluster.restartNode("n3");

        assertProcessExits();
    }

    @Test
    void replacedDiskOfAReusedIdStaysAMemberAfterARestart() {
        removeNodeAndReuseId();
        cluster.runFor(5);
        cluster.killNode("n3");
        disk.deleteAllFiles();
        cluster.restartNode("n3");
        cluster.runFor(5);
        cluster.killNode("n3");

        cluster.restartNode("n3");
        cluster.runFor(10);

        assertThat(isNodeUp()).isTrue();
    }

    @Test
    void newDiskStaysAMemberIfItsFirstProcessNeverLearnedOfItsAdmission() {
        cluster.simulation
                .getNetwork()
                .setInterceptor((_, receiverNodeId, message) -> receiverNodeId.equals("n3")
                                && (message instanceof ReportReply || message instanceof DirectoryReply)
                        ? Interceptor.DROP
                        : 0);
        removeNodeAndReuseId();
        cluster.killNode("n3");
        cluster.simulation.getNetwork().setInterceptor(null);

        cluster.restartNode("n3");
        cluster.runFor(10);

        assertThat(isNodeUp()).isTrue();
    }

    @Test
    void reusedIdIsNeverListedWithTheRemovedAddress() {
        // The simulated machine keeps its address, so only the reports name another.
        long removedDiskId = getListedNode().diskId();
        cluster.simulation
                .getNetwork()
                .setRewriter((senderNodeId, _, message) -> senderNodeId.equals("n3")
                                && message instanceof NodeReport report
                                && report.node().diskId() != removedDiskId
                        ? new NodeReport(
                                createNode("new", report.node().diskId()),
                                report.bootId(),
                                report.wasListed(),
                                report.health(),
                                report.ranges(),
                                report.request(),
                                report.sendNanos())
                        : message);

        removeNodeAndReuseId();

        assertThat(getListedNode().address()).isEqualTo("new:7701");
    }

    @Test
    void removedDiskStaysOutIfItRestartsBeforeAControllerAnswers() {
        restoreRemovedDisk();
        cluster.simulation.getNetwork().isolateNode("n3");
        cluster.restartNode("n3");
        cluster.runFor(10);
        cluster.killNode("n3");
        cluster.simulation.getNetwork().healLinks();

        cluster.restartNode("n3");

        assertProcessExits();
    }

    @Test
    void removedDiskExitsWithoutAReplyOfTheController() {
        restoreRemovedDisk();
        cluster.simulation
                .getNetwork()
                .setInterceptor((_, receiverNodeId, message) ->
                        receiverNodeId.equals("n3") && message instanceof ReportReply ? Interceptor.DROP : 0);
        cluster.restartNode("n3");

        assertProcessExits();
    }

    @Test
    void removedDiskStaysOutIfItsDirectoryFileIsDamaged() {
        restoreRemovedDisk();
        disk.flipBit("cluster-directory");

        cluster.restartNode("n3");

        assertProcessExits();
    }

    /**
     * The simulator runs one process per node ID. So two reports of the removed node, with another address, replace reports of the new
     * one, which resumes between them. The removed node itself exits at the controller's reply.
     */
    @Test
    void newNodeKeepsRunningIfItResumesBetweenTwoReportsOfTheRemovedDisk() {
        SimulatedNetwork network = cluster.simulation.getNetwork();
        NodeInfo removedNode = createNode("old", getListedNode().diskId());
        NodeReport removedReport = new NodeReport(
                removedNode, 1, true, NodeHealth.HEALTHY, List.of(), new DirectoryRequest(Cursor.NONE, 0), 0);
        removeNodeAndReuseId();
        cluster.runFor(5);
        network.isolateNode("n3");
        cluster.waitUntil(() -> !isNodeUp());
        AtomicInteger reportCount = new AtomicInteger();
        network.setRewriter((senderNodeId, receiverNodeId, message) -> senderNodeId.equals("n3")
                        && receiverNodeId.equals("n0")
                        && message instanceof NodeReport
                        && Set.of(1, 3).contains(reportCount.incrementAndGet())
                ? removedReport
                : message);

        network.healLinks();

        assertThatCode(() -> cluster.runFor(10)).doesNotThrowAnyException();
    }

    private void restoreRemovedDisk() {
        SimulatedDisk.Image removedDisk = removeNodeAndReuseId();
        cluster.runFor(5);
        cluster.killNode("n3");
        disk.restoreImage(removedDisk);
    }

    /** Returns the image of the removed disk, as soon as the controller lists the new node. */
    private SimulatedDisk.Image removeNodeAndReuseId() {
        cluster.killNode("n3");
        SimulatedDisk.Image removedDisk = disk.copyImage();
        cluster.await(cluster.getAdmin("n0").removeNode("n3", TIMEOUT));
        cluster.runFor(5);
        disk.deleteAllFiles();
        cluster.restartNode("n3");
        cluster.simulation.waitUntil(() -> cluster.getView("n0").findNode("n3") != null, TIMEOUT);
        return removedDisk;
    }

    private void assertProcessExits() {
        assertThatThrownBy(() -> cluster.runFor(10)).hasStackTraceContaining("node n3 was removed from the cluster");
        assertThat(cluster.getRunningNodeIds()).doesNotContain("n3");
        assertThat(disk.listFiles()).contains(DuplicateMarker.FILE_NAME);
    }

    private NodeInfo getListedNode() {
        return Objects.requireNonNull(cluster.getView("n0").findNode("n3"));
    }

    private static NodeInfo createNode(String host, long diskId) {
        return new NodeInfo("n3", host + ":7701", "http://" + host, "", NodeState.UP, diskId, Release.CURRENT);
    }

    private boolean isNodeUp() {
        NodeInfo node = cluster.getView("n0").findNode("n3");
        return node != null && node.state() == NodeState.UP;
    }
}
