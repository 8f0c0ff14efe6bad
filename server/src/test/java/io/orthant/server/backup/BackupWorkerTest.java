package io.orthant.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.write.protocol.WriteResult;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BackupWorkerTest {
    /** An {@link IOException} ends the restore, while both error codes alone would repeat the write. */
    @ParameterizedTest
    @EnumSource(names = {"OVERLOADED", "TIMEOUT"})
    void restoreFailsOnALowDisk(ErrorCode code) {
        CompletableFuture<Long> write = CompletableFuture.failedFuture(
                new OrthantException(code, WriteResult.LOW_DISK_CLAUSE + "; nothing was applied"));

        assertThatThrownBy(() -> BackupWorker.awaitWrite(write))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("disk is nearly full");
    }

    /** A recovery stops the event loop, which would complete the write, and then waits for the worker's threads. */
    @Test
    void interruptEndsTheWaitForAWrite() throws InterruptedException {
        ExecutorService threads =
                Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
        CountDownLatch started = new CountDownLatch(1);
        var _ = threads.submit(() -> {
            started.countDown();
            return BackupWorker.awaitWrite(new CompletableFuture<>());
        });
        started.await();

        threads.shutdownNow();

        assertThat(threads.awaitTermination(20, TimeUnit.SECONDS)).isTrue();
    }

    @Test
    void restoreRepeatsAWriteAfterAnOverload() throws IOException {
        CompletableFuture<Long> write = CompletableFuture.failedFuture(
                new OrthantException(ErrorCode.OVERLOADED, "the replicas are at their write limit"));

        assertThat(BackupWorker.awaitWrite(write)).isFalse();
    }
}
