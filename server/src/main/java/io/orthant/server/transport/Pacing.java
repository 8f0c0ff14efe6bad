package io.orthant.server.transport;

import io.orthant.server.runtime.Workers;
import java.util.concurrent.TimeUnit;

/**
 * How long a busy sender waits per message sent before it sends its next batch. On machines of two cores a message costs
 * more than the work that it carries, so waiting for larger batches lowers latency. See journal/pacing.md.
 */
public final class Pacing {
    /** Three times the event loop's cost of a message and its reply, so one sender takes a third of the loop at most. */
    private static final long MIN_REQUEST_NANOS = TimeUnit.MICROSECONDS.toNanos(300);

    private Pacing() {}

    public static long getNanosPerRaftFrame(Workers workers) {
        return scaleToCores(2_000, workers);
    }

    public static long getNanosPerWriteFrame(Workers workers) {
        return Math.max(MIN_REQUEST_NANOS, scaleToCores(1_500, workers));
    }

    public static long getNanosPerReadFrame(Workers workers) {
        return Math.max(MIN_REQUEST_NANOS, scaleToCores(600, workers));
    }

    /** The values were measured on two cores. They fall quickly, because a spare core takes the kernel's share. */
    private static long scaleToCores(long microsOnTwoCores, Workers workers) {
        long coreCount = Math.max(2, workers.getParallelism());
        return TimeUnit.MICROSECONDS.toNanos(microsOnTwoCores) * 8 / (coreCount * coreCount * coreCount);
    }
}
