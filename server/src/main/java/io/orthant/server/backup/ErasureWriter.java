package io.orthant.server.backup;

import io.orthant.server.storage.Storage;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Writes {@link ErasureFile}s on threads of its own, so that a hung backup location takes none from the backups. */
final class ErasureWriter {
    /** Erasures of a full range wait this long for a hung location. A write that succeeds later does no harm. */
    private static final long TIMEOUT_SECONDS = 15;

    private static final int MAX_THREAD_COUNT = 16;

    private final Storage storage;
    private final ExecutorService threads = new ThreadPoolExecutor(
            0,
            MAX_THREAD_COUNT,
            10,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("backup-erasures-", 0).daemon().factory());

    ErasureWriter(Storage storage) {
        this.storage = storage;
    }

    CompletableFuture<?> writeFile(ErasureFile file) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        try {
            threads.execute(() -> {
                try {
                    new ErasureArchive(storage, file.dataSetId()).writeFile(file);
                    result.complete(true);
                } catch (IOException | RuntimeException e) {
                    result.completeExceptionally(e);
                }
            });
        } catch (RejectedExecutionException _) {
            result.completeExceptionally(
                    new IOException(MAX_THREAD_COUNT + " earlier writes to " + storage + " have not returned"));
        }
        return result.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
}
