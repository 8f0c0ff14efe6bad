package io.orthant.testkit.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.orthant.client.OrthantClient;
import io.orthant.client.api.Update;
import io.orthant.server.backup.BackupSummary;
import io.orthant.testkit.cluster.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Stops a restore at a chosen point, by replacing a file of the backup with a named pipe. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RestoreFenceTest {
    private static final long SPLIT_ID = 1 << 20;
    private static final long[] USER_IDS = {1, 2, SPLIT_ID + 1, SPLIT_ID + 2};
    private static final String REFUSAL = "range_unavailable: a restore is running or was interrupted";

    @TempDir
    private static Path directory;

    @AutoClose
    private static TestCluster cluster;

    private static Path lastFile;
    private static byte[] lastFileContent;

    @BeforeAll
    static void createBackup() throws IOException {
        cluster = TestCluster.builder(directory).withProxies().start();
        OrthantClient client = cluster.getClient();
        client.getAdmin().split(SPLIT_ID);
        client.update(List.of(Update.add("a", USER_IDS)));
        client.post("/v1/admin/backup", Map.of("name", "first"), BackupSummary.class);
        try (Stream<Path> files = Files.list(directory.resolve("backups/first"))) {
            lastFile = files.filter(file -> file.getFileName().toString().startsWith("range-" + SPLIT_ID))
                    .findFirst()
                    .orElseThrow();
        }
        lastFileContent = Files.readAllBytes(lastFile);
    }

    @BeforeEach
    void emptyCluster() {
        cluster.awaitReplication();
        cluster.getClient().dropTag("a");
        cluster.getClient().deleteUsers(USER_IDS);
    }

    @Test
    void supersededRestoreNeverWritesAgain() throws Exception {
        replaceFileWithPipe();
        CompletableFuture<BackupSummary> first = startRestore("n1");
        try (OutputStream pipe = awaitPipeReader()) {
            startRestore("n3").join();
            assertThat(cluster.getClient().count("a")).isEqualTo(USER_IDS.length);
            // Even an empty cluster must not let the first restore continue.
            emptyCluster();
            pipe.write(lastFileContent);
        }
        Throwable failure = catchThrowable(first::join);

        assertThat(cluster.getClient().count("ALL")).isZero();
        assertThat(failure).hasMessageContainingAll("conflict", "superseded");
    }

    @Test
    void refusesAWriteDuringVerification() throws Exception {
        replaceFileWithPipe();
        CompletableFuture<BackupSummary> restore = startRestore("n1");
        try (OutputStream pipe = awaitPipeReader();
                OrthantClient client = cluster.connectToNode("n3")) {
            assertThatThrownBy(() -> client.update(List.of(Update.add("a", 7)))).hasMessageContaining(REFUSAL);
            pipe.write(lastFileContent);
        }
        restore.join();

        assertThat(cluster.getClient().count("a")).isEqualTo(USER_IDS.length);
    }

    @Test
    void nodeThatMissedAnInterruptedRestoreRefusesRequests() throws Exception {
        cluster.getNetwork().isolateNode("n3", List.of("n1", "n2"));
        interruptRestore();
        try (OrthantClient client = cluster.connectToNode("n3")) {
            assertThatThrownBy(() -> client.count("ALL")).hasMessageContaining("range_unavailable");
            cluster.getNetwork().healAll();
            Throwable failure;
            do {
                failure = catchThrowable(() -> client.count("ALL"));
                assertThat(failure).as("the failure of a count").isNotNull();
            } while (!failure.toString().contains(REFUSAL)
                    && !Thread.currentThread().isInterrupted());
            assertThatThrownBy(() -> client.listTags("", null, 10)).hasMessageContaining(REFUSAL);
            assertThatThrownBy(() -> client.post("/v1/admin/backup", Map.of("name", "second"), Map.class))
                    .hasMessageContaining(REFUSAL);
        }
        startRestore("n2").join();

        assertThat(cluster.getClient().count("a")).isEqualTo(USER_IDS.length);
    }

    @Test
    void abandonsAnInterruptedRestoreButNoOtherData() throws Exception {
        OrthantClient client = cluster.getClient();
        interruptRestore();
        cluster.getNodeIds().forEach(cluster::killNode);
        cluster.getNodeIds().forEach(cluster::startNode);
        cluster.getLauncher().awaitServing();
        try (OrthantClient direct = cluster.connectToNode("n2")) {
            assertThatThrownBy(() -> direct.update(List.of(Update.add("a", 7)))).hasMessageContaining(REFUSAL);
        }

        assertThat(abandonRestore()).isEqualTo("abandoned");
        assertThat(client.count("ALL")).isZero();
        assertThat(client.listTags("", null, 10).tags()).isEmpty();

        client.update(List.of(Update.add("a", USER_IDS)));
        assertThat(abandonRestore()).isEqualTo("no_restore");
        assertThat(client.count("a")).isEqualTo(USER_IDS.length);
    }

    /** Leaves the first range loaded and the second empty. */
    private static void interruptRestore() throws Exception {
        replaceFileWithPipe();
        CompletableFuture<BackupSummary> restore = startRestore("n1");
        try (OutputStream verifiedPipe = awaitPipeReader()) {
            replaceFileWithPipe();
            verifiedPipe.write(lastFileContent);
        }
        awaitPipeReader().close();
        assertThatThrownBy(restore::join).hasMessageContaining("truncated");
    }

    private static void replaceFileWithPipe() throws Exception {
        Files.delete(lastFile);
        assertThat(new ProcessBuilder("mkfifo", lastFile.toString()).start().waitFor())
                .isZero();
    }

    /** Returns once a node has opened the pipe. Later readers get the regular file. */
    private static OutputStream awaitPipeReader() throws IOException {
        OutputStream pipe = Files.newOutputStream(lastFile);
        Files.delete(lastFile);
        Files.write(lastFile, lastFileContent);
        return pipe;
    }

    /** Each test empties the cluster by deleting the users of the backup. */
    private static CompletableFuture<BackupSummary> startRestore(String nodeId) throws IOException {
        OrthantClient client = cluster.connectToNode(nodeId);
        return client.postAsync(
                        "/v1/admin/restore",
                        Map.of("name", "first", "skip_erasures", true),
                        BackupSummary.class,
                        Duration.ofMinutes(1))
                .whenCompleteAsync((_, _) -> client.close());
    }

    private static Object abandonRestore() {
        return cluster.getClient()
                .post("/v1/admin/restore/abandon", Map.of(), Map.class)
                .get("outcome");
    }
}
