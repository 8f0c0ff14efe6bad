package io.orthant.server.coordinator.read.service;

import io.orthant.server.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Holds frames back while the passes take more than a share of the cores, so that more counts share each pass and its memory traffic.
 * It is a token bucket of CPU time. Below that share no frame waits. Above it the wait grows until sharing has brought the passes
 * down to it, or until the wait has reached its limit. See journal/scheduling-by-cost.md.
 */
final class PassPacer {
    private static final double TARGET_CORE_SHARE = 0.6;
    private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Idle time is saved up for this long, so that a chance accumulation of counts delays none. */
    private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final EventLoop loop;
    private final double coreLimit;

    /** When the passes so far would have ended on {@link #coreLimit} cores. */
    private final AtomicLong dueNanos;

    private final List<Runnable> waitingStarts = new ArrayList<>();
    private long firstArrivalNanos;

    PassPacer(EventLoop loop, int coreCount) {
        this.loop = loop;
        coreLimit = TARGET_CORE_SHARE * coreCount;
        dueNanos = new AtomicLong(loop.getNanoTime() - MAX_CREDIT_NANOS);
    }

    /** Any thread may call it. */
    void chargeSlice(long sliceNanos, long now) {
        long chargeNanos = (long) ((double) sliceNanos / coreLimit);
        dueNanos.updateAndGet(due ->
                now + Math.min(MAX_WAIT_NANOS, Math.max(due - now, -MAX_CREDIT_NANOS) + chargeNanos));
    }

    /** Returns false if the frame may start now. Otherwise it runs {@code start} later. Only the event loop may call it. */
    boolean tryDelay(Runnable start) {
        long now = loop.getNanoTime();
        if (waitingStarts.isEmpty()) {
            long delayNanos = dueNanos.get() - now;
            if (delayNanos <= 0) {
                return false;
            }
            firstArrivalNanos = now;
            loop.schedule(delayNanos, this::startIfDue);
        }
        waitingStarts.add(start);
        return true;
    }

    private void startIfDue() {
        long now = loop.getNanoTime();
        long delayNanos = Math.min(dueNanos.get() - now, firstArrivalNanos + MAX_WAIT_NANOS - now);
        if (delayNanos > 0) {
            loop.schedule(delayNanos, this::startIfDue);
            return;
        }
        List<Runnable> starts = List.copyOf(waitingStarts);
        waitingStarts.clear();
        starts.forEach(Runnable::run);
    }
}
