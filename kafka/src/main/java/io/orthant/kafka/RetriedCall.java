package io.orthant.kafka;

import io.orthant.client.OrthantException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A request to the cluster that is repeated without limit, for as long as its owner polls it. */
final class RetriedCall<T> {
    private static final Logger LOGGER = LoggerFactory.getLogger(RetriedCall.class);

    /** The client has already retried for its whole timeout; this only prevents a spin. */
    private static final long RETRY_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final String description;
    private final Supplier<CompletableFuture<T>> sender;
    private @Nullable CompletableFuture<T> attempt;
    private long retryNanos;

    /** Starts the first attempt. */
    RetriedCall(String description, Supplier<CompletableFuture<T>> sender) {
        this.description = description;
        this.sender = sender;
        attempt = sender.get();
    }

    /** Repeats {@code query}, which blocks, until it succeeds or a retry cannot help. */
    static <T> T awaitQuery(String description, Supplier<T> query) {
        return new RetriedCall<>(description, () -> CompletableFuture.supplyAsync(query, Runnable::run)).awaitResult();
    }

    /** Like {@link #pollResult}, but blocks until there is a result. */
    T awaitResult() {
        T result = pollResult();
        while (result == null) {
            LockSupport.parkNanos(POLL_PERIOD_NANOS);
            result = pollResult();
        }
        return result;
    }

    /**
     * Returns the result, or null while there is none, without blocking.
     *
     * @throws OrthantException if a retry cannot help
     */
    @Nullable
    T pollResult() {
        if (attempt == null && System.nanoTime() - retryNanos >= 0) {
            attempt = sender.get();
        }
        if (attempt == null || !attempt.isDone()) {
            return null;
        }
        if (!attempt.isCompletedExceptionally()) {
            return attempt.join();
        }
        OrthantException failure = OrthantException.from(attempt.exceptionNow());
        if (!failure.getCode().isRetryable()) {
            throw failure;
        }
        LOGGER.warn("{}, after {}", description, failure.getMessage());
        attempt = null;
        retryNanos = System.nanoTime()
                + Math.max(RETRY_PAUSE_NANOS, failure.getRetryAfter().toNanos());
        return null;
    }
}
