package io.orthant.testkit.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import io.orthant.client.api.Update;
import io.orthant.testkit.cluster.TestCluster;
import io.orthant.testkit.cluster.Waits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Rolls back a real node's files so that no reachable node can tell. */
class RollbackInPlaceTest {
    private static final Duration START_AND_ELECTION_TIME = Duration.ofSeconds(4);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void oldBytesInTheSameFilesGiveAnErrorUntilTheWritesAreBack() throws IOException {
        try (TestCluster cluster = TestCluster.builder(directory).start();
                OrthantClient client = cluster.connectToNode("n2")) {
            addUsers(cluster, 0);
            cluster.awaitReplication();
            cluster.killNode("n3");
            Path oldCopy = directory.resolve("n2.copy");
            cluster.pauseNode("n2");
            DataDirectories.copyContent(cluster.getDataDirectory("n2"), oldCopy);
            cluster.resumeNode("n2");
            addUsers(cluster, 100);

            cluster.killNode("n2");
            DataDirectories.copyContent(oldCopy, cluster.getDataDirectory("n2"));
            cluster.pauseNode("n1");
            cluster.startNode("n2");
            cluster.startNode("n3");
            Waits.waitUntil(
                    "n2 and n3 listen",
                    Duration.ofMinutes(1),
                    () -> isListening(cluster, "n2") && isListening(cluster, "n3"));
            long deadlineNanos = System.nanoTime() + START_AND_ELECTION_TIME.toNanos();
            while (System.nanoTime() < deadlineNanos) {
                assertThatThrownBy(() -> assertThat(client.count("a")).isEqualTo(200))
                        .isInstanceOf(OrthantException.class);
                Waits.sleep(Duration.ofMillis(100));
            }

            cluster.resumeNode("n1");
            cluster.awaitReplication();
            for (String nodeId : cluster.getNodeIds()) {
                try (OrthantClient direct = cluster.connectToNode(nodeId)) {
                    assertThat(direct.count("a")).isEqualTo(200);
                }
            }
        }
    }

    private static boolean isListening(TestCluster cluster, String nodeId) {
        URI url = URI.create(cluster.getUrl(nodeId));
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), url.getPort())) {
            return socket.isConnected();
        } catch (IOException e) {
            return false;
        }
    }

    private static void addUsers(TestCluster cluster, long firstId) {
        cluster.getClient()
                .update(List.of(
                        Update.add("a", LongStream.range(firstId, firstId + 100).toArray())));
    }
}
