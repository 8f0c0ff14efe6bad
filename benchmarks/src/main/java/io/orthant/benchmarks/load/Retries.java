package io.orthant.benchmarks.load;

import io.orthant.client.OrthantException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats the idempotent calls that a benchmark makes outside its measurements. */
final class Retries {
    /** Long enough for an overloaded cluster to drain its queues, or for a node to restart. */
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    private static final Duration DELAY = Duration.ofMillis(500);
    private static final Logger LOG = LoggerFactory.getLogger(Retries.class);

    private Retries() {}

    static <T> T callWithRetries(Supplier<T> call) {
        long deadline = System.nanoTime() + TIMEOUT.toNanos();
        while (true) {
            try {
                return call.get();
            } catch (OrthantException exception) {
                if (!exception.getCode().isRetryable() || System.nanoTime() > deadline) {
                    throw exception;
                }
                LOG.warn("retrying after {}", exception.getMessage());
                LockSupport.parkNanos(DELAY.toNanos());
            }
        }
    }
}
