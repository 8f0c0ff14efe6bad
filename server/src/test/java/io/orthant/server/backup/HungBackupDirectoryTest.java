package io.orthant.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.server.storage.DirectoryStorage;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opening a FIFO without a writer blocks in the kernel, as a call on a hung mount does. */
class HungBackupDirectoryTest {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

    @TempDir
    Path root;

    private Path fifo;

    @BeforeEach
    void createFifo() throws Exception {
        fifo = Files.createDirectory(root.resolve("hung")).resolve("manifest.json");
        assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor())
                .isZero();
    }

    @AfterEach
    void releaseReaders() throws IOException {
        try (RandomAccessFile _ = new RandomAccessFile(fifo.toFile(), "rw")) {
            Files.delete(fifo);
        }
    }

    @Test
    void hungCallsLeaveTheCarriersOfVirtualThreadsFree() throws Exception {
        int requestCount = Runtime.getRuntime().availableProcessors() + 1;
        CountDownLatch started = new CountDownLatch(requestCount);
        for (int index = 0; index < requestCount; index++) {
            Thread.startVirtualThread(new FutureTask<>(() -> {
                started.countDown();
                return new BackupDirectory(new DirectoryStorage(root), "hung").readManifest();
            }));
        }

        assertThat(started.await(20, TimeUnit.SECONDS)).isTrue();
        // The requests block at some time during these probes.
        for (int index = 0; index < 50; index++) {
            assertThat(Thread.startVirtualThread(() -> {}).join(Duration.ofSeconds(20)))
                    .isTrue();
            Thread.sleep(10);
        }
    }

    /** A late rename would otherwise publish the manifest of files that the cleanup has deleted. */
    @Test
    void operationDeletesNothingAfterATimeout() throws Exception {
        BackupDirectory directory = new BackupDirectory(new DirectoryStorage(root), "nightly", CALL_TIMEOUT);
        directory.createDirectory();
        Path file = Files.createFile(root.resolve("nightly/range-0.data"));
        Files.createLink(root.resolve("nightly/range-1.data"), fifo);

        assertThat(CompletableFuture.runAsync(() -> assertThatThrownBy(() -> directory.openFile("range-1.data"))
                        .hasMessageContaining("nightly does not respond")))
                .succeedsWithin(Duration.ofSeconds(20));

        assertThatThrownBy(directory::deleteDirectory).isInstanceOf(DirectoryTimeoutException.class);
        assertThat(file).exists();
    }

    @Test
    void timeoutAppliesToEachCallAndNotToTheirSum() throws Exception {
        FileCallExecutor calls = new FileCallExecutor(root.toString(), CALL_TIMEOUT);
        for (int index = 0; index < 12; index++) {
            assertThat(calls.executeCall(() -> new CountDownLatch(1).await(100, TimeUnit.MILLISECONDS)))
                    .isFalse();
        }
    }
}
