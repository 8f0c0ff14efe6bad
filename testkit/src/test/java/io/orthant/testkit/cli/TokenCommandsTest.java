package io.orthant.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import io.orthant.testkit.cluster.TestCluster;
import io.orthant.testkit.cluster.Waits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Revocations on four node processes, of which one has no replica of the system range. */
class TokenCommandsTest {
    @Test
    void revocationIsIncompleteUntilAStoppedNodeReturns(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = TestCluster.builder(directory.resolve("cluster"))
                        .nodeCount(4)
                        .withOptions(LocalClusterOptions::withSecurity)
                        .start();
                OrthantClient revokedClient = connectToNode(cluster, cluster.getUrl("n3"))) {
            checkRevocationThroughEachNode(cluster);
            Shell shell = new Shell(directory, Shell.CHECKOUT);
            shell.setVariable("ORTHANT_URL", cluster.getUrl("n1"));
            shell.setVariable("ORTHANT_CA_FILE", cluster.getLauncher().getSecurityDirectory() + "/ca.pem");
            shell.setVariable("ORTHANT_TOKEN", cluster.getClient().getAdmin().createToken("operator", "admin"));
            shell.runOrthant("token", "create", "ana", "--role", "write", "--tag-prefix", "ana/");
            assertThat(shell.runOrthant("token", "list")).contains("ana/");
            cluster.killNode("n3");

            Shell.Result incomplete = shell.tryOrthant("token", "revoke", "bootstrap");
            assertThat(incomplete.exitCode()).isEqualTo(1);
            assertThat(incomplete.errors()).contains("have not stored the revocation yet: n3.");

            // The client retries until the node listens, so its request is among the node's first.
            cluster.startNode("n3");
            Waits.waitUntil("n3 refuses the token", Duration.ofMinutes(1), () -> {
                OrthantException error =
                        catchThrowableOfType(OrthantException.class, () -> revokedClient.deleteUsers(1));
                assertThat(error)
                        .as("the error of a deletion with the revoked token")
                        .isNotNull();
                return error.getCode() == ErrorCode.UNAUTHENTICATED;
            });
            assertThat(shell.runOrthant("token", "revoke", "bootstrap")).isEmpty();

            Path clusterDirectory = cluster.getLauncher().getSecurityDirectory().getParent();
            shell.runOrthant("cluster", "status", "--data-dir", clusterDirectory);
            shell.runOrthant("cluster", "start", "--data-dir", clusterDirectory);
        }
    }

    private static void checkRevocationThroughEachNode(TestCluster cluster) throws IOException {
        for (String url : cluster.getUrls()) {
            try (OrthantClient creator = connectToNode(cluster, cluster.getUrl("n1"));
                    OrthantClient revoker = connectToNode(cluster, url)) {
                for (int trial = 0; trial < 4; trial++) {
                    creator.getAdmin().createToken("temporary", "count");
                    assertThat(revoker.getAdmin().revokeToken("temporary")).isEmpty();
                }
            }
        }
    }

    private static OrthantClient connectToNode(TestCluster cluster, String url) throws IOException {
        return cluster.getLauncher()
                .createClientBuilder()
                .urls(List.of(url))
                .discovery(false)
                .build();
    }
}
