package io.orthant.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.placement.PlacementMessages.DuplicateNodeNotice;
import io.orthant.server.placement.PlacementMessages.MemberRecord;
import io.orthant.server.runtime.Environment;
import io.orthant.server.simulated.SimulatedProcess;
import io.orthant.server.simulated.Simulation;
import io.orthant.server.transport.Transport;
import io.orthant.server.transport.Transport.Lane;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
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
                original.machineMemory(),
                original.random(),
                original.metrics(),
                original.heapBytes(),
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
    void noticeWithoutAVersionStopsTheProcess() {
        mergeRecord(ADDRESS, 5);

        deliverNotice(null);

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

    private void mergeRecord(String address, long version) {
        directory.mergeMembers(List.of(new MemberRecord(createNode(address), version)));
    }

    private void deliverNotice(@Nullable Long memberVersion) {
        transport.send("n0", Lane.INTERACTIVE, new DuplicateNodeNotice(0, OTHER_ADDRESS, memberVersion));
        simulation.runFor(Duration.ofSeconds(1));
    }

    private static NodeInfo createNode(String address) {
        return new NodeInfo("n0", address, "http://n0", "", NodeState.UP);
    }
}
