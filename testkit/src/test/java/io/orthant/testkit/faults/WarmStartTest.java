package io.orthant.testkit.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.api.Update;
import io.orthant.testkit.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restarts a real node with the warm-up that the other tests turn off. */
class WarmStartTest {
    @TempDir
    Path directory;

    @Test
    void startsItsReplicasDuringTheWarmUpAndIsReadyAfterIt() throws IOException {
        try (TestCluster cluster = TestCluster.builder(directory)
                .nodeCount(1)
                .withOptions(options -> options.withEnvironment(Map.of("ORTHANT_WARM_UP", "8")))
                .start()) {
            cluster.getClient().update(List.of(Update.add("t1", 1, 2, 3)));

            cluster.killNode("n1");
            Path logFile = cluster.getLauncher().getLogFile("n1");
            Files.delete(logFile);
            cluster.startNode("n1");
            cluster.awaitReadiness();

            assertThat(cluster.getClient().count("ANY(t*)")).isEqualTo(3);
            assertThat(Files.readString(logFile))
                    .containsSubsequence("listens for clients", " operations")
                    .containsSubsequence("Opened 2 replicas", "Running the placement controller", " operations")
                    .doesNotContain("warm-up-0", "warm-up failed");
            assertThat(cluster.getDataDirectory("n1").resolve(".warm-up")).doesNotExist();
        }
    }
}
