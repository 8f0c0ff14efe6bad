package io.orthant.server.coordinator.read.fanout;

import io.orthant.server.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Stretches the pauses between batches while the event loop is busy. A count waits in that loop's queue four times, and the fixed
 * pauses are too short for a slow machine or for cold code. See journal/root-admission.md. Only the event loop may call it.
 */
final class LoopLoad {
    /** Beside busy workers the loop gets at most about three quarters of a core, and its queue grows before that. */
    private static final double TARGET_UTILIZATION = 0.6;

    /** Replication alone may exceed the target, and longer pauses then only delay the counts. */
    private static final double MAX_PAUSE_FACTOR = 3;

    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final EventLoop loop;
    private long periodStartNanos;
    private long periodStartCpuNanos = -1;
    private double pauseFactor = 1;

    LoopLoad(EventLoop loop) {
        this.loop = loop;
        periodStartNanos = loop.getNanoTime() - PERIOD_NANOS;
    }

    /** Returns at least 1. */
    double getPauseFactor() {
        long elapsedNanos = loop.getNanoTime() - periodStartNanos;
        if (elapsedNanos >= PERIOD_NANOS) {
            long cpuNanos = loop.getCpuNanos();
            if (periodStartCpuNanos >= 0) {
                double utilization = (double) (cpuNanos - periodStartCpuNanos) / (double) elapsedNanos;
                pauseFactor = Math.clamp(pauseFactor * utilization / TARGET_UTILIZATION, 1, MAX_PAUSE_FACTOR);
            }
            periodStartNanos += elapsedNanos;
            periodStartCpuNanos = cpuNanos;
        }
        return pauseFactor;
    }
}
