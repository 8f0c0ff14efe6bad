package io.orthant.kafka;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaFuture;

/**
 * Repeats a slow query of the admin client without cancelling it. That client sends most requests to any idle broker, and waits for
 * {@code request.timeout.ms} if the broker is unreachable. Meanwhile that broker is not idle, so the repetition goes to another.
 */
final class HedgedQuery {
    private static final long FIRST_DELAY_MILLIS = 500;

    private HedgedQuery() {}

    /** Completes like the first attempt that ends. {@code query} must change nothing, and any thread may call it. */
    static <T> CompletableFuture<T> startQuery(Supplier<KafkaFuture<T>> query) {
        CompletableFuture<T> result = new CompletableFuture<>();
        startAttempt(query, result, FIRST_DELAY_MILLIS);
        return result;
    }

    private static <T> void startAttempt(
            Supplier<KafkaFuture<T>> query, CompletableFuture<T> result, long delayMillis) {
        if (result.isDone()) {
            return;
        }
        query.get().whenComplete((value, failure) -> {
            if (failure == null) {
                result.complete(value);
            } else {
                result.completeExceptionally(failure);
            }
        });
        CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, Thread::startVirtualThread)
                .execute(() -> startAttempt(query, result, 2 * delayMillis));
    }
}
