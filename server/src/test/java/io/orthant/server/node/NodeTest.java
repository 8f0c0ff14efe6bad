package io.orthant.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.server.placement.cluster.PlacementOptions;
import io.orthant.server.runtime.AnchorFiles;
import io.orthant.server.runtime.DirectoryDisk;
import io.orthant.server.security.NodeSecurity;
import io.orthant.server.security.SecurityOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Start-up that must fail. The tests of the {@code testkit} module start real nodes. */
class NodeTest {
    private static final SecurityOptions INSECURE = new SecurityOptions(null, true);

    @TempDir
    Path directory;

    @Test
    void refusesAMalformedNodeId() {
        assertThatThrownBy(() -> Node.start(
                        createOptions("a/b", "127.0.0.1:7701", null, SecurityOptions.LOOPBACK_ONLY), Duration.ZERO))
                .hasMessageContaining("node ID 'a/b'");
    }

    @Test
    void refusesAnAddressWithoutAPort() {
        assertThatThrownBy(() -> resolveAddresses("127.0.0.1", null, INSECURE))
                .hasMessageContaining("is not HOST:PORT");
    }

    @Test
    void refusesToListenBeyondLoopbackWithoutAuthentication() {
        assertThatThrownBy(() -> resolveAddresses("0.0.0.0:7701", "node.example:7701", SecurityOptions.LOOPBACK_ONLY))
                .hasMessageContaining("without authentication");
    }

    @Test
    void requiresAnAdvertisedAddressForAWildcard() throws IOException {
        assertThatThrownBy(() -> resolveAddresses("0.0.0.0:7701", null, INSECURE))
                .hasMessageContaining("--advertise");
        assertThat(resolveAddresses("0.0.0.0:7701", "[fd00::1]:7701", INSECURE).nodeAddress())
                .isEqualTo("[fd00::1]:7701");
    }

    @Test
    void dropsASeedThatIsAnotherNameOfItself() throws IOException {
        assertThat(resolveAddresses("127.0.0.1:7701", null, INSECURE).seedAddresses())
                .containsExactly("localhost:7703");
        assertThat(resolveAddresses("0.0.0.0:7701", "node.example:7701", INSECURE)
                        .seedAddresses())
                .containsExactly("localhost:7703");
    }

    @Test
    void releasesTheDataDirectoryIfItsPortIsTaken() throws IOException {
        try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            NodeOptions options =
                    createOptions("n1", "127.0.0.1:" + taken.getLocalPort(), null, SecurityOptions.LOOPBACK_ONLY);
            assertThatThrownBy(() -> Node.start(options, Duration.ZERO)).hasMessageContaining("cannot listen on");
        }
        DirectoryDisk.open(directory).close();
        AnchorFiles.deleteFromSharedMemory(directory);
    }

    @Test
    void haltsAfterAFatalErrorWhileItStopsButStillServes() throws IOException {
        List<Integer> exitStatuses = new CopyOnWriteArrayList<>();
        Node node = Node.start(
                createOptions(
                        "n1",
                        NodeIdentityTest.findFreeAddress(),
                        NodeIdentityTest.findFreeAddress(),
                        null,
                        List.of(),
                        SecurityOptions.LOOPBACK_ONLY),
                Duration.ZERO,
                exitStatuses::add);
        // The last resource is closed first, before the leaderships move and the requests drain.
        node.addResource(() -> node.haltProcess(new IllegalStateException("injected by the test")));

        node.close();
        node.haltProcess(new IllegalStateException("injected after the stop"));

        assertThat(exitStatuses).containsExactly(70);
    }

    private NodeAddresses resolveAddresses(String listenAddress, String advertisedAddress, SecurityOptions security)
            throws IOException {
        return NodeAddresses.resolve(
                createOptions("n1", listenAddress, advertisedAddress, security), NodeSecurity.load(security));
    }

    private NodeOptions createOptions(
            String nodeId, String listenAddress, String advertisedAddress, SecurityOptions security) {
        return createOptions(
                nodeId,
                "127.0.0.1:7700",
                listenAddress,
                advertisedAddress,
                List.of("localhost:7701", "localhost:7703"),
                security);
    }

    private NodeOptions createOptions(
            String nodeId,
            String httpAddress,
            String listenAddress,
            String advertisedAddress,
            List<String> seedAddresses,
            SecurityOptions security) {
        return new NodeOptions(
                nodeId,
                directory,
                null,
                httpAddress,
                null,
                listenAddress,
                advertisedAddress,
                seedAddresses,
                "",
                security,
                Duration.ofSeconds(1),
                null,
                PlacementOptions.DEFAULT_RANGE_BYTES,
                true);
    }
}
