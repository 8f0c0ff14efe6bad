package io.orthant.kafka;

import io.orthant.client.OrthantException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs blocking queries of Kafka on another thread, so that an unavailable partition delays no other. They are repeated without
 * limit after a transient failure, for as long as the owner polls.
 */
final class BackgroundCall<T> {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundCall.class);
    private static final long RETRY_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long WARNING_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final long SLOW_ATTEMPT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final String description;
    private final BooleanSupplier hasLeaders;
    private final Supplier<T> query;
    private @Nullable CompletableFuture<T> attempt;
    private long startNanos;
    private long retryNanos = System.nanoTime();

    /** The partitions of a new topic have no leader for a moment. */
    private long nextWarningNanos = retryNanos + TimeUnit.SECONDS.toNanos(2);

    /** @param hasLeaders whether the queried partitions have leaders; no attempt starts without them */
    BackgroundCall(String description, BooleanSupplier hasLeaders, Supplier<T> query) {
        this.description = description;
        this.hasLeaders = hasLeaders;
        this.query = query;
    }

    /** Returns the result, or null while there is none, without blocking. Throws the query's exception if a retry cannot help. */
    @Nullable
    T pollResult() {
        if (attempt == null && System.nanoTime() - retryNanos >= 0) {
            startAttempt();
        }
        if (attempt == null) {
            return null;
        }
        if (!attempt.isDone()) {
            if (System.nanoTime() - startNanos >= SLOW_ATTEMPT_NANOS) {
                logDelay("still waiting for Kafka's responses");
            }
            return null;
        }
        if (!attempt.isCompletedExceptionally()) {
            return attempt.join();
        }
        Throwable failure = attempt.exceptionNow();
        if (!isTransient(failure)) {
            throw failure instanceof RuntimeException unchecked ? unchecked : new IllegalStateException(failure);
        }
        LOGGER.warn("{}: retrying after {}", description, failure.getMessage());
        attempt = null;
        retryNanos = System.nanoTime() + RETRY_PAUSE_NANOS;
        return null;
    }

    private void startAttempt() {
        if (hasLeaders.getAsBoolean()) {
            startNanos = System.nanoTime();
            attempt = CompletableFuture.supplyAsync(query, Thread::startVirtualThread);
        } else {
            logDelay("waiting for a partition that has no leader");
        }
    }

    private void logDelay(String cause) {
        if (System.nanoTime() - nextWarningNanos >= 0) {
            nextWarningNanos = System.nanoTime() + WARNING_PERIOD_NANOS;
            LOGGER.warn("{}: {}", description, cause);
        }
    }

    /** An offset is out of range if retention deletes it between two queries. */
    private static boolean isTransient(Throwable failure) {
        return failure instanceof RetriableException
                || (failure instanceof OrthantException clusterFailure
                        && clusterFailure.getCode().isRetryable())
                || failure instanceof OffsetOutOfRangeException
                || failure.getCause() instanceof RetriableException;
    }
}
