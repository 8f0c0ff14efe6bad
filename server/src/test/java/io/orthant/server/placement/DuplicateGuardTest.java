package io.orthant.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.placement.agent.DirectorySync;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.NodeState;
import io.orthant.server.placement.cluster.PlacementMessages.Cursor;
import io.orthant.server.placement.cluster.PlacementMessages.DirectoryRequest;
import io.orthant.server.placement.cluster.PlacementMessages.DuplicateNodeNotice;
import io.orthant.server.placement.cluster.PlacementMessages.MemberRecord;
import io.orthant.server.placement.cluster.Release;
import io.orthant.server.placement.directory.ClusterRoles;
import io.orthant.server.placement.directory.Directory;
import io.orthant.server.placement.directory.DirectoryStore;
import io.orthant.server.placement.membership.DuplicateGuard;
import io.orthant.server.placement.membership.Membership;
import io.orthant.server.replica.ReplicaHost;
import io.orthant.server.replica.range.NodeHealth;
import io.orthant.server.runtime.Environment;
import io.orthant.server.simulated.SimulatedProcess;
import io.orthant.server.simulated.Simulation;
import io.orthant.server.transport.Transport;
import io.orthant.server.transport.Transport.Lane;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which notices stop the process of node n0 at {@code ADDRESS}. */
class DuplicateGuardTest {
    private static final String ADDRESS = "this:7701";
    private static final String OTHER_ADDRESS = "other:7701";

    private final Simulation simulation = new PlacementCluster(1, 0).simulation;
    private final SimulatedProcess process = simulation.addMachine("n0").startProcess();
    private final Transport transport = process.getTransport();
    private final Directory directory = new Directory(createNode(ADDRESS), 1, transport);
    private boolean hasStopped;

    DuplicateGuardTest() {
        Environment original = process.getEnvironment();
        Environment environment = new Environment(
                original.nodeId(),
                original.loop(),
                original.workers(),
                original.disk(),
                original.anchors(),
                original.random(),
                original.metrics(),
                original.memory(),
                original.nativeHeap(),
                _ -> hasStopped = true);
        new DuplicateGuard(environment, transport, directory).start(false, List.of());
    }

    @Test
    void replacementIgnoresAPeerThatMissedItsPublication() {
        mergeRecord(OTHER_ADDRESS, 5);
        mergeRecord(ADDRESS, 7);

        deliverNotice(5L);

        assertThat(hasStopped).isFalse();
    }

    @Test
    void replacedProcessStopsOnANewerRecord() {
        mergeRecord(ADDRESS, 5);

        deliverNotice(7L);

        assertThat(hasStopped).isTrue();
    }

    @Test
    void replacedProcessDoesNotOutrankItsReplacement() {
        mergeRecord(ADDRESS, 5);
        mergeRecord(OTHER_ADDRESS, 7);
        directory.mergeMembers(List.of(directory.refreshOwnRecord()));

        deliverNotice(7L);

        assertThat(hasStopped).isTrue();
    }

    @Test
    void renewedRecordCountsOnlyOnceAPeerHasReturnedIt() {
        mergeRecord(OTHER_ADDRESS, 5);
        MemberRecord renewed = directory.refreshOwnRecord();
        deliverNotice(5L);
        assertThat(hasStopped).isTrue();

        hasStopped = false;
        directory.mergeMembers(List.of(renewed));
        deliverNotice(5L);
        assertThat(hasStopped).isFalse();
    }

    @Test
    void renewedRecordDoesNotCountWhenTheProcessPullsItFromItself() {
        Environment environment = process.getEnvironment();
        Membership membership = new Membership(
                environment,
                transport,
                new ReplicaHost(environment, transport),
                directory,
                new DirectoryStore(environment, directory),
                List.of());
        new DirectorySync(
                        environment,
                        transport,
                        directory,
                        new ClusterRoles(directory),
                        membership,
                        List::of,
                        () -> NodeHealth.HEALTHY)
                .start();
        mergeRecord(OTHER_ADDRESS, 5);
        directory.refreshOwnRecord();
        transport.send("n0", Lane.INTERACTIVE, new DirectoryRequest(Cursor.NONE, 0));
        simulation.runFor(Duration.ofSeconds(1));

        deliverNotice(5L);

        assertThat(hasStopped).isTrue();
    }

    @Test
    void renewedRecordCountsAfterARestartOnlyIfAPeerHasReturnedIt() {
        mergeRecord(OTHER_ADDRESS, 5);
        MemberRecord renewed = directory.refreshOwnRecord();
        assertThat(saveAndLoadDirectory().getAcceptedAddressVersion()).isZero();

        directory.mergeMembers(List.of(renewed));
        assertThat(saveAndLoadDirectory().getAcceptedAddressVersion()).isEqualTo(renewed.version());
    }

    private Directory saveAndLoadDirectory() {
        new DirectoryStore(process.getEnvironment(), directory).saveIdentity(1, () -> {});
        simulation.runFor(Duration.ofSeconds(1));
        Directory loaded = new Directory(createNode(ADDRESS), 2, transport);
        new DirectoryStore(process.getEnvironment(), loaded).load();
        return loaded;
    }

    private void mergeRecord(String address, long version) {
        directory.mergeMembers(List.of(new MemberRecord(createNode(address), version)));
    }

    private void deliverNotice(long memberVersion) {
        transport.send("n0", Lane.INTERACTIVE, new DuplicateNodeNotice(0, OTHER_ADDRESS, memberVersion));
        simulation.runFor(Duration.ofSeconds(1));
    }

    private static NodeInfo createNode(String address) {
        return new NodeInfo("n0", address, "http://n0", "", NodeState.UP, 1, Release.CURRENT);
    }
}
