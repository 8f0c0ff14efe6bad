package io.orthant.client;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;

/** Derives futures that cancel their source, so that a call stops when its caller cancels the result or times it out. */
final class Futures {
    /** For work that must not run on an I/O thread. Blocked callers can occupy every thread of the common pool. */
    static final Executor EXECUTOR =
            Executors.newCachedThreadPool(new DefaultThreadFactory("orthant-client-worker", true));

    private Futures() {}

    static <T, R> CompletableFuture<R> mapResult(CompletableFuture<T> source, Function<T, R> mapper) {
        return propagateCancellation(source.thenApply(mapper), source);
    }

    static <T, R> CompletableFuture<R> mapResultAsync(CompletableFuture<T> source, Function<T, R> mapper) {
        return propagateCancellation(source.thenApplyAsync(mapper, EXECUTOR), source);
    }

    static <T> CompletableFuture<Void> consumeResult(CompletableFuture<T> source, Consumer<T> consumer) {
        return propagateCancellation(source.thenAccept(consumer), source);
    }

    /** Returns {@code derived}, whose completion cancels {@code source} if that is still incomplete. */
    static <T> CompletableFuture<T> propagateCancellation(CompletableFuture<T> derived, Future<?> source) {
        derived.whenComplete((value, failure) -> {
            if (!source.isDone()) {
                source.cancel(false);
            }
        });
        return derived;
    }
}
