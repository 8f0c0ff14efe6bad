package io.orthant.server.rpc;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs an operation once at a time. The requests that arrive during a run share the next one, since the current one may predate
 * what they expect. Only the event loop may call it, and complete the operation.
 */
public final class Coalescer<T> {
    private final Supplier<CompletableFuture<T>> operation;
    private CompletableFuture<?> current = CompletableFuture.allOf();
    private @Nullable CompletableFuture<T> next;

    public Coalescer(Supplier<CompletableFuture<T>> operation) {
        this.operation = operation;
    }

    /** Returns the result of a run that starts during or after this call. */
    public CompletableFuture<T> requestRun() {
        if (next != null) {
            return next;
        }
        if (current.isDone()) {
            return startRun();
        }
        next = current.handle((_, _) -> true).thenCompose(_ -> {
            next = null;
            return startRun();
        });
        return next;
    }

    private CompletableFuture<T> startRun() {
        CompletableFuture<T> run = operation.get();
        current = run;
        return run;
    }
}
