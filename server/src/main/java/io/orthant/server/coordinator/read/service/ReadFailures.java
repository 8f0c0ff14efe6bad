package io.orthant.server.coordinator.read.service;

import io.micrometer.core.instrument.MeterRegistry;
import io.orthant.bitmap.memory.MemoryLimitException;
import io.orthant.server.coordinator.read.protocol.ReadFailure;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the exception of a read into the failure of its request. A read changes no replica, so the node can go on. */
public final class ReadFailures {
    public static final String COUNTER_NAME = "orthant.read.failed.evaluations";

    private static final Logger LOG = LoggerFactory.getLogger(ReadFailures.class);

    private ReadFailures() {}

    /** Logs and counts {@code exception}, unless it reports a limit. */
    static ReadFailure recordFailure(RuntimeException exception, MeterRegistry metrics) {
        if (exception instanceof MemoryLimitException) {
            return new ReadFailure(true, String.valueOf(exception.getMessage()));
        }
        LOG.error("An evaluation has failed", exception);
        metrics.counter(COUNTER_NAME).increment();
        // The message may name a tag that the client must not see.
        return new ReadFailure(
                false,
                "an evaluation has failed with " + exception.getClass().getSimpleName()
                        + "; the log of the evaluating node has the cause");
    }
}
