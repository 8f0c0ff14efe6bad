package io.orthant.testkit.cluster;

import io.orthant.client.OrthantException;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Blocking waits for tests. */
public final class Waits {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private Waits() {}

    public static void sleep(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while waiting", exception);
        }
    }

    /** Polls {@code condition}, for which a retryable error means false, and throws after {@code timeout}. */
    public static void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
        long deadline = System.nanoTime() + timeout.toNanos();
        OrthantException lastError = null;
        do {
            try {
                if (condition.getAsBoolean()) {
                    return;
                }
            } catch (OrthantException exception) {
                if (!exception.getCode().isRetryable()) {
                    throw exception;
                }
                lastError = exception;
            }
            sleep(POLL_INTERVAL);
        } while (System.nanoTime() < deadline);
        throw new IllegalStateException(
                "timeout of " + timeout.toSeconds() + " s while waiting until " + description, lastError);
    }
}
