package io.orthant.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.orthant.server.runtime.Workers.Priority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(60)
class WorkerPoolsTest {
    private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();

    @Test
    void runsACountWhileAllOtherPrioritiesAreBlocked() {
        CompletableFuture<String> count = new CompletableFuture<>();
        try (WorkerPools workers = startWorkers()) {
            List.of(Priority.WRITE, Priority.BULK, Priority.BACKGROUND, Priority.LOG)
                    .forEach(priority -> workers.execute(priority, count::join));
            workers.execute(Priority.INTERACTIVE, () -> count.complete("done"));
            assertThat(count.join()).isEqualTo("done");
        }
    }

    @Test
    void bytesOfALongTaskAreBudgeted() {
        try (WorkerPools workers = startWorkers()) {
            long startNanos = System.nanoTime();
            CompletableFuture.runAsync(
                            () -> {
                                for (int megabytes = 0; megabytes < 50; megabytes++) {
                                    SlicedThread.chargeBytes(1_000_000);
                                    SlicedThread.yieldIfDue();
                                }
                            },
                            task -> workers.execute(Priority.BACKGROUND, task))
                    .join();
            assertThat(System.nanoTime() - startNanos)
                    .as("50 MB at 250 MB/s, less the burst")
                    .isGreaterThan(170_000_000);
        }
    }

    @Test
    void reportsAnExceptionAsFatal() {
        try (WorkerPools workers = startWorkers()) {
            workers.execute(Priority.LOG, () -> {
                throw new IllegalStateException("fsync failed");
            });
            assertThat(fatalError.join()).hasMessage("fsync failed");
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void lowersOnlyThePriorityOfBackgroundThreads() {
        try (WorkerPools workers = startWorkers()) {
            assertThat(readNiceness(workers, Priority.BACKGROUND))
                    .isEqualTo(Math.min(19, readNiceness(workers, Priority.INTERACTIVE) + 5));
        }
    }

    private WorkerPools startWorkers() {
        return new WorkerPools(1, new MemoryPools(512 << 20), new SimpleMeterRegistry(), fatalError::complete);
    }

    private static int readNiceness(Workers workers, Priority priority) {
        Executor executor = task -> workers.execute(priority, task);
        return CompletableFuture.supplyAsync(
                        () -> {
                            try {
                                return Integer.parseInt(Files.readString(Path.of("/proc/thread-self/stat"))
                                        .split(" ", -1)[18]);
                            } catch (IOException e) {
                                throw new UncheckedIOException(e);
                            }
                        },
                        executor)
                .join();
    }
}
