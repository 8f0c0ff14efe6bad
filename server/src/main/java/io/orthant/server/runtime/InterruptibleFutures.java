package io.orthant.server.runtime;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Waits for futures that may never complete, as those of an event loop that has stopped. */
public final class InterruptibleFutures {
    private InterruptibleFutures() {}

    /** Like {@link CompletableFuture#join}, but an interrupt ends the wait with a {@link CancellationException}. */
    public static <T> T awaitResult(CompletableFuture<T> future) {
        try {
            return future.get();
        } catch (ExecutionException e) {
            throw new CompletionException(e.getCause());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("the thread was interrupted");
        }
    }
}
